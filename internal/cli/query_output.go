package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strconv"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/chunk/arrowstream"
	"github.com/fathom-archive/chunksched/internal/chunk/parquetexport"
)

// This file implements query --output.

// maxFruitlessAttempts limits the consecutive answers that break off without progress.
const maxFruitlessAttempts = 5

// parquetExport writes one answer, which it resumes after a break.
type parquetExport struct {
	// query has the keys that remain.
	query  client.Query
	output *bufio.Writer
	schema *arrow.Schema
	writer *parquetexport.Writer
	result struct {
		Snapshot uint64 `json:"snapshot"`
		Stale    bool   `json:"stale"`
		RowCount int64  `json:"row_count"`
		NextKey  *int64 `json:"next_key,omitempty"`
	}
}

// exportParquet replaces the file only by a complete answer.
func exportParquet(command *cobra.Command, source *client.Client, query client.Query, path string, asJSON bool) error {
	if filepath.Ext(path) != ".parquet" {
		return fmt.Errorf("--output is %q: expected a name that ends with .parquet; for JSON Lines, omit it", path)
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o666))
	if err != nil {
		return fmt.Errorf("--output: %w", err)
	}
	defer file.Cleanup() //nolint:errcheck // It only removes an incomplete file.
	x := &parquetExport{query: query, output: bufio.NewWriterSize(file, rowBufferSize)}
	for attemptCount := 1; ; attemptCount++ {
		formerKey := x.query.From
		if err = x.copyAnswer(command.Context(), source); x.query.From != formerKey {
			attemptCount = 0
		}
		if !errors.Is(err, client.ErrIncomplete) || attemptCount == maxFruitlessAttempts {
			break
		}
	}
	if err != nil {
		return err
	}
	if err := errors.Join(x.writer.Close(), x.output.Flush()); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	if query.Limit == 0 {
		x.result.NextKey = nil
	}
	warnIfStale(command, x.result.Stale, x.result.Snapshot)
	return printResult(command.OutOrStdout(), asJSON, x.result, func(output table) {
		output.addLine("wrote %s of snapshot %d", formatCount(int(x.result.RowCount), "row"), x.result.Snapshot)
		if x.result.NextKey != nil {
			output.addLine(laterRowsFormat, *x.result.NextKey, x.result.Snapshot)
		}
	})
}

// copyAnswer fails with client.ErrIncomplete if another call may continue.
func (x *parquetExport) copyAnswer(ctx context.Context, source *client.Client) error {
	answer, err := source.QueryArrow(ctx, x.query)
	if err != nil {
		return err
	}
	defer answer.Close()
	x.query.Snapshot, x.result.Snapshot, x.result.Stale = answer.Snapshot, answer.Snapshot, x.result.Stale || answer.Stale
	reader, err := ipc.NewReader(bufio.NewReaderSize(answer, rowBufferSize))
	if err != nil {
		return fmt.Errorf("%w: %s", client.ErrIncomplete, err.Error())
	}
	defer reader.Release()
	if err := x.setSchema(reader.Schema()); err != nil {
		return err
	}
	// The rows of pending have no next_key yet, so a resumed answer would repeat them.
	var pending []arrow.RecordBatch
	for reader.Next() {
		batch := reader.RecordBatch()
		batch.Retain()
		pending = append(pending, batch)
		metadata := batch.(arrow.RecordBatchWithMetadata).Metadata().ToMap()
		if nextKey, err := strconv.ParseInt(metadata[arrowstream.NextKeyName], 10, 64); err == nil {
			if err := x.writeBatches(pending, nextKey); err != nil {
				return err
			}
			pending = nil
		}
		switch status, isLast := metadata[arrowstream.StatusName]; {
		case metadata[arrowstream.CodeName] == "schema_changed":
			return x.newSchemaError()
		case isLast && status != "200":
			return errors.New(metadata[arrowstream.DetailName])
		case isLast || x.query.Limit < 0 || x.query.From >= x.query.To:
			return nil
		}
	}
	return fmt.Errorf("%w: %w", client.ErrIncomplete, cmp.Or(reader.Err(), io.ErrUnexpectedEOF))
}

func (x *parquetExport) newSchemaError() error {
	return fmt.Errorf(
		"the schema changes at key %d, and a file has only one: export the keys below and from it separately, "+
			"or select the common fields with --fields",
		x.query.From,
	)
}

func (x *parquetExport) setSchema(schema *arrow.Schema) (err error) {
	switch {
	case x.schema == nil && schema.NumFields() == 0:
		return errors.New("no chunk in the key range has a row, so there is no schema for a Parquet file")
	case x.schema == nil:
		x.schema = schema
		x.writer, err = parquetexport.NewWriter(x.output, schema)
	case schema.NumFields() > 0 && !x.schema.Equal(schema) && !hasEqualFields(x.schema, schema):
		return x.newSchemaError()
	}
	return err
}

// hasEqualFields ignores the order of top-level fields, because a resumed answer has that of its own first chunk.
func hasEqualFields(expected, actual *arrow.Schema) bool {
	for _, field := range expected.Fields() {
		if matches, _ := actual.FieldsByName(field.Name); len(matches) != 1 || !matches[0].Equal(field) {
			return false
		}
	}
	return expected.NumFields() == actual.NumFields()
}

// writeBatch writes the columns in the order of the file's schema.
func (x *parquetExport) writeBatch(batch arrow.RecordBatch) error {
	if batch.Schema().Equal(x.schema) {
		return x.writer.WriteBatch(batch)
	}
	columns := make([]arrow.Array, x.schema.NumFields())
	for index, field := range x.schema.Fields() {
		columns[index] = batch.Column(batch.Schema().FieldIndices(field.Name)[0])
	}
	ordered := array.NewRecordBatch(x.schema, columns, batch.NumRows())
	defer ordered.Release()
	return x.writer.WriteBatch(ordered)
}

// writeBatches makes the query's limit negative once that is reached.
func (x *parquetExport) writeBatches(batches []arrow.RecordBatch, nextKey int64) error {
	for _, batch := range batches {
		if batch.NumRows() == 0 {
			continue
		}
		if err := x.writeBatch(batch); err != nil {
			return err
		}
		if x.result.RowCount += batch.NumRows(); x.query.Limit > batch.NumRows() {
			x.query.Limit -= batch.NumRows()
		} else if x.query.Limit != 0 {
			x.query.Limit = -1
		}
	}
	x.query.From, x.query.IsFromLiteral, x.result.NextKey = nextKey, true, &nextKey
	return nil
}
