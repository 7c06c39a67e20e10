package objectcore

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// Copy is a worker's copy of a chunk, or of one of its parts.
type Copy struct {
	Holder
	Version uint64
	Root    proof.Root
	// Offset and Size locate its bytes in the chunk.
	Offset, Size int64
}

// ListCopies returns the complete copies that have a root, with those of connected workers first. version may be zero.
func ListCopies(version placement.Version) []Copy {
	if version.IsZero() {
		return nil
	}
	var connected, disconnected []Copy
	addCopies := func(held placement.Version, offset int64) {
		for replica := range held.Replicas() {
			if !replica.IsComplete() || !held.HasRoot() {
				continue
			}
			worker, copies := replica.Worker(), &disconnected
			if worker.IsConnected() {
				copies = &connected
			}
			*copies = append(
				*copies,
				Copy{describeHolder(worker), held.ID(), proof.Root(held.RootBytes()), offset, held.Size()},
			)
		}
	}
	addCopies(version, 0)
	var offset int64
	for _, part := range version.Parts() {
		addCopies(part, offset)
		offset += part.Size()
	}
	// The rotation spreads the reads of chunks that have the same holders.
	firstIndex := version.ID() % uint64(max(len(connected), 1))
	return slices.Concat(connected[firstIndex:], connected[:firstIndex], disconnected)
}

func describeHolder(worker placement.Worker) Holder {
	return Holder{worker.Name(), worker.GetRoutingAddress(), worker.Operator(), worker.Route().GetRelays()}
}
