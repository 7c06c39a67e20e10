package objectcheck

import (
	"context"
	"errors"
	"io"
	"strings"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	maxConcurrentTableReads = 16
	shrinkRemedy            = "set AllowShrink (--allow-shrink)"
)

// referenceError means that a guard cannot be applied, because another chunk is unreadable, in the origin and on the workers.
// It does not wrap its cause, which would be taken for a fault of the added object.
type referenceError struct {
	message string
	// isDefinite is false if the origin or a worker has not answered.
	isDefinite bool
}

func (e *referenceError) Error() string { return e.message }

// IsRefusal reports whether err, of CheckTables or CheckDescription, would fail the change however often it is checked.
func IsRefusal(err error) bool {
	unreadable, isUnreadable := errors.AsType[*referenceError](err)
	return isContentsError(err) || isUnreadable && unreadable.isDefinite
}

// readReference is readOriginOrCopies for footers and directories. With copiesFirst, the origin's result counts only if its whole
// object has the SHA-256. With originFirst, checkOriginResult, unless nil, detects an overwritten object.
func readReference[Result any](ctx context.Context, c *Checker, reference objectcore.Reference, first firstSource, remedy string,
	read func(*io.SectionReader, pb.ChunkFormat) (Result, error), checkOriginResult func(Result) error,
) (Result, error) {
	spec := reference.Spec
	return readOriginOrCopies(ctx, c, reference, first, 0, remedy, func(ctx context.Context) (result Result, _ error) {
		object, err := c.openObject(ctx, spec)
		if err != nil {
			return result, err
		}
		if first == copiesFirst {
			return readVerifiedObject(c, object, spec, read)
		}
		if result, err = read(openCachedObject(object), spec.GetFormat()); err == nil && checkOriginResult != nil {
			err = checkOriginResult(result)
		}
		return result, err
	}, func(file *io.SectionReader) (Result, error) {
		return read(io.NewSectionReader(newRangeCache(file, file.Size()), 0, file.Size()), spec.GetFormat())
	})
}

// CheckTables applies check.Tables to the object of check.Spec, and records what has passed in report.
func (c *Checker) CheckTables(ctx context.Context, check objectcore.Check, report *pb.ObjectReport) error {
	object, err := c.openObject(ctx, check.Spec)
	if err != nil {
		return err
	}
	if check.Spec.GetFormat() == format.JSONLines {
		// A cached count does not show that the object exists.
		first := func() error { return c.copyWithRetries(object, io.Discard, 0, min(object.Size, 1), probeRetryTimeout) }
		second := func() error { return c.compareTables(ctx, check, nil) }
		if c.isCountRunning(check.Spec) {
			// The probe may wait for the origin until that count has ended.
			first, second = second, first
		}
		if err = first(); err == nil {
			err = second()
		}
		report.FootersValid = err == nil
		return err
	}
	if check.Version != 0 {
		object.Progress = c.newRateMonitor(check.Version)
	}
	file := openCachedObject(object)
	tables, chunkFormat := check.Tables, check.Spec.GetFormat()
	markOverwritten(tables.RemovedSchemas, []*pb.ChunkSpec{check.Spec})
	hash, err := c.checkSchema(ctx, tables, func() (format.Schema, error) { return format.ReadSchema(file, chunkFormat) })
	if err != nil {
		return err
	}
	if tables.ValidatesKeys {
		if hasRows, err := format.ValidateKeys(file, check.Spec, check.KeyField, tables.ReadsJSONTables); err != nil {
			return err
		} else if check.NeedsRows && (!hasRows || len(check.Spec.GetTables()) > 0 && !format.HasRows(check.Spec.GetTables())) {
			return errNoRows
		}
	}
	if err := checkStatedTables(check, file); err != nil {
		return err
	}
	if err := c.compareTables(ctx, check, file); err != nil {
		return err
	}
	report.FootersValid = tables.ValidatesKeys
	report.JsonTablesValid = tables.ValidatesKeys && (tables.ReadsJSONTables || tables.ChecksRowSpans)
	report.AcceptedSchema = &pb.AcceptSchema{Version: check.Version, SchemaHash: hash, HadReferences: len(tables.RemovedSchemas)+len(tables.NeighborSchemas) > 0}
	return nil
}

// checkStatedTables compares what the publisher of a Parquet or ZIP chunk has stated with its directory and footers. Holders count JSON Lines.
func checkStatedTables(check objectcore.Check, file *io.SectionReader) error {
	stated := check.Spec.GetTables()
	if len(stated) == 0 {
		return nil
	}
	actual, err := format.ReadTables(file, check.Spec.GetFormat())
	if err != nil {
		return err
	}
	for index, table := range actual[:min(len(actual), len(stated))] {
		if table.GetFormat() == format.JSONLines {
			table.RowCount = stated[index].GetRowCount()
		}
	}
	if err := format.CompareStatedTables(stated, actual); err != nil || !check.Tables.ChecksRowSpans {
		return err
	}
	return parts.CheckRowSpans(check.Spec, check.Tables.RowSpans, file)
}

// markOverwritten sets HasWrongObject of each of removed at whose URL one of added has other bytes. An object of equal size would pass for it.
func markOverwritten(removed []objectcore.Reference, added []*pb.ChunkSpec) {
	hashesByURL := map[string]string{}
	for _, chunk := range added {
		hashesByURL[chunk.GetUrl()] = chunk.GetSha256()
	}
	for index, reference := range removed {
		if hash, exists := hashesByURL[reference.Spec.GetUrl()]; exists && !strings.EqualFold(hash, reference.Spec.GetSha256()) {
			removed[index].HasWrongObject = true
		}
	}
}

func openCachedObject(object origin.ObjectReader) *io.SectionReader {
	return io.NewSectionReader(newRangeCache(object, object.Size), 0, object.Size)
}
