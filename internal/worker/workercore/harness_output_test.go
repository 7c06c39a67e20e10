package workercore

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file implements Output for the harness.

func (h *harness) beginOperation(version uint64) {
	isFetching := slices.ContainsFunc(h.fetches, func(fetch *testFetch) bool { return fetch.Version == version })
	require.False(h.t, h.operations[version] || isFetching, "two operations on version %d", version)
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
		h.checkCapacity()
	}
	return file
}

func (h *harness) checkCapacity() {
	var used int64
	isCounted := map[string]bool{}
	for _, file := range h.files {
		if file.sha256 == "" || !isCounted[file.sha256] {
			used, isCounted[file.sha256] = used+file.size+file.patchSize, true
		}
	}
	require.LessOrEqual(h.t, used, h.spec.Capacity, "capacity")
}

func (h *harness) SendHello(hello *pb.Hello) { h.hello = hello }
func (h *harness) Reconnect(reason error)    { h.reconnects = append(h.reconnects, reason) }

func (h *harness) SaveCluster(clusterID string, number uint64) {
	h.config.ClusterID, h.config.Number = clusterID, number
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
	require.False(h.t, h.operations[request.Version] && h.earlyBuilds[request.Version] == nil, "two operations on version %d", request.Version)
	file := h.reserveFile(request.Version, request.Order.Chunk.Size)
	if request.Source == sourcePatch {
		file.patchSize = request.Order.Chunk.Patch.Size
		h.checkCapacity()
	}
	for _, other := range h.fetches {
		isOverlapping := other.Offset+other.received < request.Offset+request.Length && request.Offset < other.Offset+other.Length
		require.False(h.t, other.Version == request.Version && isOverlapping, "two ranges overlap")
	}
	require.Positive(h.t, request.Length)
	require.LessOrEqual(h.t, request.Offset+request.Length, file.size)
	start := request.Offset - request.Copy.Offset
	require.True(h.t, start >= 0 && start+request.Length <= request.Copy.Size, "the range is outside version %d", request.Copy.Version)
	fetch := &testFetch{FetchRequest: request, requestedAt: h.now}
	if request.Proven {
		fetch.proofBytes = proof.GetEncodedSize(request.Copy.Size, start, start+request.Length) - request.Length
	}
	h.fetches, h.requests = append(h.fetches, fetch), append(h.requests, request)
	h.checkBudget()
	switch fault := h.getFetchFault(request); fault {
	case faultHang:
		fetch.hangs = true
	case faultThrottled:
		h.scheduleEvent(h.roundTrip, func() {
			h.finishFetch(fetch, FetchResult{Rejected: true, IsThrottled: true, Fault: FaultTransient, Message: "SlowDown"})
		})
	case FaultNone:
		h.scheduleEvent(h.roundTrip+h.responseDelays[fetch.Version], func() { h.deliverPiece(fetch) })
	default:
		h.scheduleEvent(h.roundTrip, func() {
			h.finishFetch(fetch, FetchResult{Rejected: true, Fault: fault, Message: "injected fault", PeerID: request.Peer.GetId()})
		})
	}
}

// deliverPiece delivers the bytes of one hundredth of a cycle. The ranges share the link.
func (h *harness) deliverPiece(fetch *testFetch) {
	length, delay := fetch.Length-fetch.received, time.Duration(0)
	if h.originConnectionRate > 0 && fetch.Source == sourceOrigin {
		length, delay = min(length, h.originConnectionRate), time.Second
	} else if h.linkRate > 0 {
		length = min(length, int64(h.linkRate*h.settings.Cycle.Seconds()/100)+1)
		h.linkFreeAt = max(h.linkFreeAt, h.now) + time.Duration(float64(length)/h.linkRate*float64(time.Second))
		delay = h.linkFreeAt - h.now
	}
	h.scheduleEvent(delay, func() {
		if !slices.Contains(h.fetches, fetch) {
			return
		}
		fetch.received += length
		if fetch.Source == sourcePatch {
			h.files[fetch.Version].patchLength += length
		} else {
			h.files[fetch.Version].length += length
		}
		h.recordTransfer(length + fetch.proofBytes)
		fetch.proofBytes = 0
		if fetch.requestedAt > h.limitChangedAt {
			h.checkArrivals()
		}
		if fetch.received == fetch.Length {
			h.finishFetch(fetch, FetchResult{ResponseDelay: h.roundTrip + h.responseDelays[fetch.Version]})
			return
		}
		h.core.RangeProgressed(fetch.Version, fetch.Offset, fetch.received, h.now)
		h.deliverPiece(fetch)
	})
}

