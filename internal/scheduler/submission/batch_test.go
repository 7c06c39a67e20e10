package submission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/process/processtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestAuthorHasOneExpensiveBatchAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := &Submitter{driver: driver.New(processtest.New(t), schedulercore.Config{}, schedulercore.NewMachine(placementtest.New(t, nil).State), nil)}
		beginBatch := func(author string, revertedID uint64) (func(), error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, endBatch, err := leader.beginBatch(ctx, author, []*submission{{request: &pb.ChangeRequest{Dataset: placementtest.DatasetName, RevertChange: revertedID}}})
			return endBatch, err
		}
		endFirst, err := beginBatch("busy", 1)
		require.NoError(t, err)
		_, err = beginBatch("busy", 1)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		_, err = beginBatch("busy", 0)
		require.NoError(t, err)
		_, err = beginBatch("other", 1)
		require.NoError(t, err)
		endFirst()
		_, err = beginBatch("busy", 1)
		require.NoError(t, err)
	})
}
