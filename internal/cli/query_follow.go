package cli

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/client"
)

// followFlags are those of `query --follow`.
type followFlags struct {
	isEnabled bool
	cursor    string
}

// addFollowFlags must follow the other flags of the command.
func addFollowFlags(command *cobra.Command) *followFlags {
	flags := &followFlags{}
	command.Flags().BoolVar(&flags.isEnabled, "follow", false,
		"keep printing new and corrected rows, in batches with the markers 205 and 206; with --json, one batch a line")
	command.Flags().StringVar(&flags.cursor, "cursor", "", "follow from the `CURSOR` of a batch, instead of --from")
	command.MarkFlagsMutuallyExclusive("cursor", "from")
	for _, name := range []string{"to", "snapshot", "limit", "explain", "output"} {
		command.MarkFlagsMutuallyExclusive("follow", name)
		command.MarkFlagsMutuallyExclusive("cursor", name)
	}
	return flags
}

// followRows prints whole batches until a signal ends the command.
func followRows(command *cobra.Command, gateways *client.Client, query client.Query, cursor string, asJSON bool) error {
	output := bufio.NewWriterSize(command.OutOrStdout(), rowBufferSize)
	var reportedGap client.KeyRange
	for batch, err := range gateways.FollowRows(command.Context(), query, cursor) {
		switch {
		case command.Context().Err() != nil:
			return nil
		case err != nil:
			return err
		case asJSON:
			writeBatchAsJSON(output, batch)
		default:
			writeBatch(output, batch)
		}
		if err := output.Flush(); err != nil {
			return err
		}
		if batch.GapEnd != nil && reportedGap != (client.KeyRange{Start: batch.NextKey, End: *batch.GapEnd}) {
			reportedGap = client.KeyRange{Start: batch.NextKey, End: *batch.GapEnd}
			command.PrintErrf("waiting for the keys [%d, %d), which no chunk covers; --allow-gaps skips them\n",
				reportedGap.Start, reportedGap.End)
		}
	}
	return nil
}

// writeBatch uses the gateway's format. It leaves errors to the flush of output.
func writeBatch(output io.Writer, batch *client.Batch) {
	for _, keys := range batch.Voided {
		fmt.Fprintf(output, "\x1e"+`{"status":%d,"from":%d,"to":%d}`+"\n",
			http.StatusResetContent, keys.Start, keys.End)
	}
	marker, _ := json.Marshal(batch) // It has only strings and integers.
	fmt.Fprintf(output, "%s\x1e"+`{"status":%d,%s`+"\n", batch.Rows, http.StatusPartialContent, marker[1:])
}

// writeBatchAsJSON leaves errors to the flush of output.
func writeBatchAsJSON(output io.Writer, batch *client.Batch) {
	voided, _ := json.Marshal(append([]client.KeyRange{}, batch.Voided...))
	marker, _ := json.Marshal(batch)
	var rows [][]byte
	for line := range bytes.Lines(batch.Rows) {
		rows = append(rows, bytes.TrimSpace(line))
	}
	fmt.Fprintf(output, `{"voided":%s,"rows":[%s],%s`+"\n", voided, bytes.Join(rows, []byte(",")), marker[1:])
}
