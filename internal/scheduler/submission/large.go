package submission

import (
	"context"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// The scheduler that receives a large submission resolves it, and sends each of its log
// entries to whichever scheduler leads. A change of leader then repeats only one entry.

// largeSubmissionBytes is the size of one log entry.
const largeSubmissionBytes = 256 << 10

// IsLarge reports whether request is a submission that needs no leader on the scheduler that receives it.
func IsLarge(request proto.Message) bool {
	message, isSubmission := request.(Request)
	single, _ := request.(*pb.SubmitChangeRequest)
	return isSubmission && !message.GetDryRun() && len(single.GetContent()) == 0 && proto.Size(request) > largeSubmissionBytes
}

// commitEntry returns the outcome of each effect that command applies.
func (c *submissionCall) commitEntry(ctx context.Context, command *pb.Command) ([]catalog.Outcome, error) {
	if !c.usesAnyLeader {
		return c.driver.ProposeCommand(ctx, command)
	}
	response, err := c.committer.CommitOnAnyLeader(ctx, command, command.GetEffects() == nil || c.hasCallID || hasAllKeys(c.submissions))
	var outcomes []catalog.Outcome
	for _, submission := range response.GetSubmissions() {
		outcomes = append(outcomes, catalog.Outcome{Change: submission.GetChange(), Err: catalog.DecodeRefusal(submission.GetRefusal())})
	}
	return outcomes, err
}

// synchronizeState returns once the local state has every commit that preceded the call.
func (c *submissionCall) synchronizeState(ctx context.Context) error {
	if !c.usesAnyLeader {
		return c.process.Node.Barrier(ctx)
	}
	leader, err := c.committer.CommitOnAnyLeader(ctx, placement.NewEffectCommand(), true)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.process.GetTimeout())
	defer cancel()
	for {
		view := c.driver.Lock()
		isCurrent, progress := view.State.Number() >= leader.GetNumber() && view.Catalog().Sequence() >= leader.GetSequence(), view.WatchProgress()
		view.Unlock()
		if isCurrent {
			return nil
		}
		select {
		case <-progress:
		case <-ctx.Done():
			return connect.Errorf(connect.CodeUnavailable, "scheduler %q lags behind the leader", c.process.Name)
		}
	}
}
