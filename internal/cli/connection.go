package cli

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/client"
)

const configFlag = "config"

// invocation is one run of a client command.
type invocation struct {
	*cobra.Command
	client    *client.Client
	arguments []string
	asJSON    bool
}

// print writes value with --json, and otherwise what writeText adds to a table.
func (i invocation) print(value any, writeText func(output table)) error {
	return printResult(i.OutOrStdout(), i.asJSON, value, writeText)
}

func printResult(output io.Writer, asJSON bool, value any, writeText func(output table)) error {
	if asJSON {
		return writeJSON(output, value)
	}
	text := newTable(output)
	writeText(text)
	return text.flush()
}

// bindClientCommand adds --config and --json to command, and makes it call run
// with a client of the selected cluster.
func bindClientCommand(command *cobra.Command, run func(call invocation) error) *cobra.Command {
	addConfigFlag(command)
	asJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return runWithClient(invocation{Command: command, arguments: arguments, asJSON: *asJSON}, run)
	}
	return command
}

// runWithClient sets the client of call.
func runWithClient(call invocation, run func(call invocation) error) error {
	config, err := loadClientConfig(call.Command)
	if err != nil {
		return err
	}
	config.ClusterID, _ = call.Flags().GetString(clusterIDFlag) // Only the commands that take a change ID or a base have it.
	if call.client, err = client.New(config); err != nil {
		return err
	}
	defer call.client.Close()
	return run(call)
}

func addConfigFlag(command *cobra.Command) {
	command.Flags().String(configFlag, "", "client configuration `FILE` (default: that of the running dev cluster)")
}

func findClientConfig(command *cobra.Command) (string, error) {
	if path, _ := command.Flags().GetString(configFlag); path != "" {
		return path, nil
	}
	return findDevCluster()
}

func loadClientConfig(command *cobra.Command) (client.Config, error) {
	path, err := findClientConfig(command)
	if err != nil {
		return client.Config{}, err
	}
	return client.LoadConfig(path)
}
