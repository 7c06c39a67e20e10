package submission

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestOnlyARetrySharesACommitInProgress(t *testing.T) {
	for name, test := range map[string]struct {
		requests    []*pb.ChangeRequest
		expectedIDs []uint64
	}{
		"retry":          {[]*pb.ChangeRequest{{IdempotencyKey: "a"}, {IdempotencyKey: "a"}}, []uint64{1, 1}},
		"other key":      {[]*pb.ChangeRequest{{IdempotencyKey: "a"}, {IdempotencyKey: "b"}}, []uint64{1, 2}},
		"other contents": {[]*pb.ChangeRequest{{IdempotencyKey: "a"}, {IdempotencyKey: "a", Force: true}}, []uint64{1, 2}},
		"no key":         {[]*pb.ChangeRequest{{}, {}}, []uint64{1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var group submissionGroup
				var commitCount atomic.Uint64
				release := make(chan struct{})
				ids := make([]uint64, len(test.requests))
				for index, request := range test.requests {
					go func() {
						own := &submission{call: &pb.Call{ReceiptKey: computeReceiptKey("caller", "", 0, request)}}
						submissions, err := group.commitOnce([]*submission{own}, func() error {
							own.change = &pb.Change{Id: commitCount.Add(1)}
							<-release
							return nil
						})
						assert.NoError(t, err)
						ids[index] = submissions[0].change.Id
					}()
					synctest.Wait()
				}
				close(release)
				synctest.Wait()
				assert.Equal(t, test.expectedIDs, ids)
			})
		})
	}
}
