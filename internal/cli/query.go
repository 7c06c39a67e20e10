package cli

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	"github.com/fathom-archive/chunksched/internal/chunk/scan"
)

const (
	rowBufferSize = 64 << 10
	// incompleteLine is a line that is not valid JSON.
	incompleteLine  = "!incomplete answer\n"
	laterRowsFormat = "later rows, if any: --from %d --snapshot %d"
)

func newQueryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "query DATASET [--from A] [--to B]",
		Short: "Print the rows with keys in [A, B)",
		Long: `Print the rows with keys in [A, B) as JSON Lines, from one snapshot. The bounds
default to those of the dataset. If the answer is incomplete, the exit status is 1 and
the last line is not valid JSON. With --json, print one object with the fields
snapshot, stale and rows, and with --limit also next_key.

--output keeps the types of Parquet. It resumes an answer that breaks off, and replaces
the file only once that is complete.`,
		Example: `  chunksched query blocks --from 7000 --to 7010
  chunksched query chain --table logs --where address:0x1f98,0xa0b8 --fields block_number,data
  chunksched query chain --table logs --where address:0x1f98 --from 7000 --follow
  chunksched query blocks --from 0 --to 100 --gateway https://gateway.example.org`,
		Args: requireArguments("DATASET"),
	}
	query := client.Query{From: client.DatasetStart, To: client.DatasetEnd}
	addConfigFlag(command)
	asJSON := addJSONFlag(command)
	addKeyFlags(command, &query.From, &query.To)
	command.Flags().BoolVar(&query.AllowGaps, "allow-gaps", false, "accept a range that chunks do not fully cover")
	command.Flags().BoolVar(&query.AllowStale, "allow-stale", false, "if no gateway is current, accept rows that may have been corrected or deleted since")
	addParsedFlag(command.Flags(), &query.MinSnapshot, parseID, "min-snapshot", "", "read snapshot `N` or a newer one")
	addParsedFlag(command.Flags(), &query.Snapshot, parseID, "snapshot", "", "read exactly snapshot `N`, within the retention")
	command.MarkFlagsMutuallyExclusive("snapshot", "min-snapshot")
	command.Flags().StringVar(&query.Table, "table", "", "`NAME` of a table, for chunks in the format zip")
	command.Flags().StringArrayVar(
		&query.Where,
		"where",
		nil,
		"select rows by `FIELD:VALUE[,VALUE...]`, where FIELD[N] is an element of a list; all of several conditions must hold",
	)
	command.Flags().BoolVar(
		&query.AllowUnknownFields,
		"allow-unknown-fields",
		false,
		"accept a field that no row of JSON Lines in the range has, to resume an answer",
	)
	command.Flags().Int64Var(
		&query.Limit,
		"limit",
		0,
		"print only the first `N` rows, and the other rows of the last one's key",
	)
	explains := command.Flags().Bool(
		"explain",
		false,
		"run the query, and print the chunks, bytes and round trips of each path instead of the rows",
	)
	outputPath := command.Flags().String("output", "", "write the rows of Parquet chunks to `FILE.parquet`")
	command.MarkFlagsMutuallyExclusive("output", "explain")
	fieldLists := command.Flags().StringArray("fields", nil, "print only the fields `NAME[,NAME...]`; repeatable")
	gateways := command.Flags().StringSlice("gateway", nil, "gateway `URL`, instead of those of the configuration; repeatable")
	follow := addFollowFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		query.Dataset = arguments[0]
		query.IsFromLiteral, query.IsToLiteral = command.Flags().Changed("from"), command.Flags().Changed("to")
		if command.Flags().Changed("snapshot") && query.Snapshot == 0 {
			return errors.New("--snapshot is 0: expected the snapshot of an earlier answer")
		}
		if err := checkKeyFlags(query.From, query.To); err != nil {
			return err
		}
		if command.Flags().Changed("limit") && query.Limit < 1 {
			return fmt.Errorf("--limit is %d: expected a positive number of rows", query.Limit)
		}
		if len(*fieldLists) > 0 {
			fields, err := scan.ParseFields(strings.Join(*fieldLists, ","))
			if err != nil {
				return fmt.Errorf("--fields: %w", err)
			}
			query.Fields = fields
		}
		gatewayClient, err := newGatewayClient(command, *gateways)
		if err != nil {
			return err
		}
		defer gatewayClient.Close()
		if follow.isEnabled || command.Flags().Changed("cursor") {
			return followRows(command, gatewayClient, query, follow.cursor, *asJSON)
		}
		if *explains {
			return explainQuery(command, gatewayClient, query, *asJSON)
		}
		if command.Flags().Changed("output") {
			return exportParquet(command, gatewayClient, query, *outputPath, *asJSON)
		}
		answer, err := gatewayClient.QueryRows(command.Context(), query)
		if err != nil {
			return err
		}
		defer answer.Close()
		warnIfStale(command, answer.Stale, answer.Snapshot)
		if err := writeAnswer(command.OutOrStdout(), answer, *asJSON); err != nil {
			return err
		}
		if nextKey, isKnown := answer.NextKey(); isKnown && !*asJSON {
			command.PrintErrf(laterRowsFormat+"\n", nextKey, answer.Snapshot)
		}
		return nil
	}
	return command
}

