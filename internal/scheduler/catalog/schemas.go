package catalog

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// The catalog holds only hashes of schemas. Unless one of them matches, the leader compares the files'
// footers. This file has what Apply uses, and guards.go the leader's stricter rule.

// AwaitsSchemaCheck reports whether the version cannot become visible before a pb.AcceptSchema.
func (v Version) AwaitsSchemaCheck() bool { return v.AwaitsColumnCheck() || v.AwaitsTableCheck() }

// AwaitsColumnCheck reports whether that check includes a comparison with ListSchemaReferences.
func (v Version) AwaitsColumnCheck() bool {
	return v.phase == Pending && v.needsSchemaCheck && format.HasSchema(v.Format())
}

func (v Version) mayHaveSchema() bool {
	return format.HasSchema(v.Format()) || v.Format() == formatUnknown
}

// ListSchemaReferences returns the chunks of which an addition of [start, end) must match one: of the visible
// chunks and of the accepted pending ones, the first inside the range, and the nearest on each side.
func (d Dataset) ListSchemaReferences(start, end int64) (references []Version) {
	add := func(_ int64, version Version) bool {
		if !version.IsZero() && version.mayHaveSchema() && !slices.Contains(references, version) {
			references = append(references, version)
		}
		return false
	}
	previous, first := d.visible.FindNeighbors(start)
	_, next := d.visible.FindNeighbors(end)
	for _, version := range [...]Version{first, previous, next} {
		add(0, version)
	}
	d.pendingWithSchema.Ascend(start, add)
	d.pendingWithSchema.Descend(start, func(key int64, version Version) bool { return key == start || add(key, version) })
	d.pendingWithSchema.Ascend(end, add)
	return references
}

// IsKnownSchema reports whether the hashes show that an addition with schemaHash matches references.
func IsKnownSchema(schemaHash uint64, references []Version) bool {
	return len(references) == 0 || schemaHash != 0 && slices.ContainsFunc(references, func(reference Version) bool { return reference.SchemaHash() == schemaHash })
}

// acceptKnownSchema precedes the insertion of a submitted version.
func (v Version) acceptKnownSchema() {
	v.needsSchemaCheck = v.needsSchemaCheck && v.mayHaveSchema() && !IsKnownSchema(v.SchemaHash(), v.dataset.ListSchemaReferences(v.start, v.end))
}

// indexPendingSchema follows every change of a version.
func (v Version) indexPendingSchema() {
	index := &v.dataset.pendingWithSchema
	if v.phase == Pending && v.mayHaveSchema() && !v.needsSchemaCheck {
		index.Set(v.start, v)
	} else if indexed, _ := index.Get(v.start); indexed == v {
		index.Delete(v.start)
	}
}

// CanAcceptSchema is false if the version had no reference at its check, and now has one that may differ.
func (v Version) CanAcceptSchema(result *pb.AcceptSchema) bool {
	if !v.AwaitsColumnCheck() {
		return v.AwaitsTableCheck()
	}
	return result.GetHadReferences() || IsKnownSchema(result.GetSchemaHash(), v.dataset.ListSchemaReferences(v.start, v.end))
}

func (c *Catalog) applyAcceptSchema(effect *pb.AcceptSchema) error {
	version := c.Version(effect.GetVersion())
	if version.IsZero() || !version.CanAcceptSchema(effect) {
		return Errorf(Conflict, "version %d awaits no check of its schema, or another one", effect.GetVersion())
	}
	c.updateVersion(version, func() {
		if version.needsSchemaCheck {
			version.setSchemaHash(effect.GetSchemaHash())
		}
		version.needsSchemaCheck, version.needsTableCheck = false, false
	})
	return nil
}
