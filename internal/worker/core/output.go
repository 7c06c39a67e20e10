package core

import (
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Output receives the actions of a Core. Its methods must not block or call the
// Core. At most one Fetch, Verify or Delete is unanswered for a version.
type Output interface {
	// SendHello and SendReport write to the open stream.
	SendHello(hello *pb.Hello)
	SendReport(report *pb.WorkerReport)
	// Reconnect closes the stream and opens one to another scheduler. The Core
	// ignores updates until the next StreamOpened.
	Reconnect(reason error)
	// SaveCluster stores the values for the next Config. They must be durable
	// before any later Fetch, Verify or Delete takes effect.
	SaveCluster(clusterID string, epoch uint64)
	// Fetch appends a range to the version's partial file, and is answered by
	// FetchFinished. While bytes arrive, the driver calls FetchProgressed at least
	// once per heartbeat interval, or the request times out.
	Fetch(request FetchRequest)
	// CancelFetch aborts the version's Fetch, which is still answered.
	CancelFetch(version uint64)
	// Verify checks a file against the order and makes it a durable complete copy.
	// It is answered by VerifyFinished.
	Verify(request VerifyRequest)
	// Delete stops new reads of the version and removes its file, if there is one.
	// DeleteFinished answers it once the reads in flight have ended and the removal
	// is durable; the driver retries until then.
	Delete(version uint64, cause DeleteCause)
}

// FetchRequest names a range of a version and its source.
type FetchRequest struct {
	Version uint64
	Order   *pb.DownloadOrder
	// The partial file has at least Offset bytes; any after them are discarded.
	Offset, Length int64
	// FromPeer selects the holder PeerIndex, modulo the number of other holders,
	// in place of the origin.
	FromPeer  bool
	PeerIndex int
}

// FetchResult is the outcome of a Fetch.
type FetchResult struct {
	// Received is the number of bytes appended, those of FetchProgressed included.
	Received int64
	// Rejected means that the source certainly sent no data, as after a refused
	// connection or an error status. Otherwise the whole range counts against the
	// budget, because unread bytes may have crossed the network.
	Rejected bool
	Fault    Fault
	Message  string
	// RetryAfter is the delay that a throttling origin has asked for.
	RetryAfter time.Duration
}

// VerifyRequest names a file to verify.
type VerifyRequest struct {
	Version uint64
	Order   *pb.DownloadOrder
	// Local selects the file of the adopt directory in place of the partial file.
	Local bool
}

// Fault classifies the failure of a Fetch or a Verify.
type Fault uint8

// Faults.
const (
	FaultNone Fault = iota
	// FaultTransient is a failure that a retry can resolve, or a cancellation.
	FaultTransient
	// FaultNoPeer means that no other worker holds the version.
	FaultNoPeer
	// FaultObject means that the object is missing or forbidden, has another size
	// or SHA-256 than the order, or has invalid rows.
	FaultObject
	// FaultDisk means that the local disk is full or failing.
	FaultDisk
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
