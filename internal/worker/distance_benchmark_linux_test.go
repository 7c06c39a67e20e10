package worker

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	distantOriginPort = 443
	distantChunkSize  = 500_000_000
	distantBudget     = 50e9 / 3600
)

// BenchmarkDistantDownload downloads 500 MB at 50 GB/h over an emulated link: by a worker, and
// by the alternative of one stream that is read at the budget's rate.
//
//	go test -exec 'unshare -rn' -run '^$' -bench DistantDownload ./internal/worker
func BenchmarkDistantDownload(b *testing.B) {
	for _, path := range []struct {
		roundTrip, firstByte time.Duration
		budgetMultiple       float64
	}{{2, 50, 9}, {90, 50, 9}, {180, 50, 9}, {2, 50, 1.5}, {90, 50, 1.5}, {180, 50, 1.5}, {2, 200, 9}, {180, 200, 9}} {
		for name, download := range map[string]func(*fixture) time.Duration{"worker": downloadByWorker, "stream": downloadByPacedStream} {
			b.Run(fmt.Sprintf("%s/rtt=%d,first=%d,link=%g", name, path.roundTrip, path.firstByte, path.budgetMultiple), func(b *testing.B) {
				link := startLink(b, path.roundTrip*time.Millisecond, path.budgetMultiple*distantBudget)
				reportDownload(b, link, path.firstByte*time.Millisecond, download)
			})
		}
	}
}

// BenchmarkShortenedRoute lowers a round trip of 180 ms in the middle of such a download.
func BenchmarkShortenedRoute(b *testing.B) {
	for _, roundTrip := range []time.Duration{120, 90, 2} {
		b.Run(fmt.Sprintf("rtt=%d", roundTrip), func(b *testing.B) {
			link := startLink(b, 180*time.Millisecond, 9*distantBudget)
			reportDownload(b, link, 50*time.Millisecond, func(f *fixture) time.Duration {
				time.AfterFunc(20*time.Second, func() { link.setRoundTrip(roundTrip * time.Millisecond) })
				return downloadByWorker(f)
			})
		})
	}
}

func reportDownload(b *testing.B, link *emulatedLink, firstByte time.Duration, download func(*fixture) time.Duration) {
	f := newFixture(b)
	getServingTime := f.startDistantOrigin(firstByte)
	f.addObject(1, distantChunkSize)
	b.ReportMetric(download(f).Seconds(), "download-s")
	b.ReportMetric(getServingTime().Seconds(), "at-origin-s")
	b.ReportMetric(float64(link.findPeakBytes(time.Second))/distantBudget, "peak/budget")
	b.ReportMetric(float64(len(f.takeRequests())), "requests")
}

// startDistantOrigin returns a function for the time from its first request to its last byte.
func (f *fixture) startDistantOrigin(firstByte time.Duration) (getServingTime func() time.Duration) {
	config := f.cluster.Issue(pki.RoleOrigin, "origin").ServerTLS(pki.RoleWorker)
	listener, err := tls.Listen("tcp", fmt.Sprintf("%s:%d", localAddress, distantOriginPort), config)
	require.NoError(f.t, err)
	var firstRequestAt, lastByteAt atomic.Pointer[time.Time]
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		firstRequestAt.CompareAndSwap(nil, new(time.Now()))
		time.Sleep(firstByte)
		f.serveOrigin(writer, request)
		lastByteAt.Store(new(time.Now()))
	})}
	go func() { _ = server.Serve(listener) }()
	f.t.Cleanup(func() { server.Close() })
	f.originURL = fmt.Sprintf("https://%s:%d", remoteAddress, distantOriginPort)
	return func() time.Duration { return lastByteAt.Load().Sub(*firstRequestAt.Load()) }
}

// BenchmarkPeerDownload downloads the same chunk, with proofs, from a peer on loopback with the same budget.
func BenchmarkPeerDownload(b *testing.B) {
	f := newFixture(b)
	f.addObject(1, distantChunkSize)
	peer := f.createWorker("peer")
	peer.config.Capacity, peer.config.DownloadBudget, peer.config.AdoptDirectory = 2*distantChunkSize, distantBudget, f.originDirectory
	peer.startProcess().measureAssignment(1)
	f.setSource(1, &pb.RoutingWorker{Address: f.scheduler.copyRecord("peer").spec.Address})
	b.ReportMetric(downloadByWorker(f).Seconds(), "download-s")
	b.ReportMetric(float64(len(f.takeRequests())), "origin-requests")
}

func downloadByWorker(f *fixture) time.Duration {
	f.scheduler.commitChange(func() { f.scheduler.settings = settings.Default() })
	w := f.createWorker("alpha")
	w.config.Capacity, w.config.DownloadBudget = 2*distantChunkSize, distantBudget
	w.startProcess()
	time.Sleep(2 * settings.Default().Cycle)
	return w.measureAssignment(1)
}

func downloadByPacedStream(f *fixture) time.Duration {
	const stepSize = 100_000
	client, limiter := origin.NewClient(f.cluster.Issue(pki.RoleWorker, "alpha"), "stream"), rate.NewLimiter(distantBudget, 10*stepSize)
	startedAt := time.Now()
	body, err := client.OpenBody(f.t.Context(), f.originURL+"/1", distantChunkSize)
	require.NoError(f.t, err)
	defer body.Close()
	for range distantChunkSize / stepSize {
		require.NoError(f.t, limiter.WaitN(f.t.Context(), stepSize))
		_, err := io.CopyN(io.Discard, body, stepSize)
		require.NoError(f.t, err)
	}
	return time.Since(startedAt)
}
