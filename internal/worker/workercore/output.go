package workercore

import (
	"slices"
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Output receives the actions of a Core. Its methods must not block or call the
// Core. For one version, Fetches, one Verify or one Delete are unanswered. The only mix
// is a Verify with MissingBytes and the Fetches of its patch.
type Output interface {
	// SendHello and SendReport write to the open stream.
	SendHello(hello *pb.Hello)
	SendReport(report *pb.WorkerReport)
	// Reconnect closes the stream and opens one to another scheduler. The Core
	// ignores updates until the next StreamOpened.
	Reconnect(reason error)
	// SaveCluster stores the values for the next Config. They must be durable
	// before any later Fetch, Verify or Delete takes effect.
	// number is the first that the worker has applied in its highest epoch.
	SaveCluster(clusterID string, number uint64)
	// Fetch stores a range in the version's partial file or, for a patch, in a scratch file
	// that a successful Verify, or Delete, removes. It is answered by RangeFinished. While bytes arrive, the
	// driver calls RangeProgressed at least once per heartbeat interval.
	Fetch(request FetchRequest)
	// CancelFetch aborts every Fetch of the version. Each is still answered.
	CancelFetch(version uint64)
	// Verify makes a durable complete copy that matches the order. It is answered by
	// VerifyFinished.
	Verify(request VerifyRequest)
	// SupplyPatch lowers the MissingBytes of a running Verify.
	SupplyPatch(version uint64, missingBytes int64)
	// CancelBuild makes a Verify fail that still has MissingBytes.
	CancelBuild(version uint64)
	// Delete stops new reads of the version and removes its file, if there is one.
	// DeleteFinished answers it once the reads in flight have ended and the removal
	// is durable; the driver retries until then.
	Delete(version uint64, cause DeleteCause)
}

// FetchRequest names a range of a version and its source.
type FetchRequest struct {
	Version uint64
	Order   *pb.DownloadOrder
	// Offset identifies the range among those of the version, which end in any order. In the
	// origin's object, Order.PartOffset adds to it.
	Offset, Length int64
	// Source is ORIGIN or PEER for a range of the object, and PATCH for one of its patch.
	Source pb.TransferSource
	// Copy is what a peer reads the range from: a part in a join, and otherwise the version itself.
	Copy PeerCopy
	// Peer is the order's source. If it is nil, the driver calls SelectPeer.
	Peer *pb.RoutingWorker
	// session spreads the workers that read one copy over its holders.
	session          uint64
	peerFailureCount int
	site             string
	// Proven asks the peer for a proof under Copy.Root. The budget covers it.
	Proven bool
}

// PeerCopy is a version that has the bytes of a download from Offset on.
type PeerCopy struct {
	Version      uint64
	Offset, Size int64
	Root         string
}

// SelectPeer returns one of the other holders of r.Copy, or nil if there is none. Successive
// failures select each in turn, those at the worker's site first and quarantined ones last.
func (r FetchRequest) SelectPeer(holders []*pb.RoutingWorker) *pb.RoutingWorker {
	if len(holders) == 0 {
		return nil
	}
	getRank := func(holder *pb.RoutingWorker) int {
		switch {
		case holder.Quarantined:
			return 2
		case holder.Site != r.site:
			return 1
		}
		return 0
	}
	// The product's high bits keep two workers from selecting the same holder of every part.
	firstIndex := int((r.session^r.Copy.Version)*0x9e3779b97f4a7c15>>40) % len(holders)
	ranked := slices.Concat(holders[firstIndex:], holders[:firstIndex])
	slices.SortStableFunc(ranked, func(a, b *pb.RoutingWorker) int { return getRank(a) - getRank(b) })
	return ranked[r.peerFailureCount%len(ranked)]
}

// FetchResult is the outcome of a Fetch.
type FetchResult struct {
	// Received is the number of leading bytes stored, those of RangeProgressed included.
	Received int64
	// Rejected means that the source certainly sent no data, as after a refused
	// connection or an error status. Otherwise the whole range counts against the
	// budget, because unread bytes may have crossed the network.
	Rejected bool
	// ErrorResponseBytes sums the responses with an error status. They count against the budget too.
	ErrorResponseBytes int64
	Fault              Fault
	Message            string
	// IsThrottled means that the source has refused the request because of its request rate.
	IsThrottled bool
	// RetryAfter is the delay that a throttling origin has asked for.
	RetryAfter time.Duration
	// ResponseDelay is the time from sending the request on an open connection to the
	// response's header. Zero means unknown.
	ResponseDelay time.Duration
	// PeerID is the worker that caused a FaultInvalidProof.
	PeerID uint32
}

// VerifyRequest names a file to verify.
type VerifyRequest struct {
	Version uint64
	Order   *pb.DownloadOrder
	Method  Method
	// Bases holds the copy to link, or the copies that the patch refers to.
	Bases []uint64
	// MissingBytes at the end of the patch must not be read yet.
	MissingBytes int64
}

// Method is where a Verify gets the bytes of a copy.
type Method uint8

// Methods.
const (
	// VerifyDownload checks the partial file.
	VerifyDownload Method = iota
	// VerifyAdopted checks a file of the adopt directory.
	VerifyAdopted
	// VerifyLink shares the file of a copy with the same bytes.
	VerifyLink
	// VerifyPatch builds the file from the fetched patch and its bases.
	VerifyPatch
	methodCount
)

// Fault classifies the failure of a Fetch or a Verify.
type Fault uint8

// Faults.
const (
	FaultNone Fault = iota
	// FaultTransient is a failure that a retry can resolve, or a cancellation.
	FaultTransient
	// FaultNoPeer means that no other worker holds the version.
	FaultNoPeer
	// FaultObject means that the object is missing, has another size or hash than the
	// order, or is invalid in its format.
	FaultObject
	// FaultDisk means that the local disk is full or failing.
	FaultDisk
	// FaultAccess means that the origin refuses this worker.
	FaultAccess
	// FaultInvalidProof means that a peer has sent bytes that are not the object's.
	FaultInvalidProof
)

// DeleteCause is why a file is deleted.
type DeleteCause uint8

// Delete causes.
const (
	// DeleteDropped removes a complete copy whose entry is DROPPING.
	DeleteDropped DeleteCause = iota
	// DeletePartial removes an unverified file.
	DeletePartial
	// DeleteCorrupt removes a file that does not have its version's bytes.
	DeleteCorrupt
)
