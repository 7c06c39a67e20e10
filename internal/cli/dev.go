package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
)

const (
	// devCycle makes a small chunk visible in well under a second.
	devCycle = "100ms"
	// A reopened cluster waits less for its workers and gateways, because one may be revoked.
	devReadyTimeout, devReopenedNodeTimeout = 3 * time.Minute, 30 * time.Second
	devExitPollInterval                     = 250 * time.Millisecond
	maxDevNodes                             = 5000
)

// devOptions are the flags of dev.
type devOptions struct {
	directory                 string
	workerCount, gatewayCount uint
	worker                    localcluster.NodeSpec
	assignments, sites        []string
	// cacheSize is that of gateway.Config.
	cacheSize   int64
	hasLiveHead bool
}

func newDevCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dev --dir DIR",
		Short: "Run a whole cluster on this machine, until interrupted",
		Long: `Run three schedulers, an origin, workers and gateways as separate processes on free
loopback ports, until interrupted. Once they are ready, DIR/client.yaml and then
DIR/cluster.json appear, and client commands find the cluster without flags.

An existing DIR is reopened with its nodes and data. The flags that are given then
add nodes, or change the workers' limits and the settings.

DIR/client.yaml is an administrator's configuration, and DIR/data/origin/objects has the
origin's files. DIR/cluster.json lists the nodes, each with name, role, pid, url, metrics_url,
data_dir, log and command. A node that dies is not restarted. Its command restarts it,
even with an empty data_dir:

  eval "$(jq -r '.nodes[] | select(.name == "worker-1").command | @sh' DIR/cluster.json)" &`,
		Example: "  chunksched dev --dir /tmp/cluster --workers 8 --set repair_delay=10s",
		Args:    requireArguments(),
	}
	options := devOptions{worker: localcluster.NodeSpec{Role: localcluster.RoleWorker}}
	flags := command.Flags()
	flags.StringVar(&options.directory, "dir", "", "`DIR` for the cluster's identities, data and logs")
	flags.UintVar(&options.workerCount, "workers", 5, "number `N` of workers")
	flags.UintVar(&options.gatewayCount, "gateways", 2, "number `N` of gateways")
	addParsedFlag(flags, &options.worker.Capacity, parsePositiveSize, "capacity", "10GB", "`SIZE` of the chunks that each worker may store")
	addParsedFlag(flags, &options.worker.DownloadBudget, parsePositiveRate, "download-budget", "200MB/s", "download `RATE` of each worker")
	addParsedFlag(flags, &options.cacheSize, parseCacheSize, "cache-size", "",
		"`SIZE` of each gateway's cache; 0 turns it off (default: that of gateway)")
	flags.BoolVar(&options.hasLiveHead, "live-head", false,
		"write a generated chain with reorganizations to the dataset "+liveHeadDataset+", and compact it")
	flags.StringSliceVar(&options.sites, "sites", nil, "label new workers and gateways with these comma-separated `NAMES` in turn")
	addSettingsFlag(flags, &options.assignments, "cluster setting `KEY=VALUE`; repeatable; cycle defaults to "+devCycle)
	markRequired(command, "dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := runDev(command, options); err != nil && command.Context().Err() == nil {
			return err
		}
		return nil
	}
	return command
}

