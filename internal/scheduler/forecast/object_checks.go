package forecast

import (
	"cmp"
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// passObjectChecks stands in for the leader's reads of the origin, which are assumed to find each object valid.
func (s *simulation) passObjectChecks(step *planner.Step) {
	for _, version := range s.changedVersions {
		if version.Phase() != catalog.Pending || version.IsPart() {
			continue
		}
		switch {
		case version.NeedsRoot():
			// No ideal worker reads the root, so any hash serves.
			digest := version.SHA256()
			root := digest[:]
			if version.HasRoot() {
				root = slices.Clone(version.RootBytes())
			}
			format := cmp.Or(version.Format(), version.Dataset().GetExpectedFormat(), pb.ChunkFormat_CHUNK_FORMAT_OPAQUE)
			step.Add(&pb.Operation{Kind: placement.OpSetRoot, Version: version.ID(), Root: root, Format: format})
		case version.AwaitsSchemaCheck():
			step.Add(&pb.Operation{Kind: placement.OpAcceptSchema, Version: version.ID(), Schema: &pb.AcceptSchema{Version: version.ID(), HadReferences: true}})
		case version.AwaitsObjectCheck():
			step.Add(&pb.Operation{Kind: placement.OpSetObjectState, Version: version.ID(), ObjectState: catalog.ObjectVerified})
		}
	}
	s.changedVersions = nil
}
