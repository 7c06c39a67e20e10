package migrate

import (
	"cmp"
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file turns each chain of dependent changes into one atomic change, because a key now has at most one.

// heldChangeMessage is the error of a change that a restore held back. Publishing it could undo an acknowledged cancellation.
const heldChangeMessage = "a restore may have discarded its cancellation, and it was still held at the upgrade: submit it again if it is intended"

type pendingChanges struct {
	// records are in ID order, as are held and each of chains.
	records, held []*frozenpb.PendingChangeRecord
	chains        [][]*frozenpb.PendingChangeRecord
	// chainRoots leads from each change that is not held, by way of higher IDs, to the last one of its chain.
	chainRoots map[uint64]uint64
	// isWithdrawn holds the additions of held changes, and those that a later change of their chain removes.
	isWithdrawn map[uint64]bool
	// versionKeys has an entry for each version that a chain adds or removes. addVersions fills it in.
	versionKeys map[uint64]*pb.KeyRange
	// changeIDs has the ID of the change that each of chains becomes, and lastChange is the highest ID issued.
	changeIDs, startedIDs []uint64
	lastChange            uint64
}

// findChainRoot returns zero unless the change remains pending.
func (p *pendingChanges) findChainRoot(id uint64) uint64 {
	for id != p.chainRoots[id] {
		parent := p.chainRoots[id]
		if parent != 0 {
			p.chainRoots[id] = p.chainRoots[parent]
		}
		id = parent
	}
	return id
}

func (p *pendingChanges) mergeChains(lastChange uint64) {
	p.lastChange = lastChange
	p.chainRoots, p.isWithdrawn, p.versionKeys = map[uint64]uint64{}, map[uint64]bool{}, map[uint64]*pb.KeyRange{}
	for _, change := range p.records {
		// The dependents of a held change are held too.
		if change.GetHeld() {
			p.held = append(p.held, change)
			for _, id := range change.GetAdds() {
				p.isWithdrawn[id] = true
			}
			continue
		}
		p.chainRoots[change.GetId()] = change.GetId()
		for _, dependency := range change.GetDependencies() {
			if root := p.findChainRoot(dependency); root != 0 {
				p.chainRoots[root] = change.GetId()
			}
		}
		for _, id := range slices.Concat(change.GetRemoves(), change.GetAdds()) {
			p.isWithdrawn[id], p.versionKeys[id] = p.versionKeys[id] != nil, &pb.KeyRange{}
		}
	}
	members := map[uint64][]*frozenpb.PendingChangeRecord{}
	for _, change := range p.records {
		root := p.findChainRoot(change.GetId())
		if members[root] = append(members[root], change); root == change.GetId() {
			id := root
			if len(members[root]) > 1 {
				// Under the ID of a member, its author's revert would undo the other members too.
				p.lastChange++
				id = p.lastChange
			}
			p.chains, p.changeIDs = append(p.chains, members[root]), append(p.changeIDs, id)
		}
	}
}

func (c *converter) addPendingChanges() {
	for index, chain := range c.pending.chains {
		merged := c.pending.mergeChain(c.pending.changeIDs[index], chain)
		merged.Dataset = c.getCurrentDataset(chain[0].GetDataset()).GetId()
		if slices.ContainsFunc(chain, (*frozenpb.PendingChangeRecord).GetStarted) {
			c.pending.startedIDs = append(c.pending.startedIDs, merged.GetId())
		}
		c.addCatalogRecord(&pb.CatalogCheckpointRecord{Record: &pb.CatalogCheckpointRecord_PendingChange{PendingChange: merged}})
	}
}

// mergeChain returns the combined effect of chain.
func (p *pendingChanges) mergeChain(id uint64, chain []*frozenpb.PendingChangeRecord) *pb.CatalogChange {
	last := chain[len(chain)-1]
	merged := &pb.CatalogChange{
		Id: id, Priority: pb.ChangePriority_CHANGE_PRIORITY_BULK, NeedsRows: true,
		Author: last.GetAuthor(), SubmittedAtUnixMilliseconds: last.GetSubmittedAtUnixMilliseconds(),
	}
	if len(chain) == 1 {
		merged.Reverts = last.GetReverts()
	}
	for _, change := range chain {
		if change.GetId() != id {
			merged.MergedIds = append(merged.MergedIds, change.GetId())
		}
		merged.Adds, merged.Removes = append(merged.Adds, change.GetAdds()...), append(merged.Removes, change.GetRemoves()...)
		merged.Priority, merged.NewObjects = min(merged.Priority, pb.ChangePriority(change.GetPriority())), merged.NewObjects || change.GetNewObjects()
		merged.SkippedCount, merged.SkipReason = merged.SkippedCount+change.GetSkippedCount(), cmp.Or(merged.SkipReason, change.GetSkipReason())
		if !change.GetNeedsRows() && len(p.listRemainingVersions(change.GetAdds())) > 0 {
			merged.NeedsRows = false
		}
	}
	for _, id := range slices.Concat(merged.Adds, merged.Removes) {
		merged.RequestedRanges = append(merged.RequestedRanges, p.versionKeys[id])
	}
	merged.RequestedRanges = joinRanges(merged.RequestedRanges)
	merged.Adds, merged.Removes = p.listRemainingVersions(merged.Adds), p.listRemainingVersions(merged.Removes)
	return merged
}

// listRemainingVersions returns, in key order, those of ids that are not withdrawn.
func (p *pendingChanges) listRemainingVersions(ids []uint64) []uint64 {
	remaining := slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return p.isWithdrawn[id] })
	slices.SortFunc(remaining, func(a, b uint64) int { return cmp.Compare(p.versionKeys[a].GetStart(), p.versionKeys[b].GetStart()) })
	return remaining
}

// joinRanges reorders ranges, and returns their union as new messages that neither overlap nor touch.
func joinRanges(ranges []*pb.KeyRange) (joined []*pb.KeyRange) {
	slices.SortFunc(ranges, func(a, b *pb.KeyRange) int { return cmp.Compare(a.GetStart(), b.GetStart()) })
	for _, keys := range ranges {
		if last := len(joined) - 1; last >= 0 && keys.GetStart() <= joined[last].GetEnd() {
			joined[last].End = max(joined[last].GetEnd(), keys.GetEnd())
		} else {
			joined = append(joined, &pb.KeyRange{Start: keys.GetStart(), End: keys.GetEnd()})
		}
	}
	return joined
}