func runDev(command *cobra.Command, options devOptions) (err error) {
	if max(options.workerCount, options.gatewayCount, options.workerCount+options.gatewayCount) > maxDevNodes {
		return fmt.Errorf("--workers %d and --gateways %d exceed the limit of %d nodes", options.workerCount, options.gatewayCount, maxDevNodes)
	}
	if options.directory == "" {
		return errors.New("--dir is empty")
	}
	if options.directory, err = filepath.Abs(options.directory); err != nil {
		return err
	}
	changedSettings, err := parseSettings(options.assignments)
	if err != nil {
		return err
	}
	initialSettings := map[string]string{"cycle": devCycle}
	maps.Copy(initialSettings, changedSettings)
	cluster, err := localcluster.Open(localcluster.Config{
		Directory:  options.directory,
		Settings:   initialSettings,
		UpdateSpec: func(spec *localcluster.NodeSpec) { options.updateSavedSpec(command, spec) },
		GetEnvironment: func(*localcluster.Node) []string {
			if options.cacheSize == 0 {
				return nil
			}
			return []string{fmt.Sprint(variablePrefix, "CACHE_SIZE=", max(options.cacheSize, 0))}
		},
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	if err := prepareDevCluster(command, cluster, options, changedSettings); err != nil {
		return err
	}

	if options.hasLiveHead {
		_, stop, err := startLiveHead(command.Context(), cluster, devBlockInterval, command.ErrOrStderr())
		if err != nil {
			return fmt.Errorf("--live-head: %w", err)
		}
		defer stop()
	}

	configPath := filepath.Join(options.directory, localcluster.ClientConfigFile)
	if unregister, err := registerDevCluster(configPath); err != nil {
		command.PrintErrf("warning: client commands need --config, because the cluster could not be registered: %v\n", err)
	} else {
		defer unregister()
	}
	if err := cluster.Publish(); err != nil {
		return err
	}
	if err := printDevGuide(command, cluster, options); err != nil {
		return err
	}
	reportExits(command, cluster)
	return nil
}

func (o devOptions) updateSavedSpec(command *cobra.Command, spec *localcluster.NodeSpec) {
	spec.IsRelay = spec.Role == localcluster.RoleGateway
	if spec.Role == localcluster.RoleWorker && command.Flags().Changed("capacity") {
		spec.Capacity = o.worker.Capacity
	}
	if spec.Role == localcluster.RoleWorker && command.Flags().Changed("download-budget") {
		spec.DownloadBudget = o.worker.DownloadBudget
	}
}

// prepareDevCluster adds the missing nodes and waits until the cluster is ready.
func prepareDevCluster(command *cobra.Command, cluster *localcluster.Cluster, options devOptions, changedSettings map[string]string) error {
	savedNodes := cluster.ListNodes(localcluster.RoleWorker, localcluster.RoleGateway)
	isReopened := len(savedNodes) > 0
	listMissing := func(flagName string, spec localcluster.NodeSpec, count uint) []localcluster.NodeSpec {
		savedCount := len(cluster.ListNodes(spec.Role))
		if isReopened && !command.Flags().Changed(flagName) {
			return nil
		}
		if int(count) < savedCount {
			command.PrintErrf("warning: --%s is %d, but the directory has %d, and all of them are started\n", flagName, count, savedCount)
		}
		var specs []localcluster.NodeSpec
		for index := savedCount; index < int(count); index++ {
			if len(options.sites) > 0 {
				spec.Site = options.sites[index%len(options.sites)]
			}
			specs = append(specs, spec)
		}
		return specs
	}
	if _, err := cluster.AddNodes(slices.Concat(
		listMissing("workers", options.worker, options.workerCount),
		listMissing("gateways", localcluster.NodeSpec{Role: localcluster.RoleGateway, IsRelay: true}, options.gatewayCount))...); err != nil {
		return err
	}

	ctx, cancel := context.WithTimeout(command.Context(), devReadyTimeout)
	defer cancel()
	required := slices.DeleteFunc(cluster.ListNodes(), func(node *localcluster.Node) bool { return slices.Contains(savedNodes, node) })
	if err := cluster.WaitUntilReady(ctx, required...); err != nil {
		return err
	}
	waitForSavedNodes(command, cluster, savedNodes)
	if len(changedSettings) == 0 {
		return nil
	}
	administrator, err := cluster.NewClient()
	if err != nil {
		return err
	}
	defer administrator.Close()
	_, err = administrator.UpdateSettings(ctx, changedSettings)
	return err
}

// waitForSavedNodes only warns of a worker or gateway that fails to return: the cluster
// tolerates that, and refusing to start would lock the user out of the data.
func waitForSavedNodes(command *cobra.Command, cluster *localcluster.Cluster, nodes []*localcluster.Node) {
	ctx, cancel := context.WithTimeout(command.Context(), devReopenedNodeTimeout)
	defer cancel()
	for len(nodes) > 0 && ctx.Err() == nil {
		err := cluster.WaitUntilReady(ctx, nodes...)
		if err == nil || command.Context().Err() != nil {
			return
		}
		command.PrintErrln("warning:", err)
		nodes = slices.DeleteFunc(nodes, func(node *localcluster.Node) bool { return !node.IsRunning() })
	}
}

func printDevGuide(command *cobra.Command, cluster *localcluster.Cluster, options devOptions) error {
	gateways, directory := cluster.ListNodes(localcluster.RoleGateway), options.directory
	output := newTable(command.OutOrStdout())
	output.addLine("The cluster is ready: 3 schedulers, an origin, %s and %s.",
		formatCount(len(cluster.ListNodes(localcluster.RoleWorker)), "worker"), formatCount(len(gateways), "gateway"))
	var urls []string
	for _, gateway := range gateways {
		urls = append(urls, gateway.URL())
	}
	output.addRow("  gateways", strings.Join(urls, " "))
	output.addRow("  --config", filepath.Join(directory, localcluster.ClientConfigFile))
	output.addRow("  nodes", filepath.Join(directory, localcluster.DescriptionFile))
	output.addRow("  logs", filepath.Join(directory, localcluster.LogDirectory))
	output.addLine("")
	output.addLine("Try, in another terminal:")
	if options.hasLiveHead {
		output.addLine("  chunksched query %s --follow    # rows and reorganizations, as they arrive", liveHeadDataset)
	}
	output.addLine("  chunksched dataset create events")
	output.addLine(`  printf '{"key":1,"text":"hello"}\n{"key":2,"text":"world"}\n' > rows.jsonl`)
	output.addLine("  chunksched chunk put events rows.jsonl --range 0:100 --wait")
	if len(urls) > 0 {
		output.addLine("  chunksched query events --from 0 --to 100")
		output.addLine("  curl '%s/v1/datasets/events/rows?from=0&to=100'", urls[0])
	}
	output.addLine("  chunksched status")
	output.addLine("  chunksched dashboard    # prints a URL to open in a browser")
	output.addLine("")
	if !options.hasLiveHead {
		output.addLine("With --live-head, dev also writes a chain that you can follow.")
	}
	output.addLine("Ctrl-C stops the cluster and keeps its data.")
	return output.flush()
}

// reportExits logs each node that dies, until the command's context ends.
func reportExits(command *cobra.Command, cluster *localcluster.Cluster) {
	for running := cluster.ListNodes(); ; {
		if !ctxtime.Sleep(command.Context(), devExitPollInterval) {
			return
		}
		running = slices.DeleteFunc(running, func(node *localcluster.Node) bool {
			if node.IsRunning() {
				return false
			}
			command.PrintErrf("%s has exited: its log is %s, and its command in %s restarts it\n", node.Name, node.LogPath, localcluster.DescriptionFile)
			return true
		})
	}
}
