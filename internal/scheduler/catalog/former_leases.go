package catalog

import pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"

// This file decides which snapshots a gateway may keep serving until the first one after an accepted loss.
// requiredNumber is the last number of a publication or a new revocation. Below command version 5 it is unknown,
// so the raise to that version counts as one.

func (c *Catalog) raiseRequiredNumber() {
	if c.commandVersion >= 5 {
		c.requiredNumber = c.lastNumber
	}
}

// HasRenewableSnapshots reports whether an unfinished recovery from a loss has published and revoked nothing since the
// lost history began. Every snapshot from the last LostHistory.LastKnownNumber on then has all of the catalog's changes.
func (c *Catalog) HasRenewableSnapshots() bool {
	return c.commandVersion >= 5 && c.IsRecoveringFromLoss() && c.requiredNumber <= c.lostHistories[len(c.lostHistories)-1].GetLastKnownNumber()
}

// NewEndFormerLeasesEffect makes HasRenewableSnapshots false, also after another seal. It needs command version 5.
func NewEndFormerLeasesEffect() *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_EndFormerLeases{EndFormerLeases: true}}
}
