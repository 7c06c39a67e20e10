package archivemodel

import "fmt"

const (
	omitRecordedHolders omission = omitExtensionReportTime + 1 + iota
	omitClearingQuorum
	omitRecordPosition
)

// maxLogLength allows two outages and a revocation between them.
const maxLogLength = 5

// logPrefix is the catalog after some entries of the log.
type logPrefix struct {
	hasLeaseRecord bool
	revoked        workerSet
}

type leaseRecordState struct {
	// prefixes is indexed by the number of entries, up to length.
	prefixes [maxLogLength + 1]logPrefix
	length   uint8
	// holders have an extended lease, and positions has the length of the log that each was sent with it.
	holders   workerSet
	positions [workerCount]uint8
	// recovered is the prefix that the archive had when isRecovering was set.
	recovered                 logPrefix
	isRecovering, isPublished bool
	// witnesses have confirmed the publication, or have stored the epoch of the recovery.
	witnesses workerSet
}

// leaseRecordModel checks the record that names the holders of extended leases. A leader or a recovery publishes,
// and the leader may then be rewound to any prefix of the log. extensionModel checks how a leader learns of a lease's end.
type leaseRecordModel struct {
	committee workerSet
	omission  omission
}

func (m leaseRecordModel) checkStates() result {
	return searchStates(leaseRecordState{}, m.visitSuccessors, func(s leaseRecordState) violation {
		for length, prefix := range s.prefixes[:s.length+1] {
			voters := s.holders &^ s.witnesses &^ prefix.revoked
			for index, position := range s.positions {
				if int(position) > length {
					voters &^= 1 << index
				}
			}
			if s.isPublished && prefix.hasLeaseRecord && voters.isMajorityOf(m.committee) {
				return rewoundLeaderAcknowledges
			}
		}
		return ""
	})
}

func (m leaseRecordModel) visitSuccessors(current leaseRecordState, visit func(string, leaseRecordState)) {
	step := func(action string, isEnabled bool, change func(*leaseRecordState)) {
		if next := current; isEnabled && !current.isPublished {
			change(&next)
			visit(action, next)
		}
	}
	// The former leader continues during a recovery.
	last := current.prefixes[current.length]
	appendEntry := func(action string, isEnabled bool, prefix logPrefix) {
		step(action, isEnabled && current.length < maxLogLength, func(s *leaseRecordState) {
			s.length++
			s.prefixes[s.length] = prefix
		})
	}
	nonHolders := m.committee &^ current.holders
	appendEntry("the leader records the holders", !last.hasLeaseRecord, logPrefix{true, last.revoked})
	appendEntry("the leader clears the record", last.hasLeaseRecord && (nonHolders.isHalfOf(m.committee) || m.omission == omitClearingQuorum), logPrefix{false, last.revoked})
	publish := func(s *leaseRecordState) { s.isPublished = true }
	step("the leader publishes", !current.isRecovering && (!last.hasLeaseRecord || (current.witnesses|nonHolders).isHalfOf(m.committee)), publish)
	for length, prefix := range current.prefixes[:current.length+1] {
		step(fmt.Sprint("a recovery finds ", length, " entries"), !current.isRecovering && current.witnesses == 0, func(s *leaseRecordState) { s.isRecovering, s.recovered = true, prefix })
	}
	hasHolders := !current.recovered.hasLeaseRecord || current.witnesses.isHalfOf(m.committee) || m.omission == omitRecordedHolders
	step("the recovery publishes", current.isRecovering && (current.witnesses|current.recovered.revoked).isMajorityOf(m.committee) && hasHolders, publish)
	for index := range workerCount {
		worker, name := workerSet(1<<index), fmt.Sprint("worker ", index)
		if m.committee&worker == 0 {
			continue
		}
		appendEntry(name+" is revoked", last.revoked&worker == 0, logPrefix{last.hasLeaseRecord, last.revoked | worker})
		step(name+" gets an extended lease", last.hasLeaseRecord && last.revoked&worker == 0, func(s *leaseRecordState) {
			if s.holders |= worker; m.omission != omitRecordPosition {
				s.positions[index] = s.length
			}
		})
		step(name+" ends its extended lease", true, func(s *leaseRecordState) { s.holders, s.positions[index] = s.holders&^worker, 0 })
		step(name+" becomes a witness", true, func(s *leaseRecordState) { s.witnesses |= worker })
	}
}
