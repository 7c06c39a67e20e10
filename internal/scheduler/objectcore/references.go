package objectcore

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

func (t *Tracker) findReferences(version placement.Version) (references []*pb.ChunkSpec) {
	addChunk := func(chunk catalog.Version) {
		references = appendReference(references, version, t.state.Version(chunk.ID()))
	}
	if dataset := t.state.Dataset(version.Dataset().Name()); !dataset.IsZero() && dataset.VisibleChunks() > 0 {
		addFirstChunk := func(from, to int64) {
			for chunk := range dataset.IterateVisibleVersions(from, to) {
				addChunk(chunk)
				break
			}
		}
		addFirstChunk(version.Start(), version.End())
		first, last := dataset.FindOuterVersions()
		for index := range int64(sampleIntervals) {
			addFirstChunk(first.Start()+index*(last.End()/sampleIntervals-first.Start()/sampleIntervals), last.End())
		}
	}
	for dataset := range t.state.Datasets() {
		if _, last := dataset.FindOuterVersions(); !last.IsZero() {
			addChunk(last)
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
