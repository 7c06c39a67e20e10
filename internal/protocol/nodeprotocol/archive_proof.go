package nodeprotocol

import (
	"cmp"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// SelectHigherProof returns next unless it shows a shorter history than known. Each may be nil.
func SelectHigherProof(known, next *pb.ArchiveProof) *pb.ArchiveProof {
	order := cmp.Or(cmp.Compare(next.GetEpochStart(), known.GetEpochStart()), cmp.Compare(next.GetSequence(), known.GetSequence()), cmp.Compare(next.GetNumber(), known.GetNumber()))
	if next == nil || order < 0 {
		return known
	}
	return next
}
