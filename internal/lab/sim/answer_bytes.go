package sim

import (
	"math"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
)

// This file has the sizes of the answers, and what they cost the workers' uplinks.

// minPeerShare is the share of an uplink that uploads to peers get beside the answers that saturate it.
const minPeerShare = 0.1

// getRankedShare returns the share of the short queries that select their chunk by popularity.
func getRankedShare(mix []scenario.QueryClass) (share float64) {
	for _, class := range mix {
		if class.Newest == 0 {
			share += class.Share
		}
	}
	return share
}

// getRankedSize returns the mean size of those queries' answers from a chunk of chunkSize bytes.
func (m *loadModel) getRankedSize(chunkSize int64) (size float64) {
	for _, class := range m.s.scenario.Queries.Mix {
		if class.Newest == 0 {
			size += class.Share / m.rankedShare * class.GetMeanSize(chunkSize)
		}
	}
	return size
}

// computeColdSize is getRankedSize for a random initial chunk.
func (m *loadModel) computeColdSize() float64 {
	var totalSize, chunkCount float64
	for _, dataset := range m.s.scenario.Datasets {
		count := float64(max(1, dataset.Chunks))
		totalSize, chunkCount = totalSize+count*m.getRankedSize(dataset.ChunkSize), chunkCount+count
	}
	return totalSize / chunkCount
}

// getServedEnd returns the end of a dataset's keys in a snapshot.
func (s *simulation) getServedEnd(served *snapshot.Snapshot, dataset int) int64 {
	if found := served.Dataset(s.scenario.Datasets[dataset].Name); found != nil {
		_, end, _ := found.Bounds()
		return end
	}
	return 0
}

// addNewestChunks adds the reads of a class that asks for the newest chunks. The workers get only
// the misses of the caches, which keep a chunk for as long as it is among the newest. The gateways of a site fetch
// it through its owner, so they count as one cache.
func (m *loadModel) addNewestChunks(class *scenario.QueryClass) {
	s := m.s
	datasets, appended := s.scenario.FindDatasets(class.Dataset), s.scenario.FindDatasets(s.scenario.Appends.Dataset)
	cacheCount := float64(min(s.scenario.Gateways, max(len(s.scenario.Sites), 1)))
	queryRate := m.rate * class.Share / float64(datasets.Count*class.Newest)
	for dataset := datasets.First; dataset < datasets.First+datasets.Count; dataset++ {
		seconds := s.scenario.Duration.Seconds()
		if appended.Contains(dataset) {
			seconds = min(seconds, float64(class.Newest*appended.Count)/s.scenario.Appends.Rate)
		}
		end := s.getServedEnd(s.checker.newest, dataset)
		for depth := range class.Newest {
			chunk, exists := s.catalog.GetNewestChunk(dataset, end, depth)
			if visible := s.findVisibleChunk(chunk); exists && visible != nil {
				size := class.GetMeanSize(chunk.Size)
				rangeCount := float64(chunk.Size) / size
				missRate := cacheCount / seconds * rangeCount * -math.Expm1(
					-queryRate*seconds/cacheCount/rangeCount,
				)
				missRate += s.scenario.Queries.UncachedFraction * (queryRate - missRate)
				m.newestChunks = append(m.newestChunks, m.addHotVersions(visible, missRate, size))
			}
		}
	}
}

// getSpareUplink returns the bytes per second that the answers leave of a worker's uplink, and at least minShare of it.
func (m *loadModel) getSpareUplink(host *workerHost, minShare float64) float64 {
	uplink := host.Class.GetUplink()
	return max(uplink-m.getLoad(host).offeredBytes/host.getSpeed(), minShare*uplink)
}

// getSendingTime returns the time from the first to the last byte of an answer, on an uplink that all responses share.
func (m *loadModel) getSendingTime(host *workerHost, byteCount int64) time.Duration {
	return convertSeconds(float64(byteCount) / host.getSpeed() / m.getSpareUplink(host, 1.0/maxQueueFactor))
}
