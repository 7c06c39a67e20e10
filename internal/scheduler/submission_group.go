package scheduler

import (
	"crypto/sha256"
	"slices"

	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/state"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// submissionGroup makes a retry wait for the attempt that is still being committed.
// Otherwise each retry would write the requests to the log again, and slow the others.
type submissionGroup struct{ calls singleflight.Group }

// commitOnce returns the result of commit, or that of a call in progress with equal
// requests, which the callers must not modify.
func (g *submissionGroup) commitOnce(requests []*pb.ChangeRequest, commit func() ([]state.Submission, error)) ([]state.Submission, error) {
	lacksKey := func(request *pb.ChangeRequest) bool { return request.GetIdempotencyKey() == "" }
	if slices.ContainsFunc(requests, lacksKey) {
		return commit()
	}
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(&pb.SubmitChanges{Requests: requests})
	if err != nil {
		return nil, err
	}
	digest := sha256.Sum256(encoded)
	submissions, err, _ := g.calls.Do(string(digest[:]), func() (any, error) { return commit() })
	return submissions.([]state.Submission), err
}
