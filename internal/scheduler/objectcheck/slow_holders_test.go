package objectcheck

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	"github.com/fathom-archive/chunksched/internal/scheduler/process"
	"github.com/fathom-archive/chunksched/internal/transport/workerdial"
)

// measureCopyRead reads a chunk from one holder for each of intervals, which sends 10 kB after each such interval.
func measureCopyRead(t *testing.T, intervals ...time.Duration) time.Duration {
	const size = 4 * maxCopyReadSize
	object, builder := make([]byte, size), &proof.Builder{}
	_, _ = rand.NewChaCha8([32]byte{}).Read(object)
	_, _ = builder.Write(object)
	root, tree := builder.Finish()
	rangesByPath := map[string][2]int64{}
	for start := int64(0); start < size; start += proof.GroupSize {
		for end := start + proof.GroupSize; end <= min(start+maxCopyReadSize, size); end += proof.GroupSize {
			rangesByPath[workerapi.GetProofPath(1, start, end)] = [2]int64{start, end}
		}
	}
	var copies []objectcore.Copy
	intervalsByName := map[string]time.Duration{}
	for index, interval := range intervals {
		holder := objectcore.Holder{Name: fmt.Sprint("worker-", index)}
		copies, intervalsByName[holder.Name] = append(copies, objectcore.Copy{Holder: holder, Version: 1, Root: root, Size: size}), interval
	}
	client := &http.Client{Transport: transportFunc(func(request *http.Request) (*http.Response, error) {
		var encoded bytes.Buffer
		bounds := rangesByPath[request.URL.RequestURI()]
		err := proof.Encode(&encoded, bytes.NewReader(object), bytes.NewReader(tree), size, bounds[0], bounds[1])
		body := slowBody{request.Context(), &encoded, intervalsByName[request.URL.Host], func() {}}
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(body)}, err
	})}
	checker := &Checker{process: &process.Process{}, openCopy: func(target workerdial.Target, _ uint64) (*http.Client, string) {
		return client, "http://" + target.Name
	}}
	checker.process.SetSettings(settings.Settings{Cycle: time.Second})
	reader := &copyReader{ctx: t.Context(), checker: checker, copies: copies, clients: make([]copyClient, len(copies))}
	received, startedAt := make([]byte, size), time.Now()
	_, err := reader.ReadAt(received, 0)
	require.NoError(t, err)
	require.True(t, bytes.Equal(object, received), "the received bytes differ")
	return time.Since(startedAt)
}

func TestReadOfACopyLeavesASlowHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// One request to the slow holder takes 11 s.
		assert.Less(t, measureCopyRead(t, 100*time.Millisecond, time.Millisecond, time.Millisecond), 20*time.Second)
	})
}

func TestReadOfACopyContinuesAfterTheTimeoutOfARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { measureCopyRead(t, 2*time.Second, 2*time.Second) })
}
