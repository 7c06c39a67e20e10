package apiserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/scheduler/apicall"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcheck"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file applies the leader's checks of schemas and row counts before a submission.

const (
	maxConcurrentChunkChecks = 16
	// maxCheckedChunks bounds one call's hold of the driver's mutex.
	maxCheckedChunks = 4096
	// minAnswerTime is the part of a call's timeout that the checks leave for the answer.
	minAnswerTime = 500 * time.Millisecond
)

var errOverdueCheck = errors.New("the call has timed out")

// CheckSchema serves the clients of v0.4.0.
func (s *apiService) CheckSchema(ctx context.Context, request *pb.CheckSchemaRequest) (*pb.CheckSchemaResponse, error) {
	_, err := s.CheckChunks(ctx, &pb.CheckChunksRequest{
		Dataset: request.GetDataset(), AllowShrink: true, Description: &pb.TableDescription{Columns: request.GetColumns()},
		Chunks: []*pb.ChunkSpec{{Start: request.GetKeys().GetStart(), End: request.GetKeys().GetEnd(), Format: format.Parquet}},
	})
	return &pb.CheckSchemaResponse{}, err
}

func (s *apiService) CheckChunks(ctx context.Context, request *pb.CheckChunksRequest) (*pb.CheckChunksResponse, error) {
	if err := s.validateChunkCheck(ctx, request); err != nil {
		return nil, err
	}
	checks, err := driver.ReadAsLeader(s.driver, func(view driver.View) ([]objectcore.Check, error) {
		dataset, err := view.Catalog().RequireDataset(request.GetDataset())
		if err != nil {
			return nil, err
		}
		return planChunkChecks(dataset, request), nil
	})
	if err != nil {
		return nil, err
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-minAnswerTime))
		defer cancel()
	}
	schemaHashes, failures := s.runChunkChecks(ctx, checks, request.GetDescription())
	if cmp.Or(failures...) == nil {
		_, failures = s.runChunkChecks(ctx, planMutualSchemaChecks(checks, schemaHashes), nil)
	}
	if index := slices.IndexFunc(failures, objectcheck.IsRefusal); index >= 0 {
		return nil, catalog.Errorf(catalog.Invalid, "%v", failures[index])
	}
	if index := slices.IndexFunc(failures, func(err error) bool { return err != nil && !errors.Is(err, errOverdueCheck) }); index >= 0 {
		return &pb.CheckChunksResponse{UncheckedReason: failures[index].Error()}, nil
	}
	if err := cmp.Or(failures...); err != nil {
		return &pb.CheckChunksResponse{UncheckedReason: err.Error(), IsCounting: errors.Is(errors.Join(failures...), objectcheck.ErrCountInProgress)}, nil
	}
	return &pb.CheckChunksResponse{}, nil
}

// runChunkChecks returns the results by the index of the check. description is nil unless it replaces the object.
func (s *apiService) runChunkChecks(ctx context.Context, checks []objectcore.Check, description *pb.TableDescription) (schemaHashes []uint64, failures []error) {
	schemaHashes, failures = make([]uint64, len(checks)), make([]error, len(checks))
	var group errgroup.Group
	group.SetLimit(maxConcurrentChunkChecks)
	for index, check := range checks {
		group.Go(func() (err error) {
			report := &pb.ObjectReport{}
			if description != nil {
				err = s.objects.CheckDescription(ctx, check, description)
			} else if err = s.objects.CheckTables(ctx, check, report); err != nil {
				err = fmt.Errorf("chunk %d:%d: %w", check.Spec.GetStart(), check.Spec.GetEnd(), err)
			}
			if err != nil && ctx.Err() != nil && !objectcheck.IsRefusal(err) {
				err = fmt.Errorf("%w: %w", errOverdueCheck, err)
			}
			schemaHashes[index], failures[index] = report.GetAcceptedSchema().GetSchemaHash(), err
			return nil
		})
	}
	_ = group.Wait() // failures has the errors.
	return schemaHashes, failures
}

