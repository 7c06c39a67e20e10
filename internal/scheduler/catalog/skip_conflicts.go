package catalog

import (
	"cmp"
	"errors"
	"slices"
	"strings"
)

// This file treats the chunks of a request with skip_conflicts as independent requests.

// omissions describes what a request leaves out.
type omissions struct {
	skippedCount, sharedCount int
	firstConflict             error
	sharedChanges             []uint64
}

// iterateGroups yields the smallest parts of the contents that can be applied alone: each
// replaced range with its additions or, without such ranges, each addition.
func (c contents) iterateGroups(yield func(contents) bool) {
	for index, keys := range c.replace {
		if !yield(contents{selectOverlapping(c.adds, keys), c.replace[index : index+1]}) {
			return
		}
	}
	for index := 0; index < len(c.adds) && len(c.replace) == 0; index++ {
		if !yield(contents{adds: c.adds[index : index+1]}) {
			return
		}
	}
}

func (c *contents) appendGroup(group contents) {
	c.adds, c.replace = append(c.adds, group.adds...), append(c.replace, group.replace...)
}

// omitConflicts returns the groups that have no conflict, or all those of an identical pending change.
func (r *resolver) omitConflicts(whole contents, omitted *omissions) contents {
	if r.isFreeOfConflicts(whole) {
		return whole
	}
	var remaining, withShared contents
	for group := range whole.iterateGroups {
		compared, err := r.compareWithVisible(group)
		if pending := r.dataset.findPendingRange(group.listKeys(), r.supersededID); !pending.change.IsZero() {
			if err == nil && r.isPartOf(compared, pending.change) {
				withShared.appendGroup(group)
				omitted.sharedCount, omitted.sharedChanges = omitted.sharedCount+max(len(group.adds), 1), append(omitted.sharedChanges, pending.change.id)
				continue
			}
			err = r.newPendingConflict(pending)
		} else if err == nil {
			err = r.checkStamps(compared)
		}
		// A mistake other than a conflict stays, and refuses the request.
		if refusal, isRefusal := errors.AsType[*Error](err); isRefusal && (refusal.Code == KeyConflict || r.request.GetRevertChange() != 0) {
			omitted.skippedCount, omitted.firstConflict = omitted.skippedCount+max(len(group.adds), 1), cmp.Or(omitted.firstConflict, err)
			continue
		}
		remaining.appendGroup(group)
		withShared.appendGroup(group)
	}
	slices.Sort(omitted.sharedChanges)
	if omitted.sharedChanges = slices.Compact(omitted.sharedChanges); len(omitted.sharedChanges) == 1 {
		// The status of that change would answer the request, so it must report the same omissions.
		pending := r.catalog.PendingChange(omitted.sharedChanges[0])
		hasSameOmissions := int(pending.skippedCount) == omitted.skippedCount && pending.sharedCount == 0
		if compared, err := r.compareWithVisible(withShared); err == nil && hasSameOmissions && r.isIdenticalTo(compared, pending) {
			return withShared
		}
	}
	return remaining
}

// isFreeOfConflicts implies the same of each group, and is several times as fast as their checks.
func (r *resolver) isFreeOfConflicts(whole contents) bool {
	compared, err := r.compareWithVisible(whole)
	return err == nil && r.dataset.findPendingRange(compared.change.requestedKeys, r.supersededID).change.IsZero() && r.checkStamps(compared) == nil
}

// isPartOf reports whether a pending change has the same effect on the keys of a group.
func (r *resolver) isPartOf(d difference, pending Change) bool {
	keys := d.change.requestedKeys[0]
	adds := selectOverlapping(pending.adds, keys)
	return slices.Equal(d.change.removes, selectOverlapping(pending.removes, keys)) &&
		slices.EqualFunc(d.change.adds, adds, Version.repeatsAddition) && !slices.ContainsFunc(adds, r.waivesCheckOf)
}

// describeIn copies the omissions to change. It refuses a revert of which nothing remains.
func (o *omissions) describeIn(change Change) error {
	change.skippedCount, change.sharedCount, change.sharedChanges = uint32(o.skippedCount), uint32(o.sharedCount), slices.Clone(o.sharedChanges)
	if o.firstConflict == nil {
		return nil
	}
	if change.reverts != 0 && len(change.requestedKeys) == 0 {
		return o.firstConflict
	}
	change.skipReason = strings.Replace(o.firstConflict.Error(), noEffectText, "", 1)
	return nil
}
