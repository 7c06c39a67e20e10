package scheduler_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/ports/portstest"
	"github.com/fathom-archive/chunksched/internal/origin"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestLateCollectionDeletesNoLaterUpload(t *testing.T) {
	t.Parallel()
	f, ctx := callFixture{cluster: newCluster(t, "10s")}, t.Context()
	config := origin.Config{DataDirectory: t.TempDir(), ListenAddress: portstest.ReserveAddress(t), PlainHTTP: true, Logger: newLogger(t)}
	originContext, cancel := context.WithCancel(ctx)
	stopped := make(chan error, 1)
	go func() { stopped <- origin.Run(originContext, config) }()
	t.Cleanup(func() { cancel(); assert.NoError(t, <-stopped) })
	f.originURL = "http://" + config.ListenAddress
	for _, m := range f.members {
		m.config.Origins = []string{f.originURL}
	}
	// The status is zero if there is no response.
	sendRequest := func(method, objectURL, body string) int {
		request, err := http.NewRequestWithContext(ctx, method, objectURL, strings.NewReader(body))
		require.NoError(t, err)
		request.Close = true
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	f.waitUntil("the origin listens", func() bool { return sendRequest(http.MethodHead, f.originURL+"/missing", "") != 0 })
	f.startEmptyMembers()
	uploadUnusedObject := func(contents string) string {
		size, digest := int64(len(contents)), fmt.Sprintf("%x", sha256.Sum256([]byte(contents)))
		upload, err := f.follower.admin.CreateUpload(ctx, &pb.CreateUploadRequest{Dataset: "blocks", Size: size, Sha256: digest})
		require.NoError(t, err)
		require.Equal(t, http.StatusCreated, sendRequest(http.MethodPut, upload.Parts[0].PutUrl, contents))
		change := f.submitChange(f.follower, &pb.ChangeRequest{Dataset: "blocks", BasedOn: f.readBase(f.follower), Add: []*pb.ChunkSpec{{End: 1, Url: upload.Url, Size: size, Sha256: digest}}})
		f.requireSuccess("CancelChange", fmt.Sprintf(`{"id": %d}`, change.Id))
		return upload.Url
	}
	collectOrigin := func(callID string) {
		f.requireSuccess("CollectOrigin", fmt.Sprintf(`{"callId": %q, "olderThanMilliseconds": 0}`, callID))
	}
	collectOrigin("empty")
	earlierURL := uploadUnusedObject("earlier")
	collectOrigin("first")
	require.Equal(t, http.StatusNotFound, sendRequest(http.MethodHead, earlierURL, ""))
	laterURL := uploadUnusedObject("later")
	collectOrigin("empty")
	collectOrigin("first")
	require.Equal(t, http.StatusOK, sendRequest(http.MethodHead, laterURL, ""))

	// A recovery would undo a collection that is not archived, so its object must remain.
	movedArchive := filepath.Join(t.TempDir(), "archive")
	require.NoError(t, errors.Join(os.Rename(f.archiveDirectory, movedArchive), os.WriteFile(f.archiveDirectory, nil, 0o600)))
	require.Contains(t, f.callJSON("CollectOrigin", `{"callId": "second", "olderThanMilliseconds": 0}`), "archive")
	require.Equal(t, http.StatusOK, sendRequest(http.MethodHead, laterURL, ""))
	require.NoError(t, errors.Join(os.Remove(f.archiveDirectory), os.Rename(movedArchive, f.archiveDirectory)))
	f.waitUntil("the collection is archived", func() bool { return f.getStatus().GetArchive().GetUnarchivedRecords() == 0 })
	collectOrigin("second")
	require.Equal(t, http.StatusNotFound, sendRequest(http.MethodHead, laterURL, ""))
}

func TestRerunOfAPutThatTheOriginFailedKeepsALaterCorrection(t *testing.T) {
	t.Parallel()
	f, ctx := callFixture{cluster: newCluster(t, "10s")}, t.Context()
	f.interceptOrigin = func(writer http.ResponseWriter, _ *http.Request) bool {
		writer.WriteHeader(http.StatusForbidden)
		return true
	}
	f.startEmptyMembers()
	for start, isDryRun := range map[int64]bool{0: false, 1: true} {
		row := fmt.Sprintf("{\"key\":%d}\n", start)
		object := client.Object{Start: start, End: start + 1, Content: strings.NewReader(row), Size: int64(len(row))}
		_, err := f.openClient().Put(ctx, "blocks", object, client.PutOptions{ChangeOptions: client.ChangeOptions{DryRun: isDryRun}})
		require.ErrorContains(t, err, "accepts uploads")
		f.submitChange(f.follower, f.buildChange("blocks", start, 1))

		rerun := f.buildChange("blocks", start, 1)
		rerun.Add[0].Size, rerun.Add[0].Sha256 = object.Size, fmt.Sprintf("%x", sha256.Sum256([]byte(row)))
		_, err = f.follower.admin.SubmitChange(ctx, &pb.SubmitChangeRequest{Change: rerun})
		assertCode(t, connect.CodeFailedPrecondition, err, "pending change")
	}
}
