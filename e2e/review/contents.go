package main

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
)

const (
	keysPerSegment   = 50
	segmentsPerChunk = 20
	keysPerChunk     = keysPerSegment * segmentsPerChunk
	chunksPerDataset = 4
	keysPerDataset   = keysPerChunk * chunksPerDataset
)

// rowSizes has the approximate row size of each dataset. A build of a "large" chunk takes long enough to be interrupted.
var rowSizes = map[string]int{"first": 150, "second": 600, "recreated": 150, "collected": 150, "large": 12_000}

// contents is the model of a dataset. The zero value is an absent or empty one.
type contents struct {
	// Bounds holds the end key of each chunk. The first starts at zero.
	Bounds    []int
	Revisions [keysPerDataset / keysPerSegment]int
}

func (c contents) getChunkRange(index int) (start, end int) {
	if index > 0 {
		start = c.Bounds[index-1]
	}
	return start, c.Bounds[index]
}

func (c contents) getEndKey() int { return slices.Max(append([]int{0}, c.Bounds...)) }

func (c contents) withRevision(from, to, revision int) contents {
	for key := from; key < to; key += keysPerSegment {
		c.Revisions[key/keysPerSegment] = revision
	}
	return c
}

func (c contents) generateRows(dataset string, from, to int) []byte {
	const bytesPerWord = 16
	rows := make([]byte, 0, max(to-from, 0)*(rowSizes[dataset]+100))
	for key := from; key < to; key++ {
		revision := c.Revisions[key/keysPerSegment]
		rows = fmt.Appendf(rows, `{"key":%d,"dataset":%q,"revision":%d,"text":"`, key, dataset, revision)
		source := rand.NewPCG(uint64(key), uint64(revision))
		for range rowSizes[dataset] / bytesPerWord {
			rows = strconv.AppendUint(rows, source.Uint64(), 16)
		}
		rows = append(rows, "\"}\n"...)
	}
	return rows
}

func computeSHA256(data []byte) string {
	digest := sha256.Sum256(data)
	return hex.EncodeToString(digest[:])
}
