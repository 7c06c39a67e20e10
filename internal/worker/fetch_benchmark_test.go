package worker

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/bench/chunkdata"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	"github.com/fathom-archive/chunksched/internal/transport/workerdial"
	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
	"github.com/fathom-archive/chunksched/internal/worker/workercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// serveResponses answers the requests of one connection with responses, in a cycle.
// It allocates nothing for a request, so the benchmark counts only the worker's allocations.
func serveResponses(listener net.Listener, responses [][]byte) {
	connection, err := listener.Accept()
	if err != nil {
		return
	}
	defer connection.Close()
	for index, scanner := 0, bufio.NewScanner(connection); scanner.Scan(); {
		if len(scanner.Bytes()) == 0 {
			_, _ = connection.Write(responses[index%len(responses)]) // The download reports a failure.
			index++
		}
	}
}

// readCPUTime returns the user and system time of the process, which includes the origin's.
func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkDownload fetches, validates and commits a chunk of 1 MB in the ranges of
// 1 GB/h at a cycle of 200 ms. Buffer pools start empty, as after an idle period.
func BenchmarkDownload(b *testing.B) {
	const chunkSize, rangeSize = 1_000_000, 55_555
	cluster := pkitest.New(b)
	listener, err := tls.Listen("tcp", "127.0.0.1:0", cluster.Issue(pki.RoleOrigin, "origin").ServerTLS(pki.RoleWorker))
	require.NoError(b, err)
	defer listener.Close()
	object := chunkdata.Object{Chunk: scenario.Chunk{End: chunkSize, Size: chunkSize}}
	data, err := io.ReadAll(object.NewReader())
	require.NoError(b, err)
	order := &pb.DownloadOrder{Chunk: &pb.ChunkSpec{End: chunkSize, Size: chunkSize, Sha256: object.ComputeSHA256(), Url: fmt.Sprintf("https://%s/object", listener.Addr())}}
	order.Sources = &pb.GetChunkSourcesResponse{Url: order.Chunk.Url}
	var requests []workercore.FetchRequest
	var responses [][]byte
	for part := range slices.Chunk(data, rangeSize) {
		offset := len(requests) * rangeSize
		requests = append(requests, workercore.FetchRequest{Version: 1, Order: order, Offset: int64(offset), Length: int64(len(part))})
		responses = append(responses, fmt.Appendf(nil, "HTTP/1.1 206 Partial Content\r\nContent-Range: bytes %d-%d/%d\r\nContent-Length: %d\r\n\r\n%s",
			offset, offset+len(part)-1, chunkSize, len(part), part))
	}
	go serveResponses(listener, responses)
	store, err := chunkstore.Open(b.TempDir())
	require.NoError(b, err)
	defer store.Close()
	// A worker whose context has ended passes no event to its core.
	stopped, stop := context.WithCancel(b.Context())
	stop()
	w := &worker{ctx: stopped, store: store, fetcher: newFetcher(cluster.Issue(pki.RoleWorker, "alpha"), nil, nil, &workerdial.Dialer{})}
	defer w.fetcher.closeConnections()

	b.ReportAllocs()
	var cpuTime time.Duration
	for b.Loop() {
		cpuTime -= readCPUTime(b)
		download := &transfer{store: store, version: 1}
		for _, request := range requests {
			require.NoError(b, w.fetchRange(b.Context(), download, request, &workercore.FetchResult{}))
		}
		require.NoError(b, download.partial.Commit())
		cpuTime += readCPUTime(b)
		b.StopTimer()
		require.NoError(b, store.Delete(b.Context(), 1))
		runtime.GC()
		runtime.GC()
		b.StartTimer()
	}
	b.ReportMetric(float64(cpuTime)/float64(b.N), "cpu-ns/op")
}