func warnIfStale(command *cobra.Command, isStale bool, snapshot uint64) {
	if isStale {
		command.PrintErrf(
			"warning: the gateway is out of contact with the schedulers, and snapshot %d may be out of date\n",
			snapshot,
		)
	}
}

func explainQuery(command *cobra.Command, gatewayClient *client.Client, query client.Query, asJSON bool) error {
	explanation, err := gatewayClient.ExplainQuery(command.Context(), query)
	if err != nil {
		return err
	}
	return printResult(command.OutOrStdout(), asJSON, explanation, func(output table) {
		output.addLine(
			"%s, %s, in snapshot %d",
			formatCount(int(explanation.RowCount), "row"),
			units.FormatSize(explanation.Size),
			explanation.Snapshot,
		)
		output.addRow("PATH", "CHUNKS", "BYTES", "ROUND TRIPS")
		output.addRow(
			"index",
			explanation.Index.ChunkCount,
			units.FormatSize(explanation.Index.Size),
			explanation.Index.RequestCount,
		)
		output.addRow(
			"pages",
			explanation.Pages.ChunkCount,
			units.FormatSize(explanation.Pages.Size),
			explanation.Pages.RequestCount,
		)
		for _, reason := range explanation.Reasons {
			output.addLine("pages were read because %s", reason)
		}
	})
}

// newGatewayClient needs no configuration file if gateways are given.
func newGatewayClient(command *cobra.Command, gateways []string) (*client.Client, error) {
	if len(gateways) > 0 && !command.Flags().Changed(configFlag) {
		return client.New(client.Config{Gateways: gateways})
	}
	config, err := loadClientConfig(command)
	if err != nil {
		return nil, err
	}
	if len(gateways) > 0 {
		config.Gateways = gateways
	}
	if len(config.Gateways) == 0 {
		return nil, errors.New("the client configuration has no gateways: add their URLs to it, or pass --gateway URL")
	}
	return client.New(config)
}

// writeAnswer writes whole rows only. After an error, it ends with incompleteLine, for
// a consumer in a pipeline that does not see the exit status.
func writeAnswer(destination io.Writer, answer *client.Answer, asJSON bool) error {
	output := bufio.NewWriterSize(destination, rowBufferSize)
	if asJSON {
		fmt.Fprintf(output, `{"snapshot": %d, "stale": %t, "rows": [`, answer.Snapshot, answer.Stale)
	}
	scanner := bufio.NewScanner(answer)
	scanner.Buffer(make([]byte, rowBufferSize), rows.MaxLineSize+rowBufferSize)
	scanner.Split(splitWholeLines)
	for separator := "\n"; scanner.Scan(); separator = ",\n" {
		row := scanner.Bytes()
		if asJSON {
			_, _ = output.WriteString(separator) // The next Write repeats the error.
			row = row[:len(row)-1]
		}
		if _, err := output.Write(row); err != nil {
			return err
		}
	}
	if asJSON {
		fmt.Fprintln(output)
	}
	switch nextKey, hasNextKey := answer.NextKey(); {
	case scanner.Err() != nil:
		fmt.Fprint(output, incompleteLine)
	case asJSON && hasNextKey:
		fmt.Fprintf(output, "], \"next_key\": %d}\n", nextKey)
	case asJSON:
		fmt.Fprintln(output, "]}")
	}
	return errors.Join(scanner.Err(), output.Flush())
}

// splitWholeLines is a bufio.SplitFunc whose tokens include their line feed. It drops
// a partial last line, for which client.Answer returns an error.
func splitWholeLines(data []byte, _ bool) (advance int, token []byte, err error) {
	if index := bytes.IndexByte(data, '\n'); index >= 0 {
		return index + 1, data[:index+1], nil
	}
	return 0, nil, nil
}
