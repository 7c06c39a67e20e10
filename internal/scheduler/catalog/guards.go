package catalog

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
)

// This file selects what the leader compares an added Parquet or ZIP chunk with. Apply uses none of it.

// SchemaReferences are the chunks whose schemas an addition is compared with.
type SchemaReferences struct {
	// Removed has one overlapped chunk for each schema. The addition must have all their tables, columns and types.
	// It must have exactly those of one of Removed and Neighbors.
	Removed, Neighbors []Version
}

// SelectSchemaReferences returns no chunk only if ListSchemaReferences does. followsAddition
// means that a chunk of the same request, which the catalog does not have, ends at start.
func (d Dataset) SelectSchemaReferences(start, end int64, followsAddition bool) (references SchemaReferences) {
	seenHashes := map[uint64]bool{}
	for version := range d.IterateVisibleVersions(start, end) {
		if version.mayHaveSchema() && !seenHashes[version.SchemaHash()] {
			references.Removed, seenHashes[version.SchemaHash()] = append(references.Removed, version), version.SchemaHash() != 0
		}
	}
	addNeighbor := func(version Version) {
		if !version.IsZero() && version.mayHaveSchema() {
			references.Neighbors = append(references.Neighbors, version)
		}
	}
	previous, _ := d.visible.FindNeighbors(start)
	_, next := d.visible.FindNeighbors(end)
	addNeighbor(previous)
	addNeighbor(next)
	// A pending chunk may be cancelled, so it counts only as the predecessor, or if it adjoins.
	d.pendingWithSchema.Descend(start, func(key int64, pending Version) bool {
		if key < start && (previous.IsZero() || pending.end >= previous.end) {
			addNeighbor(pending)
		}
		return key == start
	})
	adjoining, _ := d.pendingWithSchema.Get(end)
	addNeighbor(adjoining)
	// Beside a replaced or adjoining chunk, a distant one counts only as the predecessor in a gap that is being filled.
	if len(references.Removed) > 0 || slices.ContainsFunc(references.Neighbors, func(neighbor Version) bool { return neighbor.end >= start && neighbor.start <= end }) {
		references.Neighbors = slices.DeleteFunc(references.Neighbors, func(neighbor Version) bool {
			return neighbor.start > end || neighbor.end < start && !followsAddition && d.findPendingRange(keySet{{start - 1, start}}, 0).change.IsZero()
		})
	}
	if len(references.Removed)+len(references.Neighbors) == 0 {
		references.Neighbors = d.ListSchemaReferences(start, end)
	}
	// A writer can give a batch without rows any columns, or none, so the chunks beside it count too.
	for _, version := range slices.Concat(references.Removed, references.Neighbors) {
		if version.isEmpty() {
			addNeighbor(skipEmptyVersions(version, func(current Version) Version {
				before, _ := d.visible.FindNeighbors(current.start)
				return before
			}))
			addNeighbor(skipEmptyVersions(version, func(current Version) Version {
				_, after := d.visible.FindNeighbors(current.end)
				return after
			}))
		}
	}
	return references
}

// isEmpty is false if the version's row counts are unknown.
func (v Version) isEmpty() bool { return v.HasTables() && !format.HasRows(v.Tables()) }

// skipEmptyVersions returns the first version that getNext reaches and that is not empty, or the zero value.
func skipEmptyVersions(version Version, getNext func(Version) Version) Version {
	const maxSkippedCount = 1024
	for range maxSkippedCount {
		if version = getNext(version); version.IsZero() || !version.isEmpty() {
			return version
		}
	}
	return Version{}
}

// AreMatchedBy reports whether the stored hashes show that an addition with schemaHash passes.
func (r SchemaReferences) AreMatchedBy(schemaHash uint64) bool {
	differs := func(version Version) bool { return schemaHash == 0 || version.SchemaHash() != schemaHash }
	if len(r.Removed) > 0 {
		return !slices.ContainsFunc(r.Removed, differs)
	}
	return IsKnownSchema(schemaHash, r.Neighbors)
}

// HasVisibleHash reports whether a reference that is not pending has schemaHash.
func (r SchemaReferences) HasVisibleHash(schemaHash uint64) bool {
	return slices.ContainsFunc(slices.Concat(r.Removed, r.Neighbors), func(version Version) bool { return version.phase != Pending && version.SchemaHash() == schemaHash })
}

// requireSchemaChecks follows the resolution of formats. Apply accepts a schema_hash that matches
// any of ListSchemaReferences, so an addition keeps it only if it passes with SelectSchemaReferences.
func (c Change) requireSchemaChecks(allowsChange bool) {
	for _, version := range c.adds {
		if twin := c.dataset.findTwin(version); !twin.IsZero() {
			version.setSchemaHash(twin.SchemaHash())
			continue
		}
		version.needsSchemaCheck = !allowsChange && c.reverts == 0
		if version.SchemaHash() == 0 || c.reverts != 0 {
			continue
		}
		references := c.dataset.SelectSchemaReferences(version.start, version.end, false)
		// The catalog does not store allowsChange, and the leader compares a version with each visible reference that has its hash.
		if allowsChange && references.HasVisibleHash(version.SchemaHash()) || !allowsChange && !references.AreMatchedBy(version.SchemaHash()) {
			version.setSchemaHash(0)
		}
	}
}

// checkTablesRemain refuses an addition without a schema for the keys of a Parquet or ZIP chunk. The leader compares the schemas of the others.
func (c Change) checkTablesRemain() error {
	for _, added := range c.adds {
		if !added.mayHaveSchema() && slices.ContainsFunc(selectOverlapping(c.removes, added.getKeys()), func(removed Version) bool { return format.HasSchema(removed.Format()) }) {
			return Errorf(Conflict, "chunk %s has the format %s, and so lacks the tables or column types of the Parquet or ZIP chunk that it replaces%s; if this is intended, set allow_schema_change (--allow-schema-change)",
				added.getKeys(), format.GetName(added.Format()), noEffectText)
		}
	}
	return nil
}

// WasVisible reports whether a pending version restores or moves a chunk, with its range, bytes and format.
func (v Version) WasVisible() bool {
	return v.HasPublishedBytes() || !v.dataset.findTwin(v).IsZero()
}

// NeedsRowCheck extends AwaitsTableCheck to Parquet and JSON Lines, for which only the leader delays the decision.
func (v Version) NeedsRowCheck() bool {
	return v.phase == Pending && v.needsTableCheck && (format.HasSchema(v.Format()) || v.Format() == format.JSONLines)
}

// WasObjectOverwritten reports whether a visible chunk in the range of v has other bytes at its URL. v need not be in the catalog.
func (d Dataset) WasObjectOverwritten(v Version) bool {
	for visible := range d.IterateVisibleVersions(v.start, v.end) {
		if visible.sha256 != v.sha256 && visible.URL() == v.URL() {
			return true
		}
	}
	return false
}

// ReplacesOtherBytesAtItsURL is WasObjectOverwritten for a pending version.
func (v Version) ReplacesOtherBytesAtItsURL() bool { return v.dataset.WasObjectOverwritten(v) }
