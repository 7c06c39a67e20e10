// Package cli implements the chunksched command line.
//
// Each command has a constructor, newXCommand, that is listed in newRootCommand.
// A command sets Example, writes data to OutOrStdout and progress to ErrOrStderr,
// returns its error instead of printing it, and stops when its Context ends. Its
// flags can also be set by variables and by a file, without further code.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/redact"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// conflictExitStatus tells a scheduler of jobs that a retry is useless.
const conflictExitStatus = 3

// Main runs a command line and returns the exit status.
func Main(arguments []string) int {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // nohup ignores it.
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), signals...)
	defer stop()
	// A second signal ends the process at once.
	context.AfterFunc(ctx, stop)

	root := newRootCommand()
	root.SetArgs(arguments)
	if err := root.ExecuteContext(ctx); err != nil {
		printError(os.Stderr, err)
		if errors.Is(err, client.ErrConflict) {
			return conflictExitStatus
		}
		return 1
	}
	return 0
}

// printError allows for an error that quotes a misplaced secret, or text that a worker supplied.
func printError(output io.Writer, err error) {
	for line := range strings.SplitSeq("chunksched: "+pki.RedactTokens(redact.RemovePasswords(err.Error())), "\n") {
		fmt.Fprintln(output, replaceControlCharacters(line))
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "chunksched",
		Short: "Place, correct and query replicated chunks on a changing fleet of workers",
		Example: `  chunksched dev --dir /tmp/cluster &
  chunksched dataset create events
  chunksched chunk put events rows.jsonl --range 0:100 --wait
  chunksched query events --from 0 --to 100`,
		Version:       getVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			if err := applyFlagSources(command.Flags()); err != nil {
				return err
			}
			return checkEmptyFlags(command.Flags())
		},
	}
	root.PersistentFlags().String(settingsFileFlag, "", "YAML `FILE` with values for this command's flags")
	root.SetFlagErrorFunc(addUsageHint)

	addSection(root, "Try and test",
		newDemoCommand(),
		newDevCommand(),
		newSimCommand(),
		newBenchCommand(),
		newBenchControlCommand(),
		newCheckCommand(),
		newVersionCommand(),
	)
	addSection(root, "Publish and read", newDatasetCommand(), newChunkCommand(), newChangeCommand(), newCompactCommand(), newSnapshotCommand(), newQueryCommand())
	addSection(root, "Deploy", newInitCommand(), newTokenCommand(), newSchedulerCommand(), newWorkerCommand(), newGatewayCommand(), newOriginCommand())
	addSection(root, "Operate",
		newStatusCommand(), newNodeCommand(), newLeaderCommand(), newConfigCommand(),
		newDashboardCommand(), newUsageCommand(), newPlanCommand(),
		newPauseCommand(), newResumeCommand(), newMigrationCommand(), newBackupCommand(), newRestoreCommand(), newRecoverCommand(),
	)
	addCompletionCommand(root)
	wrapFlagValues(root)
	return root
}

// addCompletionCommand adds cobra's command, with the examples that it lacks.
func addCompletionCommand(root *cobra.Command) {
	root.InitDefaultCompletionCmd()
	completion, _, _ := root.Find([]string{"completion"})
	completion.Example = "  source <(chunksched completion bash)"
	for _, shell := range completion.Commands() {
		shell.Example = "  " + shell.CommandPath() + " > chunksched." + shell.Name()
	}
}

// addSection adds commands under one heading of the root's help.
func addSection(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// newParentCommand returns a command that only holds subcommands. Its example is
// the first subcommand's.
func newParentCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use:     name,
		Short:   summary,
		Example: subcommands[0].Example,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return errors.New("missing subcommand\n\n" + command.UsageString())
		},
	}
	parent.AddCommand(subcommands...)
	return parent
}

// requireArguments checks the positional arguments against their names.
func requireArguments(names ...string) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		switch {
		case len(arguments) < len(names):
			return addUsageHint(command, fmt.Errorf("missing argument %s", names[len(arguments)]))
		case len(arguments) > len(names):
			return addUsageHint(command, fmt.Errorf("unexpected argument %q", arguments[len(names)]))
		}
		return nil
	}
}

// markRequired makes a command refuse to run unless each flag has a value from some source.
func markRequired(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}

func addUsageHint(command *cobra.Command, err error) error {
	return fmt.Errorf("%w; see '%s --help'", err, command.CommandPath())
}
