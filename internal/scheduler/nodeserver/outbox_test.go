package nodeserver

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/scheduler/process/processtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestOnlyPeriodicHeartbeatsAreSpreadOverTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		values := settings.Default()
		s := NewService(processtest.New(t), nil, nil, nil, nil)
		type delivery struct {
			update *pb.WorkerUpdate
			sentAt time.Time
		}
		deliveries := make(chan delivery, heartbeatSlotCount)
		for id := range schedulercore.StreamID(heartbeatSlotCount) {
			ctx, cancel := context.WithCancelCause(t.Context())
			queue := newOutbox(cancel)
			s.streams[id] = queue
			go func() {
				_ = queue.drainUpdates(ctx, func(update queuedUpdate) error {
					deliveries <- delivery{update.worker, time.Now()}
					return nil
				})
			}()
		}
		heartbeat := &pb.WorkerUpdate{Update: &pb.WorkerUpdate_Heartbeat{Heartbeat: &pb.Heartbeat{}}}
		startedAt, delays := time.Now(), map[time.Duration]bool{}
		for id := range s.streams {
			s.SendToWorker(id, heartbeat)
		}
		for range s.streams {
			delays[(<-deliveries).sentAt.Sub(startedAt)] = true
		}
		assert.Len(t, delays, heartbeatSlotCount)
		assert.Less(t, time.Since(startedAt), values.HeartbeatInterval/heartbeatSpreadDivisor)

		for _, urgent := range []*pb.WorkerUpdate{
			{Update: &pb.WorkerUpdate_Assignment{}},
			{Update: &pb.WorkerUpdate_Heartbeat{Heartbeat: &pb.Heartbeat{ReportNow: true}}},
		} {
			now := time.Now()
			s.SendToWorker(1, heartbeat)
			s.SendToWorker(1, urgent)
			assert.Equal(t, delivery{heartbeat, now}, <-deliveries)
			assert.Equal(t, delivery{urgent, now}, <-deliveries)
			s.SendToWorker(2, urgent)
			assert.Equal(t, delivery{urgent, now}, <-deliveries)
		}
	})
}
