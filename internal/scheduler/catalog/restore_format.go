package catalog

import (
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file lets a format that nobody has stated follow the publication of a restore or revert.

// mayRestoreFormat precedes the publication of c, and reports whether selectRestoredFormat has to follow it.
func (c Change) mayRestoreFormat() bool {
	dataset := c.dataset
	hasFormat := func(version Version) bool { return version.Format() == dataset.format }
	return c.reverts != 0 && !dataset.hasExplicitFormat && (dataset.visibleBytes == 0 || slices.ContainsFunc(c.removes, hasFormat))
}

// selectRestoredFormat returns the dataset's format if a visible chunk has it, and otherwise the most
// frequent one. Opaque, which has no checks, loses a tie. The result is formatUnknown without a chunk.
func (d Dataset) selectRestoredFormat() (selected pb.ChunkFormat) {
	counts := map[pb.ChunkFormat]int{}
	for version := range d.visible.Values() {
		format := version.Format()
		if version.size == 0 || format == formatUnknown {
			continue
		} else if format == d.format {
			return format
		}
		counts[format]++
		if counts[format] > counts[selected] || counts[format] == counts[selected] && selected == formatOpaque {
			selected = format
		}
	}
	return selected
}
