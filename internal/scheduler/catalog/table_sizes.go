package catalog

import (
	"iter"
	"slices"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/replacement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A truncated table hardly changes the size of its chunk, so a change without allow_shrink must keep the rows of each
// table. The resolver compares the counts if all are stated or stored. Otherwise the leader obtains the others before
// the decision.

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

// resolveTables sets the stated tables of the additions.
func (r *resolver) resolveTables(change Change) error {
	for version, chunk := range r.iterateStatedTables(change) {
		if !r.dataset.findTwin(version).IsZero() {
			// It inherits the tables, because the leader checks no footers of such a version.
			continue
		}
		if err := version.parseTables(chunk.GetTables()); err != nil {
			return err
		}
	}
	return nil
}

// iterateStatedTables yields each addition of change for which the request states tables.
func (r *resolver) iterateStatedTables(change Change) iter.Seq2[Version, *pb.ChunkSpec] {
	return func(yield func(Version, *pb.ChunkSpec) bool) {
		for _, chunk := range r.request.GetAdd() {
			if len(chunk.GetTables()) == 0 {
				continue
			}
			if adds := selectOverlapping(
				change.adds,
				keyRange{chunk.GetStart(), chunk.GetEnd()},
			); len(adds) > 0 &&
				!yield(adds[0], chunk) {
				return
			}
		}
	}
}

// statesOtherTables reports whether the request corrects the tables that a pending change has stated.
func (r *resolver) statesOtherTables(pending Change) bool {
	for version, chunk := range r.iterateStatedTables(pending) {
		if format.CompareStatedTables(version.Tables(), chunk.GetTables()) != nil {
			return true
		}
	}
	return false
}

// ToSpecWithTables is ToSpec with the tables, if they are known.
func (v Version) ToSpecWithTables() *pb.ChunkSpec {
	spec := v.ToSpec()
	spec.Tables = v.Tables()
	return spec
}

// compareKnownTables checks each set of connected additions that replaces tables by other bytes. If a count is unknown,
// it marks one of them.
func (c Change) compareKnownTables() error {
	lacksTables := func(version Version) bool { return !version.HasTables() && version.Format() != formatOpaque }
	for index := 0; index < len(c.adds); index++ {
		first := c.adds[index]
		if !first.mayHaveSchema() && first.Format() != format.JSONLines {
			continue
		}
		isComparable := func(version Version) bool {
			return format.HasSchema(version.Format()) ||
				version.Format() == format.JSONLines && first.Format() != formatUnknown
		}
		adds, removes := c.listConnected(first)
		index += len(adds) - 1 - slices.Index(adds, first)
		if !slices.ContainsFunc(removes, isComparable) || slices.EqualFunc(adds, removes, Version.hasContentsOf) {
			continue
		}
		if first.needsTableCheck = slices.ContainsFunc(adds, lacksTables) ||
			slices.ContainsFunc(removes, lacksTables); first.needsTableCheck {
			continue
		}
		if err := replacement.CompareTables(describeSizes(adds), describeSizes(removes), !c.needsRows); err != nil {
			return Errorf(Conflict, "chunk %s: %v", first.getKeys(), err)
		}
	}
	return nil
}
