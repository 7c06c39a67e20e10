package router

import (
	"errors"
	"fmt"
)

// The errors of a Router, for errors.Is. Each is returned with details.
var (
	// ErrNotReady means that the router has not yet confirmed a current snapshot.
	ErrNotReady = errors.New("the gateway is starting")
	// ErrStale means that the router's snapshot is not known to have been the newest within the setting grace_window.
	ErrStale = errors.New("the gateway is stale")
	// ErrSnapshotBehind means that the requested snapshot has not arrived in time.
	ErrSnapshotBehind = errors.New("the gateway is behind the requested snapshot")
	// ErrSnapshotLost means that an administrator has accepted the loss of the requested snapshot, so no later one need have its changes.
	ErrSnapshotLost = errors.New("a recovery has lost the requested snapshot")
	// ErrUnavailable means that every replica was tried and none served the read.
	ErrUnavailable = errors.New("no replica could serve the chunk")
	// ErrOverloaded means that every replica that answered was at its query capacity.
	ErrOverloaded = errors.New("the chunk's replicas are overloaded")
	// ErrNoRoot means that no read of the chunk can be verified until the leader has hashed its object.
	ErrNoRoot = errors.New("the chunk has no root yet")
	// ErrNotRows means that the chunk is not in the JSON Lines format.
	ErrNotRows = errors.New("the chunk has no rows")
	// ErrNoEngine means that no replica has a query engine.
	ErrNoEngine = errors.New("the chunk's replicas have no query engine")
	// ErrEngineFailed means that no engine completed the answer.
	ErrEngineFailed = errors.New("the query engine failed")
	// ErrNoAgreement means that no two operators' engines gave the same answer.
	ErrNoAgreement = errors.New("no two operators agree on the answer")
	// ErrRejected means that the request is invalid, or that the engines refused it as such.
	ErrRejected = errors.New("the request was rejected")
	// ErrQueryTimeout means that the query ran longer than the setting max_query_duration.
	ErrQueryTimeout = errors.New("the query exceeded max_query_duration")
)

var errNoSnapshot = fmt.Errorf("%w: no scheduler has confirmed a current snapshot since its start", ErrNotReady)

func newStaleError(stale *Snapshot) error {
	return fmt.Errorf("%w: no scheduler has confirmed its snapshot %d as the newest within the grace_window of %s", ErrStale, stale.Number(), stale.Settings().GraceWindow)
}