func (h *harness) finishFetch(fetch *testFetch, result FetchResult) {
	if !slices.Contains(h.fetches, fetch) {
		return
	}
	if !result.Rejected {
		h.recordArrival(fetch.countOutstandingBytes(), max(h.now, fetch.lastArrival))
	}
	h.fetches = removeElement(h.fetches, fetch)
	result.Received = fetch.received
	h.core.RangeFinished(fetch.Version, fetch.Offset, result, h.now)
}

func (h *harness) CancelFetch(version uint64) {
	for _, fetch := range h.fetches {
		if fetch.Version != version {
			continue
		}
		if !fetch.hangs {
			// The source sends until the cancellation reaches it.
			fetch.lastArrival = h.now + h.roundTrip
		}
		h.scheduleEvent(min(h.roundTrip/2, maxCancelDelay), func() { h.finishFetch(fetch, FetchResult{Fault: FaultTransient}) })
	}
}

func (h *harness) Verify(request VerifyRequest) {
	if request.MissingBytes == 0 {
		h.beginOperation(request.Version)
	} else {
		require.False(h.t, h.operations[request.Version], "two operations on version %d", request.Version)
		h.operations[request.Version] = true
	}
	if request.Method == VerifyLink && h.files[request.Bases[0]] != nil {
		require.Nil(h.t, h.files[request.Version])
		h.files[request.Bases[0]].sha256 = request.Order.Chunk.Sha256
		h.files[request.Version] = &testFile{sha256: request.Order.Chunk.Sha256}
	}
	file := h.reserveFile(request.Version, request.Order.Chunk.Size)
	h.verifications = append(h.verifications, request)
	switch request.Method {
	case VerifyDownload:
		require.Equal(h.t, file.size, file.length)
	case VerifyPatch:
		h.checkPatchPrefix(request, request.MissingBytes)
	}
	if request.MissingBytes == 0 {
		h.scheduleEvent(h.verifyTime, func() { h.finishVerify(request, h.getVerifyFault(request)) })
		return
	}
	build := &earlyBuild{request: request, endsAt: h.now + h.verifyTime}
	h.earlyBuilds[request.Version] = build
	if fault := h.getVerifyFault(request); fault != FaultNone {
		build.hasFailed = true
		h.scheduleEvent(h.verifyTime, func() { h.finishVerify(request, fault) })
	}
}

// earlyBuild is a Verify with MissingBytes.
type earlyBuild struct {
	request   VerifyRequest
	endsAt    time.Duration
	hasFailed bool
}

func (h *harness) checkPatchPrefix(request VerifyRequest, missingBytes int64) {
	prefixSize := request.Order.Chunk.Patch.Size - missingBytes
	require.GreaterOrEqual(h.t, h.files[request.Version].patchLength, prefixSize)
	require.LessOrEqual(h.t, h.files[request.Version].patchLength, request.Order.Chunk.Patch.Size)
	for _, fetch := range h.fetches {
		require.False(h.t, fetch.Version == request.Version && fetch.Offset < prefixSize, "a range before offset %d is in flight", prefixSize)
	}
}

func (h *harness) SupplyPatch(version uint64, missingBytes int64) {
	build := h.earlyBuilds[version]
	h.checkPatchPrefix(build.request, missingBytes)
	if missingBytes == 0 {
		h.endEarlyBuild(build, max(0, build.endsAt-h.now), FaultNone)
	}
}

func (h *harness) CancelBuild(version uint64) { h.endEarlyBuild(h.earlyBuilds[version], 0, FaultDisk) }

func (h *harness) endEarlyBuild(build *earlyBuild, delay time.Duration, fault Fault) {
	delete(h.earlyBuilds, build.request.Version)
	if !build.hasFailed {
		h.scheduleEvent(delay, func() { h.finishVerify(build.request, fault) })
	}
}

func (h *harness) finishVerify(request VerifyRequest, fault Fault) {
	file := h.files[request.Version]
	if file.complete = fault == FaultNone; file.complete {
		h.completedAt[request.Version], file.patchSize = h.now, 0
		file.sha256 = request.Order.Chunk.Sha256
	}
	delete(h.operations, request.Version)
	delete(h.earlyBuilds, request.Version)
	h.core.VerifyFinished(request.Version, fault, "injected fault", h.now)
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