// planMutualSchemaChecks compares each addition that replaces nothing with its predecessor in the request, as its
// submission would. It returns the checks of those that differ, up to the first one without another reference.
func planMutualSchemaChecks(checks []objectcore.Check, schemaHashes []uint64) (mutual []objectcore.Check) {
	for index := 1; index < len(checks); index++ {
		check, predecessor := checks[index], checks[index-1].Spec
		if !check.Tables.ComparesSchema || len(check.Tables.RemovedSchemas) > 0 || !checks[index-1].Tables.ComparesSchema || schemaHashes[index] == schemaHashes[index-1] {
			continue
		}
		references := []objectcore.Reference{{Spec: predecessor, SchemaHash: schemaHashes[index-1]}}
		for _, neighbor := range check.Tables.NeighborSchemas {
			isBehindPredecessor := neighbor.Spec.GetEnd() <= predecessor.GetStart()
			isDistant := neighbor.Spec.GetStart() > check.Spec.GetEnd() && predecessor.GetEnd() == check.Spec.GetStart()
			if !isBehindPredecessor && !isDistant {
				references = append(references, neighbor)
			}
			if neighbor.Spec.GetStart() >= predecessor.GetEnd() && neighbor.Spec.GetEnd() <= check.Spec.GetStart() {
				// The catalog has a nearer predecessor.
				references = nil
				break
			}
		}
		if references == nil {
			continue
		}
		check.Tables = &objectcore.TableCheck{ComparesSchema: true, NeighborSchemas: references}
		if mutual = append(mutual, check); len(references) == 1 {
			break
		}
	}
	return mutual
}

func (s *apiService) validateChunkCheck(ctx context.Context, request *pb.CheckChunksRequest) error {
	chunks := request.GetChunks()
	if !apicall.GetCaller(ctx).CanPublish(request.GetDataset()) {
		return catalog.Errorf(catalog.NotFound, "dataset %.80q does not exist, or these credentials do not cover it", request.GetDataset())
	}
	if len(chunks) > maxCheckedChunks || request.GetDescription() != nil && len(chunks) != 1 {
		return catalog.Errorf(catalog.Invalid, "the request has %d chunks, expected at most %d, or one with a description", len(chunks), maxCheckedChunks)
	}
	for index, chunk := range chunks {
		if chunk.GetStart() >= chunk.GetEnd() || index > 0 && chunks[index-1].GetEnd() > chunk.GetStart() || chunk.GetSize() < 0 {
			return catalog.Errorf(catalog.Invalid, "chunk %d:%d is empty, has a negative size, or does not follow its predecessor", chunk.GetStart(), chunk.GetEnd())
		}
	}
	if request.GetDescription() != nil {
		return nil
	}
	return s.authorizeAdditions(apicall.GetCaller(ctx), chunks)
}

// planChunkChecks omits the chunks that are visible, opaque ones, and JSON Lines whose rows are not compared.
func planChunkChecks(dataset catalog.Dataset, request *pb.CheckChunksRequest) (checks []objectcore.Check) {
	// connected compares the sizes of the chunks that overlap the same removed ones.
	var connected *objectcore.TableCheck
	var lastRemoved catalog.Version
	for index, chunk := range request.GetChunks() {
		name, _, _ := strings.Cut(chunk.GetUrl(), "?")
		chunk.Format = cmp.Or(chunk.GetFormat(), dataset.GetExpectedFormat(), format.GetByExtension(name))
		removed := slices.Collect(dataset.IterateVisibleVersions(chunk.GetStart(), chunk.GetEnd()))
		comparesJSONRows := chunk.GetFormat() == format.JSONLines && len(removed) > 0 && !request.GetAllowShrink()
		if !format.HasSchema(chunk.GetFormat()) && !comparesJSONRows || len(removed) == 1 && hasSameContents(removed[0].ToSpec(), chunk) {
			continue
		}
		tables := &objectcore.TableCheck{ValidatesKeys: true, StatedSchemaHash: chunk.GetSchemaHash()}
		checks = append(checks, objectcore.Check{
			StoredChunk: objectcore.StoredChunk{Spec: chunk, KeyField: dataset.KeyField()}, NeedsRows: !request.GetAllowEmpty(), Tables: tables,
		})
		if !request.GetAllowSchemaChange() && !comparesJSONRows {
			tables.RequireSchema(dataset, chunk.GetStart(), chunk.GetEnd(), index > 0 && request.GetChunks()[index-1].GetEnd() == chunk.GetStart())
		}
		if request.GetAllowShrink() || len(removed) == 0 {
			continue
		}
		if removed[0] == lastRemoved {
			removed = removed[1:]
		} else {
			connected = tables
		}
		connected.AddedChunks, connected.RemovedChunks = append(connected.AddedChunks, chunk), append(connected.RemovedChunks, objectcore.DescribeReferences(removed)...)
		if len(removed) > 0 {
			lastRemoved = removed[len(removed)-1]
		}
	}
	return checks
}

func hasSameContents(visible, added *pb.ChunkSpec) bool {
	return visible.GetStart() == added.GetStart() && visible.GetEnd() == added.GetEnd() && visible.GetFormat() == added.GetFormat() &&
		strings.EqualFold(visible.GetSha256(), added.GetSha256())
}
