package consensus

import (
	"cmp"
	"sync"
)

// keyOwnAddress stores the last Config.AdvertiseAddress.
const keyOwnAddress = "chunksched/own-address"

// addressRecord is the durable part of an addressBook.
type addressRecord struct {
	// Configured is the address in Config.Peers. After a change, it is dialed first.
	Configured string `json:"configured"`
	// Baseline is what the process behind Configured advertises. The two differ
	// when a proxy or NAT is in between, so that difference does not mean a move.
	Baseline string `json:"baseline"`
	// Moved is the latest announced address, if it differs from Baseline.
	Moved string `json:"moved"`
}

// addressBook chooses the address of one peer. An announcement counts as new
// only if it differs from what the same name announced before, so traffic never
// bypasses a configured address that is merely partitioned.
type addressBook struct {
	save func(addressRecord) error

	mutex  sync.Mutex
	record addressRecord
	// active is record.Configured or record.Moved.
	active string
	// isBaselineInherited means that record.Baseline is from the record of another configured address, and
	// that the peer has had no contact since. In a copy of a data directory, it is an address of the source.
	isBaselineInherited bool
}

func newAddressBook(configured string, stored addressRecord, save func(addressRecord) error) *addressBook {
	hasConfiguredChanged := stored.Configured != configured
	if hasConfiguredChanged {
		// If configured follows a known move, or is the advertised address, the last announcement
		// is the baseline. Without one, a further move before the first contact would be ignored.
		baseline := stored.Moved
		if baseline == "" && stored.Baseline == configured {
			baseline = configured
		}
		stored = addressRecord{Configured: configured, Baseline: baseline}
	}
	return &addressBook{save: save, record: stored, active: cmp.Or(stored.Moved, configured), isBaselineInherited: hasConfiguredChanged}
}

// forgetInheritedMoves discards what the peers have announced, if the configured address of any member has changed. The
// data directory may then be a copy, and those announcements its source's. A peer that has moved announces that again.
func (n *Node) forgetInheritedMoves() error {
	var formerAddress string
	if err := n.store.loadJSON(keyOwnAddress, &formerAddress); err != nil {
		return err
	}
	hasChanged := formerAddress != "" && formerAddress != n.config.AdvertiseAddress
	for _, p := range n.peers {
		hasChanged = hasChanged || p.addresses.isBaselineInherited
	}
	for _, p := range n.peers {
		if hasChanged {
			if err := p.addresses.update(func(record *addressRecord) { record.Moved = "" }); err != nil {
				return err
			}
			p.addresses.isBaselineInherited = true
		}
	}
	if formerAddress == n.config.AdvertiseAddress {
		return nil
	}
	return n.store.saveJSON(keyOwnAddress, n.config.AdvertiseAddress)
}

func (b *addressBook) getActive() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.active
}

// getAdvertised returns the configured address until the peer has advertised one under that configuration.
func (b *addressBook) getAdvertised() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isBaselineInherited {
		return b.record.Configured
	}
	return cmp.Or(b.record.Moved, b.record.Baseline, b.record.Configured)
}

// recordAnnouncement handles the address in an inbound query.
func (b *addressBook) recordAnnouncement(advertised string) error {
	return b.update(func(record *addressRecord) {
		record.Baseline = cmp.Or(record.Baseline, advertised)
		if advertised == record.Baseline {
			record.Moved = ""
		} else {
			record.Moved = advertised
		}
	})
}

// recordSuccess handles an answer from the process at the dialed address.
func (b *addressBook) recordSuccess(dialed, advertised string) error {
	return b.update(func(record *addressRecord) {
		if dialed == record.Configured {
			record.Baseline, record.Moved = advertised, ""
		}
	})
}

// recordFailure switches to the other address, if there is one.
func (b *addressBook) recordFailure() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.active == b.record.Moved {
		b.active = b.record.Configured
	} else {
		b.active = cmp.Or(b.record.Moved, b.record.Configured)
	}
}

func (b *addressBook) update(change func(*addressRecord)) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	previous := b.record
	change(&b.record)
	b.isBaselineInherited = false
	if b.active != b.record.Moved {
		b.active = b.record.Configured
	}
	if b.record == previous {
		return nil
	}
	return b.save(b.record)
}
