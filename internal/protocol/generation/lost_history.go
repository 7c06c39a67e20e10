package generation

import "slices"

// This file compares the positions of nodes with a History. No rule here reads a clock or counts nodes:
// a position is authentic, so one suffices.

// Action is a leader's response to a node's position.
type Action int

const (
	// Continue means that the leader's history covers the position.
	Continue Action = iota
	// Recover means that the leader's log is rewound or superseded, and that the archive has what it lacks.
	Recover
	// AwaitAdministrator means that archived records are lost. The leader acknowledges, publishes
	// and renews nothing, until the archive is put back or a new lineage supersedes the position.
	AwaitAdministrator
)

// CoversPosition reports whether a scheduler whose snapshot number is number may serve a node
// that has stored position, and replace that position by its own.
func (h *History) CoversPosition(position Position, number uint64) bool {
	return h.isSuperseded(position) || h.containsRecord(position) && position.Number <= number
}

// CoversRecord reports whether the history has the record of position, or has accepted its loss.
func (h *History) CoversRecord(position Position) bool {
	return h.isSuperseded(position) || h.containsRecord(position)
}

// Resolve is the rule for lost history. A follower can apply a commit before its leader, so the
// caller must have committed a barrier since it got position, and have read archived after that.
func (h *History) Resolve(position Position, number uint64, archived *History) Action {
	switch {
	case h.CoversPosition(position, number):
		return Continue
	case archived.CoversRecord(position):
		return Recover
	}
	return AwaitAdministrator
}

// CoversVote reports whether a member of the committee may vote for this history. Its position
// can be that of an unarchived record, which a later seal has discarded without any loss.
func (h *History) CoversVote(position Position) bool {
	isOfEarlierSeal := slices.ContainsFunc(
		h.Seals[:len(h.Seals)-1],
		func(seal Seal) bool { return seal.ID == position.SealID },
	)
	return isOfEarlierSeal || h.isSuperseded(position) || h.containsRecord(position)
}

// RecoveryEvidence is what a recovery knows of the histories that may have followed its archive.
type RecoveryEvidence struct {
	// RosterSize counts the workers of the archived roster, and SealedCount those of them that have stored the seal's
	// position.
	RosterSize, SealedCount int
	// HasDiskPosition means that the history covers the position in a scheduler's data directory. That in
	// its credentials can only stop a recovery, because credentials are copied long before they are used.
	HasDiskPosition bool
	// IsWaived means that an administrator has declared that no other history runs.
	IsWaived bool
}

// PermitsPublication reports whether the recovery may acknowledge and publish. The majority intersects
// every half that could vote for a former leader. An empty roster does not show that no worker has joined since.
func (e RecoveryEvidence) PermitsPublication() bool {
	return e.IsWaived || 2*e.SealedCount > e.RosterSize || e.RosterSize == 0 && e.HasDiskPosition
}
