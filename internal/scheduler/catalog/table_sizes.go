package catalog

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
)

// A truncated table hardly changes the size of its chunk, and only the objects have the rows of
// tables. So the leader compares those before the decision of a change without allow_shrink.

// AwaitsTableCheck reports whether the version's pb.AcceptSchema needs a comparison of ListConnectedVersions.
func (v Version) AwaitsTableCheck() bool {
	return v.phase == Pending && v.needsTableCheck && v.Format() == format.Zip
}

// ListConnectedVersions returns the additions and removals of a pending version's change that a chain of
// overlaps connects with it. The chunks of a repartition count together. The results must not be modified.
func (v Version) ListConnectedVersions() (adds, removes []Version) { return v.change.listConnected(v) }

func (c Change) listConnected(addition Version) (adds, removes []Version) {
	spanKeys := func(sorted []Version) keyRange { return keyRange{sorted[0].start, sorted[len(sorted)-1].end} }
	for adds = []Version{addition}; ; {
		previousCount := len(removes)
		if removes = selectOverlapping(c.removes, spanKeys(adds)); len(removes) == previousCount {
			return adds, removes
		}
		adds = selectOverlapping(c.adds, spanKeys(removes))
	}
}

// requireTableChecks marks one of each set of connected additions that replaces tables by other bytes.
func (c Change) requireTableChecks() {
	for index := 0; index < len(c.adds); index++ {
		first := c.adds[index]
		if !first.mayHaveSchema() && first.Format() != format.JSONLines {
			continue
		}
		isComparable := func(version Version) bool {
			return format.HasSchema(version.Format()) || version.Format() == format.JSONLines && first.Format() != formatUnknown
		}
		adds, removes := c.listConnected(first)
		first.needsTableCheck = slices.ContainsFunc(removes, isComparable) && !slices.EqualFunc(adds, removes, Version.hasContentsOf)
		index += len(adds) - 1 - slices.Index(adds, first)
	}
}
