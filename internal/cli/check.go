package cli

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/lab/checker"
)

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check HISTORY",
		Short: "Check a recorded history against the promises",
		Long: `Reads a history that bench --history wrote, and prints the violations of each
promise with examples. The exit status is not zero if there is one.`,
		Example: "  chunksched check chaos.jsonl.gz --json",
		Args:    requireArguments("HISTORY"),
	}
	asJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		result, err := checkHistoryFile(command.Context(), arguments[0])
		if err != nil {
			return fmt.Errorf("history %s: %w", arguments[0], err)
		}
		if *asJSON {
			return errors.Join(writeJSON(command.OutOrStdout(), result), result.Err())
		}
		result.WriteText(command.OutOrStdout())
		return result.Err()
	}
	return command
}

func checkHistoryFile(ctx context.Context, path string) (*checker.Result, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// Closing the file ends a long check at an interrupt.
	defer context.AfterFunc(ctx, func() { _ = file.Close() })()
	var input io.Reader = file
	if strings.HasSuffix(path, compressedSuffix) {
		if input, err = gzip.NewReader(file); err != nil {
			return nil, err
		}
	}
	return checker.Check(input)
}
