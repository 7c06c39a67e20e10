package worker

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestReplacedVersionIsServedAfterARestartWithoutSchedulers(t *testing.T) {
	w, data := startWithReplica(t)
	w.scheduler.setEntry(w.name, &pb.AssignmentEntry{Version: 1, State: pb.ReplicaState_REPLICA_STATE_RETIRED, Replaced: true})
	w.addObject(2, 1000)
	w.placeReplica(2) // The worker applies its assignments in order.
	w.requireServes(1, data)
	w.stop()
	w.scheduler.commitChange(func() { w.scheduler.unavailable = true })
	w.startProcess().requireServes(1, data)
}

func TestDamagedStateFilesPreventTheStart(t *testing.T) {
	for name, key := range map[string]string{"worker.json": `"download_budget":`, "store.json": `"cluster_id":"`} {
		t.Run(name, func(t *testing.T) {
			w, _ := startWithReplica(t)
			w.stop()
			path := filepath.Join(w.config.DataDirectory, name)
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			_, value, _ := bytes.Cut(data, []byte(key))
			value[0] ^= 1
			require.NoError(t, os.WriteFile(path, data, 0o644))
			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			defer cancel()
			assert.ErrorContains(t, Run(ctx, w.config), name+": the file is damaged")
		})
	}
}

func TestStateFilesWithoutAChecksumOpen(t *testing.T) {
	w, data := startWithReplica(t)
	w.stop()
	for name, contents := range map[string]string{
		"store.json":  `{"format":1,"cluster_id":"first"}`,
		"worker.json": `{"format":1,"refusals":{"versions":[1]},"limits":{"capacity":5000000,"download_budget":3e6},"configured":{"capacity":10485760,"download_budget":2097152}}`,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(w.config.DataDirectory, name), []byte(contents), 0o644))
	}
	status := w.startProcess().waitForStatus(func(status *Status) bool { return status.InContact })
	assert.Equal(t, Limits{Capacity: 5e6, DownloadBudget: 3e6}, status.Limits)
	w.requireServes(1, data)
}
