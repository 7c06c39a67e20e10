package e2e

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// SeaweedFS ends a listing after about 1,000 entries, with those that a collection has deleted.
func TestVersionedArchiveAtWhichTheReleaseHasStoppedIsRecovered(t *testing.T) {
	const maxWriteCount = 3000
	w := newWorkspace(t)
	s3, bucket := origintest.StartSeaweedFS(t)
	require.NoError(t, bucket.EnableVersioning(t.Context(), "archive"))
	w.environment = []string{"AWS_ACCESS_KEY_ID=" + s3.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + s3.SecretAccessKey, "CHUNKSCHED_S3_ENDPOINT=" + s3.Endpoint}
	release := w.withRelease("14252be6")
	dev := release.startWithRows(1, 1, "heartbeat_interval=1s")
	for _, scheduler := range dev.getSchedulers() {
		killNode(t, *scheduler)
		scheduler.Command = append(scheduler.Command, "--archive", "s3://archive/catalog")
		w.startNode(scheduler)
	}
	waitUntil(t, "the archive is in the bucket", func() bool {
		output, _, _ := release.tryCommand("status")
		return strings.Contains(output, "s3://archive/catalog")
	})
	publisher, err := client.Open(w.getPath("cluster", "client.yaml"))
	require.NoError(t, err)
	defer publisher.Close()
	// Each acknowledged call is one segment.
	for index, isStopped := 0, false; !isStopped; index++ {
		require.Less(t, index, maxWriteCount, "the release has not stopped")
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		_, err := publisher.UpdateDataset(ctx, &pb.Dataset{Name: "events", Parts: new(index%2 == 0)})
		cancel()
		if err != nil {
			output, _, _ := release.tryCommand("status")
			isStopped = index > 900 && strings.Contains(output, "another scheduler has written to the archive")
		}
	}

	w.upgradeRoles(dev, "origin", "worker", "gateway")
	for _, scheduler := range dev.getSchedulers() {
		scheduler.Command[0] = binaryPath
	}
	w.rebootSchedulers(dev.getSchedulers(), os.RemoveAll)
	w.waitForEpoch(1)
	assert.Len(t, w.listChunks(), 1)
	w.putRows(100, 1)
	requireRevision(t, dev.getNode("gateway-1"), 1)
}
