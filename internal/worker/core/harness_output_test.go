package core

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file implements Output for the harness.

func (h *harness) beginOperation(version uint64) {
	require.False(h.t, h.operations[version], "two operations on version %d", version)
	h.operations[version] = true
}

func (h *harness) reserveFile(version uint64, size int64) *testFile {
	if h.files[version] == nil {
		h.files[version] = &testFile{}
	}
	file := h.files[version]
	require.False(h.t, file.complete, "version %d is complete already", version)
	if file.size != size {
		file.size = size
		var used int64
		for _, other := range h.files {
			used += other.size
		}
		require.LessOrEqual(h.t, used, h.spec.Capacity, "capacity")
	}
	return file
}

func (h *harness) SendHello(hello *pb.Hello) { h.hello = hello }
func (h *harness) Reconnect(reason error)    { h.reconnects = append(h.reconnects, reason) }

func (h *harness) SaveCluster(clusterID string, epoch uint64) {
	h.config.ClusterID, h.config.Epoch = clusterID, epoch
}

func (h *harness) SendReport(report *pb.WorkerReport) {
	if h.report.GetSession() == report.Session {
		require.Greater(h.t, report.Sequence, h.report.Sequence)
		require.GreaterOrEqual(h.t, report.Applied, h.report.Applied)
	}
	h.report = report
	h.reportCount++
	held := slices.Clone(report.Complete)
	for _, unknown := range report.Unknown {
		held = append(held, unknown.Version)
	}
	for _, version := range held {
		file := h.files[version]
		require.True(h.t, file != nil && file.complete && !file.deleting, "version %d is reported as held", version)
	}
	for _, version := range report.Absent {
		if state := h.entries[version].GetState(); report.Applied == h.number && (state == stateDropping || state == stateCancelling) {
			require.Nil(h.t, h.files[version], "version %d is reported absent", version)
		}
	}
}

func (h *harness) Fetch(request FetchRequest) {
	h.beginOperation(request.Version)
	file := h.reserveFile(request.Version, request.Order.Chunk.Size)
	require.Equal(h.t, file.length, request.Offset)
	require.Positive(h.t, request.Length)
	require.LessOrEqual(h.t, request.Offset+request.Length, file.size)
	fetch := &testFetch{FetchRequest: request}
	h.fetches[request.Version], h.requests = fetch, append(h.requests, request)
	h.checkBudget()
	switch fault := h.getFetchFault(request); fault {
	case faultHang:
		fetch.hangs = true
	case FaultNone:
		h.scheduleEvent(h.roundTrip, func() { h.deliverPiece(fetch) })
	default:
		h.scheduleEvent(h.roundTrip, func() { h.finishFetch(fetch, FetchResult{Rejected: true, Fault: fault, Message: "injected fault"}) })
	}
}

// deliverPiece delivers the bytes of one hundredth of a cycle.
func (h *harness) deliverPiece(fetch *testFetch) {
	length, delay := fetch.Length-fetch.received, time.Duration(0)
	if h.linkRate > 0 {
		length = min(length, int64(h.linkRate*h.settings.Cycle.Seconds()/100)+1)
		delay = time.Duration(float64(length) / h.linkRate * float64(time.Second))
	}
	h.scheduleEvent(delay, func() {
		if h.fetches[fetch.Version] != fetch {
			return
		}
		fetch.received += length
		h.files[fetch.Version].length += length
		h.recordTransfer(length)
		if fetch.received == fetch.Length {
			h.finishFetch(fetch, FetchResult{})
			return
		}
		h.core.FetchProgressed(fetch.Version, fetch.received, h.now)
		h.deliverPiece(fetch)
	})
}

func (h *harness) finishFetch(fetch *testFetch, result FetchResult) {
	if h.fetches[fetch.Version] != fetch {
		return
	}
	if !result.Rejected {
		h.recordArrival(fetch.Length-fetch.received, max(h.now, fetch.lastArrival))
	}
	delete(h.fetches, fetch.Version)
	delete(h.operations, fetch.Version)
	result.Received = fetch.received
	h.core.FetchFinished(fetch.Version, result, h.now)
}

func (h *harness) CancelFetch(version uint64) {
	fetch := h.fetches[version]
	require.NotNil(h.t, fetch)
	if !fetch.hangs {
		// The source sends until the cancellation reaches it.
		fetch.lastArrival = h.now + h.roundTrip
	}
	h.scheduleEvent(min(h.roundTrip/2, maxCancelDelay), func() { h.finishFetch(fetch, FetchResult{Fault: FaultTransient}) })
}

func (h *harness) Verify(request VerifyRequest) {
	h.beginOperation(request.Version)
	file := h.reserveFile(request.Version, request.Order.Chunk.Size)
	require.True(h.t, request.Local || file.length == file.size)
	h.scheduleEvent(h.verifyTime, func() {
		fault := h.getVerifyFault(request)
		if file.complete = fault == FaultNone; file.complete {
			h.completedAt[request.Version] = h.now
		}
		delete(h.operations, request.Version)
		h.core.VerifyFinished(request.Version, fault, "injected fault", h.now)
	})
}

func (h *harness) Delete(version uint64, cause DeleteCause) {
	h.beginOperation(version)
	h.deletes = append(h.deletes, cause)
	if file := h.files[version]; file != nil {
		file.deleting = true
		require.Equal(h.t, cause != DeletePartial, file.complete)
	}
	if cause == DeleteDropped {
		require.Equal(h.t, stateDropping, h.entries[version].GetState(), "version %d is deleted without an order", version)
	}
	h.scheduleEvent(h.deleteTime, func() {
		delete(h.files, version)
		delete(h.operations, version)
		h.core.DeleteFinished(version, h.now)
	})
}
