package apiserver

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/replacement"
	"github.com/fathom-archive/chunksched/internal/scheduler/apicall"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcheck"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A leader of v0.4.0 compares the bytes of Parquet at the submission, and decides a pending change without
// comparing rows. So a change that fails the comparison of bytes becomes pending only after its rows have passed.

// minCommitTime is the part of a call's timeout that the comparisons leave for the answer.
const minCommitTime = 500 * time.Millisecond

func reserveAnswerTime(ctx context.Context) (context.Context, context.CancelFunc) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return context.WithDeadline(ctx, deadline.Add(-minCommitTime))
	}
	return context.WithCancel(ctx)
}

// checkSubmission implements submission.CheckFunc. It reads the origin only for an authorized request.
func (s *apiService) checkSubmission(ctx context.Context, request *pb.ChangeRequest) error {
	if err := s.checkChange(ctx, request); err != nil {
		return err
	}
	return s.checkSmallerParquet(ctx, request)
}

// checkSmallerParquet refuses such a change also if its rows cannot be read. A timeout lets the client retry.
func (s *apiService) checkSmallerParquet(ctx context.Context, request *pb.ChangeRequest) error {
	if request.GetAllowShrink() {
		return nil
	}
	checks := s.planSmallerParquetChecks(request, apicall.GetCaller(ctx).Name)
	if len(checks) == 0 {
		return nil
	}
	ctx, cancel := reserveAnswerTime(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentChunkChecks)
	for _, check := range checks {
		group.Go(func() error {
			switch err := s.objects.CheckTables(ctx, check, &pb.ObjectReport{}); {
			case err == nil:
				return nil
			case objectcheck.IsRefusal(err):
				return catalog.Errorf(catalog.Conflict, "chunk %d:%d: %v", check.Spec.GetStart(), check.Spec.GetEnd(), err)
			default:
				code := catalog.Conflict
				if ctx.Err() != nil {
					code = catalog.Unavailable
				}
				return catalog.Errorf(code, "the rows cannot be compared now (%v), and %v", err, check.Tables.CompareBytes()[0].BuildError())
			}
		})
	}
	return group.Wait()
}

// planSmallerParquetChecks returns nothing for a request that the resolver refuses, or that repeats an earlier one.
func (s *apiService) planSmallerParquetChecks(request *pb.ChangeRequest, author string) []schedulercore.ObjectCheck {
	replacing := s.selectParquetReplacements(request)
	if len(replacing) == 0 {
		return nil
	}
	view := s.driver.Lock()
	defer view.Unlock()
	dataset, err := view.Catalog().RequireDataset(request.GetDataset())
	if err != nil {
		return nil
	}
	checks := planChunkChecks(dataset, &pb.CheckChunksRequest{Chunks: replacing, AllowEmpty: request.GetAllowEmpty(), AllowSchemaChange: true})
	checks = slices.DeleteFunc(checks, func(check schedulercore.ObjectCheck) bool { return len(check.Tables.CompareBytes()) == 0 })
	if len(checks) == 0 {
		return nil
	}
	resolution, err := view.Catalog().ResolveParsedChange(catalog.ParseChange(request), author, view.State.Number())
	if err != nil || resolution.Change.GetId() != 0 {
		return nil
	}
	for _, check := range checks {
		check.Tables.ValidatesKeys = false
	}
	return slices.DeleteFunc(checks, func(check schedulercore.ObjectCheck) bool {
		return len(replacement.SelectOverlapping(resolution.Change.GetRanges(), check.Spec.GetStart(), check.Spec.GetEnd())) == 0
	})
}

// selectParquetReplacements returns, in key order, copies of the additions that overlap a visible Parquet chunk with another size or range.
func (s *apiService) selectParquetReplacements(request *pb.ChangeRequest) (replacing []*pb.ChunkSpec) {
	for batch := range slices.Chunk(request.GetAdd(), maxCheckedChunks) {
		view := s.driver.Lock()
		dataset, err := view.Catalog().RequireDataset(request.GetDataset())
		for index := 0; err == nil && index < len(batch); index++ {
			chunk := batch[index]
			for visible := range dataset.IterateVisibleVersions(chunk.GetStart(), chunk.GetEnd()) {
				if visible.Format() == format.Parquet && (visible.Size() != chunk.GetSize() || visible.Start() != chunk.GetStart() || visible.End() != chunk.GetEnd()) {
					replacing = append(replacing, &pb.ChunkSpec{
						Start: chunk.GetStart(), End: chunk.GetEnd(), Url: chunk.GetUrl(), Size: chunk.GetSize(), Sha256: chunk.GetSha256(), Format: chunk.GetFormat(),
					})
					break
				}
			}
		}
		view.Unlock()
	}
	slices.SortFunc(replacing, func(a, b *pb.ChunkSpec) int { return cmp.Compare(a.GetStart(), b.GetStart()) })
	return replacing
}
