package checker

import (
	"cmp"
	"slices"
)

// This file checks the chunks that are served from their parts.

// getPartsIn returns the parts from which a snapshot serves the version, in order, or nil.
func (v *versionState) getPartsIn(number uint64) (parts []*versionState) {
	for _, part := range v.parts {
		if part.isVisibleIn(number) {
			parts = append(parts, part)
		}
	}
	return parts
}

// addParts attaches the parts among added to their chunks, and returns the other versions.
func (c *Checker) addParts(added []*versionState, now Time) []*versionState {
	return slices.DeleteFunc(added, func(part *versionState) bool {
		if parent := c.versions[part.Parent]; parent != nil {
			parent.parts = append(parent.parts, part)
			slices.SortFunc(parent.parts, func(a, b *versionState) int { return cmp.Compare(a.Offset, b.Offset) })
		} else if part.Parent != 0 {
			c.report(ruleMissingPart, now, "version %d is a part of the unknown version %d", part.Version, part.Parent)
		}
		return part.Parent != 0
	})
}

// checkRetiredParts checks the floor of each chunk that outlives its parts, and returns the other versions of replaced.
func (c *Checker) checkRetiredParts(replaced []*versionState, firstNumber, number uint64, now Time) []*versionState {
	isChecked := map[*versionState]bool{}
	return slices.DeleteFunc(replaced, func(part *versionState) bool {
		if parent := c.versions[part.Parent]; parent != nil && parent.ReplacedAt == 0 && part.ReplacedAt >= firstNumber && !isChecked[parent] {
			isChecked[parent] = true
			c.checkFloors(parent, number, now)
		}
		return part.Parent != 0
	})
}

// checkFloors checks that every byte of a chunk has its floor.
func (c *Checker) checkFloors(version *versionState, number uint64, now Time) {
	parts := version.getPartsIn(number)
	if len(parts) == 0 {
		c.checkFloor(version, number, now)
		return
	}
	offset, isTiled := int64(0), true
	for _, part := range parts {
		c.checkFloor(part, number, now)
		offset, isTiled = offset+part.Size, isTiled && part.Offset == offset
	}
	if !isTiled || offset != version.Size {
		c.report(ruleMissingPart, now, "the %d parts of version %d in snapshot %d do not tile its %d bytes", len(parts), version.Version, number, version.Size)
	}
}

// expandParts replaces each chunk that a snapshot serves from parts by those that overlap [from, to).
func expandParts(chunks []*versionState, from, to int64, number uint64) (expanded []*versionState) {
	for _, chunk := range chunks {
		parts := chunk.getPartsIn(number)
		if len(parts) == 0 {
			expanded = append(expanded, chunk)
		}
		expanded = append(expanded, slices.DeleteFunc(parts, func(part *versionState) bool { return part.End <= from || part.Start >= to })...)
	}
	return expanded
}

// hadPart tells whether a worker had the bytes of a part under another version, as before a revert.
func (c *Checker) hadPart(worker *workerState, part *versionState) bool {
	original := c.objectsByVersion[part.Parent].getOriginal()
	for version := range worker.files {
		held := c.versions[version]
		hasSameRange := held != nil && held != part && held.Parent != 0 && held.Offset == part.Offset && held.Size == part.Size
		if hasSameRange && c.objectsByVersion[held.Parent].getOriginal() == original {
			return true
		}
	}
	return false
}
