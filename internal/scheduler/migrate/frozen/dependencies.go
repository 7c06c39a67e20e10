package frozen

import (
	"slices"

	"github.com/tidwall/btree"
)

// This file orders overlapping changes from command version 3 on. For each of its
// requested keys, a pending change depends on the last earlier one that alters the key.

// writerIndex maps each key to the last pending change that alters it.
type writerIndex struct {
	// segments are disjoint, and indexed by their end.
	segments btree.Map[int64, writerSegment]
}

type writerSegment struct {
	keys   keyRange
	change *Change
}

func (w *writerIndex) listSegments(keys keyRange) []writerSegment {
	var segments []writerSegment
	w.segments.Ascend(keys.start+1, func(_ int64, segment writerSegment) bool {
		if segment.keys.start >= keys.end {
			return false
		}
		segments = append(segments, segment)
		return true
	})
	return segments
}

// countSegments stops at limit. Adjacent segments of one change count as one, because loading a checkpoint joins them.
func (w *writerIndex) countSegments(keys keyRange, limit int) (count int) {
	var previous writerSegment
	w.segments.Ascend(keys.start+1, func(_ int64, segment writerSegment) bool {
		if segment.keys.start >= keys.end {
			return false
		}
		if segment.change != previous.change || segment.keys.start != previous.keys.end {
			count++
		}
		previous = segment
		return count < limit
	})
	return count
}

// findWriters returns the changes that have any of the keys, in submission order.
func (w *writerIndex) findWriters(ranges keySet) []*Change {
	var changes []*Change
	for _, keys := range ranges {
		for _, segment := range w.listSegments(keys) {
			changes = append(changes, segment.change)
		}
	}
	return sortChanges(changes)
}

func (w *writerIndex) setSegment(start, end int64, change *Change) {
	if start < end {
		w.segments.Set(end, writerSegment{keyRange{start, end}, change})
	}
}

// addWriter gives change those of keys that no later change has.
func (w *writerIndex) addWriter(keys keyRange, change *Change) {
	start := keys.start
	for _, segment := range w.listSegments(keys) {
		if segment.change.ID > change.ID {
			w.setSegment(start, segment.keys.start, change)
			start = segment.keys.end
			continue
		}
		w.cutSegment(segment, keys)
	}
	w.setSegment(start, keys.end, change)
}

func (w *writerIndex) removeWriter(ranges keySet, change *Change) {
	for _, keys := range ranges {
		for _, segment := range w.listSegments(keys) {
			if segment.change == change {
				w.cutSegment(segment, keys)
			}
		}
	}
}

// cutSegment keeps the parts of segment outside keys.
func (w *writerIndex) cutSegment(segment writerSegment, keys keyRange) {
	w.segments.Delete(segment.keys.end)
	w.setSegment(segment.keys.start, keys.start, segment.change)
	w.setSegment(keys.end, segment.keys.end, segment.change)
}

func (c *Change) indexAlteredKeys() {
	for _, keys := range c.alteredKeys {
		c.Dataset.writers.addWriter(keys, c)
	}
}

// addDependent drops the ended dependents whenever the slice has to grow.
func (c *Change) addDependent(dependent *Change) {
	if len(c.Dependents) == cap(c.Dependents) {
		pending := slices.DeleteFunc(slices.Clone(c.Dependents), func(other *Change) bool { return !other.IsPending() })
		c.Dependents = slices.Grow(pending, len(pending))
	}
	c.Dependents = append(c.Dependents, dependent)
}

// addDependencies leaves the former slice unchanged, because a checkpoint may share it.
func (c *Change) addDependencies(dependencies []*Change) {
	var added []*Change
	for _, dependency := range dependencies {
		if _, found := slices.BinarySearchFunc(c.dependencies, dependency, compareChanges); !found {
			added = append(added, dependency)
			dependency.addDependent(c)
		}
	}
	if len(added) > 0 {
		c.dependencies = sortChanges(slices.DeleteFunc(append(added, c.dependencies...), func(other *Change) bool { return !other.IsPending() }))
	}
}

// migrateChanges derives what command version 3 keeps of datasets and pending changes.
// Of a request, only the keys that it alters are still known.
func (s *State) migrateChanges() {
	s.lastUndatedChange = s.lastChange
	for dataset := range iterateValues(s.datasets.Scan) {
		dataset.keyGeneration = dataset.deletedBy
		dataset.hasExplicitFormat = dataset.Format != formatUnknown && dataset.VisibleBytes == 0
		dataset.vacating.Clear()
	}
	for change := range s.PendingChanges() {
		change.revertTargets, change.isIrreversible = nil, false
		// Repeated and outdated dependents differ between replicas, because a checkpoint does not have them.
		change.Dependents = nil
		for _, dependency := range change.dependencies {
			dependency.addDependent(change)
		}
		change.alteredKeys = newKeySet(nil, change.Adds, change.Removes)
		change.requestedKeys, change.isConditional = change.alteredKeys, len(change.alteredKeys) == 0 || change.reverts != 0
		change.addDependencies(change.Dataset.writers.findWriters(change.requestedKeys))
		change.indexAlteredKeys()
	}
}
