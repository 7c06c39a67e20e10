package schedulercore

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file selects the objects whose reads tell a missing object from an outage of the
// origin. Some of them may be missing too, so they are spread over the keys and the datasets.

const (
	maxReferences = 8
	// sampleIntervals is the number of parts into which a dataset or a change is divided.
	sampleIntervals = 4
)

func (l *leader) findReferences(version placement.Version) (references []*pb.ChunkSpec) {
	routing := l.core.machine.routing
	addFirstChunk := func(dataset string, from, to int64) {
		for chunk := range routing.Chunks(dataset, from, to) {
			references = appendReference(references, version, l.state.Version(chunk.Version))
			break
		}
	}
	name := version.Dataset().Name()
	addFirstChunk(name, version.Start(), version.End())
	if dataset := routing.Dataset(name); dataset != nil {
		start, end, _ := dataset.Bounds()
		for index := range int64(sampleIntervals) {
			addFirstChunk(name, start+index*(end/sampleIntervals-start/sampleIntervals), end)
		}
	}
	for dataset := range routing.Datasets() {
		if _, end, hasChunks := dataset.Bounds(); hasChunks {
			references = appendReference(references, version, l.state.Version(dataset.Lookup(end-1).Version))
		}
	}
	return references
}

func findSiblings(version placement.Version) (siblings []*pb.ChunkSpec) {
	if version.Phase() != catalog.Pending {
		return nil
	}
	additions := version.Change().Adds()
	for index := range sampleIntervals + 1 {
		siblings = appendReference(siblings, version, additions[(len(additions)-1)*index/sampleIntervals])
	}
	return siblings
}

func appendReference(references []*pb.ChunkSpec, version, candidate placement.Version) []*pb.ChunkSpec {
	if len(references) == maxReferences || candidate.IsZero() || candidate.URL() == version.URL() ||
		nodeprotocol.GetOriginHost(candidate.URL()) != nodeprotocol.GetOriginHost(version.URL()) ||
		slices.ContainsFunc(references, func(known *pb.ChunkSpec) bool { return known.GetUrl() == candidate.URL() }) {
		return references
	}
	return append(references, candidate.ToSpec())
}
