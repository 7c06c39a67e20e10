// Package catalog holds the replicated state that no inventory can rebuild.
package catalog

import pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"

// Phase is the stage of a version's life. The values are stored.
type Phase uint8

const (
	// Pending versions belong to a change that is not yet visible.
	Pending Phase = iota
	// Visible versions are routed to by key.
	Visible
	// Replaced versions stay readable by ID until their retention ends.
	Replaced
	// Expired versions have a record only while some worker has a copy. They
	// include versions that were never visible.
	Expired
)

func (p Phase) String() string {
	return [...]string{"pending", "visible", "replaced", "expired"}[p]
}

// Short names of the object states; see pb.ObjectState.
const (
	ObjectVerified    = pb.ObjectState_OBJECT_STATE_UNSPECIFIED
	ObjectUnchecked   = pb.ObjectState_OBJECT_STATE_UNCHECKED
	ObjectPresent     = pb.ObjectState_OBJECT_STATE_PRESENT
	ObjectWrong       = pb.ObjectState_OBJECT_STATE_WRONG
	ObjectAdopted     = pb.ObjectState_OBJECT_STATE_ADOPTED
	ObjectUnvalidated = pb.ObjectState_OBJECT_STATE_UNVALIDATED
)
