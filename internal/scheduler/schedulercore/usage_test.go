package schedulercore_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestRecoveryKeepsTheUsageOfTheOpenHour(t *testing.T) {
	h := newHarness(t, 1)
	h.runFor(10 * time.Minute)
	encodeUsage := func() string {
		return h.machine.State().GetWorkerUsage("worker-0", "worker-0", &pb.GetUsageRequest{}, h.readWallClock().UnixMilli()).String()
	}
	require.Contains(t, encodeUsage(), "uptime_seconds")
	h.recoverFromArchive()
	require.Contains(t, encodeUsage(), "uptime_seconds", "ten minutes of usage is lost")
}

func TestUsageAddsNoRecordsDuringAnArchiveOutage(t *testing.T) {
	h := newHarness(t, 1)
	h.archiveErr = errors.New("timeout")
	h.runFor(11 * time.Minute)
	require.Nil(t, h.machine.State().Catalog().Ledger().FindAccount("worker-0", "worker-0"))
	h.archiveErr = nil
	h.runFor(time.Minute)
	require.NotNil(t, h.machine.State().Catalog().Ledger().FindAccount("worker-0", "worker-0"))
}
