package client

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file dates the records that a manifest shares with a failed submission of another manifest.
// Its other records keep their own beginning, because they may be newer than a change since that failure.

// maxRecordsPerCall keeps the log entry of a call below 256 KiB.
const maxRecordsPerCall = 2000

// recordHashSize is the size of the result of hashRecord.
const recordHashSize = 8

// hashRecord identifies a chunk by its range and bytes, as the schedulers do.
func hashRecord(chunk *pb.ChunkSpec) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %d %s", chunk.GetStart(), chunk.GetEnd(), strings.ToLower(chunk.GetSha256())))
	return string(digest[:recordHashSize])
}

// earlierMarker is the file of another submission that began before the current one.
type earlierMarker struct {
	path         string
	startedAt    time.Time
	sharedChunks []*pb.ChunkSpec
	// otherRecords has the hashes of its other chunks.
	otherRecords []byte
}

// findEarlierMarkers returns, oldest first, the markers of the dataset of m that share a record with chunks.
func (m *startMarker) findEarlierMarkers(chunks []*pb.ChunkSpec) (markers []earlierMarker) {
	directory, ownName := filepath.Split(m.paths[0])
	entries, _ := os.ReadDir(directory)
	prefix, chunksByHash := ownName[:strings.LastIndexByte(ownName, '_')+1], map[string]*pb.ChunkSpec{}
	for index, chunk := range chunks {
		chunksByHash[string(m.records[index*recordHashSize:][:recordHashSize])] = chunk
	}
	for _, entry := range entries {
		if name := entry.Name(); len(name) != len(ownName) || !strings.HasPrefix(name, prefix) {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		startedAt, records, err := readMarkerFile(path)
		if err != nil || !startedAt.Before(m.startedAt) {
			continue
		}
		marker := earlierMarker{path: path, startedAt: startedAt}
		for record := range slices.Chunk(records, recordHashSize) {
			if chunk, found := chunksByHash[string(record)]; found {
				marker.sharedChunks = append(marker.sharedChunks, &pb.ChunkSpec{Start: chunk.GetStart(), End: chunk.GetEnd(), Sha256: chunk.GetSha256()})
			} else {
				marker.otherRecords = append(marker.otherRecords, record...)
			}
		}
		if len(marker.sharedChunks) > 0 {
			markers = append(markers, marker)
		}
	}
	slices.SortFunc(markers, func(a, b earlierMarker) int { return a.startedAt.Compare(b.startedAt) })
	return markers
}

// removeSharedRecords follows a successful submission. It ignores errors, because a remaining record only repeats a call.
func (m earlierMarker) removeSharedRecords() {
	// The marker's own command may have removed the file.
	file, err := os.OpenFile(m.path, os.O_WRONLY, 0)
	if err != nil {
		return
	}
	defer file.Close()
	if size, err := file.Write(encodeMarker(m.startedAt, m.otherRecords)); err == nil {
		_ = file.Truncate(int64(size))
	}
}

// orderSubmission precedes the first submission of a command. It sends the schedulers the beginnings of the
// records in earlier markers. Below command version 3, it refuses a command that may undo a change since then.
func (c *Client) orderSubmission(ctx context.Context, check orderCheck, earlierMarkers []earlierMarker) error {
	if len(earlierMarkers) == 0 || check.options.isExemptFromOrder() {
		return c.refuseUnorderedCommand(ctx, check)
	}
	page, _, err := c.fetchNewestChange(ctx, check.dataset)
	if err != nil {
		return err
	}
	if !page.RecordsBeginnings {
		check.startedAt, check.isRerun = earlierMarkers[0].startedAt, true
		return c.refuseUnorderedCommand(ctx, check)
	}
	for _, marker := range earlierMarkers {
		beginning, err := c.fetchBeginning(ctx, marker.startedAt)
		if err != nil {
			return err
		}
		for chunks := range slices.Chunk(marker.sharedChunks, maxRecordsPerCall) {
			request := &pb.CreateUploadRequest{Dataset: check.dataset, RecordOnly: true, ImportedChunks: chunks, Beginning: beginning}
			if _, err := c.createUpload(ctx, request, marker.startedAt); err != nil {
				return err
			}
		}
	}
	return nil
}
