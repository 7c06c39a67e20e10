package e2e

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/client"
)

func TestPutOutlastsARecoveryDuringItsUpload(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "1", "--gateways", "1", "--set", "heartbeat_interval=300ms")
	w.runCommand("dataset create events --replicas 1")
	base := w.putRows(100, 1)
	publisher, err := client.Open(w.getPath("cluster", "client.yaml"))
	require.NoError(t, err)
	defer publisher.Close()

	recovered := make(chan struct{})
	var isUploading atomic.Bool
	options := client.PutOptions{ChangeOptions: client.ChangeOptions{BasedOn: base}, OnProgress: func(int64) {
		isUploading.Store(true)
		<-recovered
	}}
	var group errgroup.Group
	group.Go(func() error {
		rows := strings.NewReader(buildRows(0, 100, 2))
		change, err := publisher.Put(t.Context(), "events", client.Object{End: 100, Content: rows, Size: rows.Size()}, options)
		if err == nil {
			_, err = publisher.Wait(t.Context(), change.Id, nil)
		}
		return err
	})
	waitUntil(t, "the upload starts", isUploading.Load)
	w.rebootSchedulers(dev.getSchedulers(), os.RemoveAll)
	w.waitForEpoch(1)
	close(recovered)
	require.NoError(t, group.Wait())
	requireRevision(t, dev.getNode("gateway-1"), 2)
}

func TestUploadBeforeALossOfAllSchedulerDisksIsCollected(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "1", "--gateways", "1", "--set", shortRetention)
	w.runCommand("dataset create events --replicas 1")
	listObjects := func() []string {
		paths, _ := filepath.Glob(w.getPath("cluster/data/origin/objects/events/*"))
		return paths
	}
	publisher, err := client.Open(w.getPath("cluster", "client.yaml"))
	require.NoError(t, err)
	defer publisher.Close()

	// The publisher ends between its upload and its submission.
	ctx, cancel := context.WithCancel(t.Context())
	rows := strings.NewReader(buildRows(0, 100, 1))
	options := client.PutOptions{Bases: []client.File{rows}, OnPatch: func(client.PatchResult) { cancel() }}
	_, err = publisher.Put(ctx, "events", client.Object{End: 100, Content: rows, Size: rows.Size()}, options)
	require.ErrorIs(t, err, context.Canceled)
	require.Len(t, listObjects(), 1)
	w.rebootSchedulers(dev.getSchedulers(), os.RemoveAll)
	w.waitForEpoch(1)
	waitUntil(t, "origin gc deletes the object", func() bool {
		w.runCommand("origin gc --older-than 0s")
		return len(listObjects()) == 0
	})
}
