package cli

import (
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/transport/clientfile"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init --dir DIR --schedulers A,B,C",
		Short: "Create a cluster's CA, and the credentials of its schedulers and administrator",
		Long: `Create a cluster's CA, and the credentials of its three schedulers and of an
administrator. DIR holds the CA's key: keep it private, and keep a copy.`,
		Example: "  chunksched init --dir cluster --schedulers s1.example.org:7400,s2.example.org:7400,s3.example.org:7400",
		Args:    requireArguments(),
	}
	directory := command.Flags().String("dir", "", "`DIR` to create; it must be missing or empty")
	schedulers := command.Flags().StringSlice("schedulers", nil, "the three schedulers, each as `[NAME=]HOST:PORT`; names default to scheduler-1 to scheduler-3")
	hosts := command.Flags().StringSlice("host", nil, "further DNS name or IP address `HOST` for the schedulers' certificates; repeatable")
	gateways := command.Flags().StringSlice("gateway", nil, "gateway `URL` for client configurations; repeatable")
	asJSON := addJSONFlag(command)
	markRequired(command, "dir", "schedulers")
	command.RunE = func(command *cobra.Command, _ []string) error {
		specs, err := parseSchedulerSpecs(*schedulers, *hosts)
		if err != nil {
			return err
		}
		authority, err := pki.Init(*directory, specs)
		if err != nil {
			return err
		}
		configPath := filepath.Join(*directory, pki.ClientFile)
		err = clientfile.Write(configPath, clientfile.File{Schedulers: authority.Schedulers(), Credentials: pki.AdminName, Gateways: *gateways})
		if err != nil {
			return err
		}
		return printInitResult(command, *asJSON, *directory, specs)
	}
	return command
}

func parseSchedulerSpecs(items, hosts []string) ([]pki.SchedulerSpec, error) {
	if len(items) != 3 {
		return nil, fmt.Errorf("--schedulers %q names %s: expected exactly 3", strings.Join(items, ","), formatCount(len(items), "scheduler"))
	}
	specs := make([]pki.SchedulerSpec, len(items))
	for index, item := range items {
		name, address, hasName := strings.Cut(item, "=")
		if !hasName {
			name, address = fmt.Sprintf("scheduler-%d", index+1), item
		}
		specs[index] = pki.SchedulerSpec{Name: strings.TrimSpace(name), Address: strings.TrimSpace(address), Hosts: hosts}
	}
	return specs, nil
}

func printInitResult(command *cobra.Command, asJSON bool, directory string, specs []pki.SchedulerSpec) error {
	schedulers := make([]map[string]string, len(specs))
	for index, spec := range specs {
		var peers []string
		for _, peer := range specs {
			if peer.Name != spec.Name {
				peers = append(peers, peer.Name+"="+peer.Address)
			}
		}
		schedulers[index] = map[string]string{
			"name": spec.Name, "address": spec.Address, "credentials": filepath.Join(directory, spec.Name), "peers": strings.Join(peers, ","),
		}
	}
	configPath := filepath.Join(directory, pki.ClientFile)
	return printResult(command.OutOrStdout(), asJSON, map[string]any{"config": configPath, "schedulers": schedulers}, func(output table) {
		output.addLine("Copy each scheduler's credentials directory to its machine, and run there:")
		for _, scheduler := range schedulers {
			address := scheduler["address"]
			output.addLine("  chunksched scheduler --credentials %s --listen %s --advertise-address %s --peers %s --data-dir DATA --origin URL",
				quoteForShell(scheduler["credentials"]), address[strings.LastIndex(address, ":"):], address, scheduler["peers"])
		}
		output.addLine("Then create a token for each other node, and check the cluster:")
		output.addLine("  chunksched token create --dir %s --role worker --name NAME --operator OPERATOR", quoteForShell(directory))
		output.addLine("  chunksched status --config %s", quoteForShell(configPath))
	})
}
