package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/chunk/replacement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file dates the records that a manifest shares with a failed submission of another manifest.
// Its other records keep their own beginning, because they may be newer than a change since that failure.

// maxRecordsPerCall and maxURLBytesPerCall keep the log entry of a call below 256 KiB.
const (
	maxRecordsPerCall  = 1000
	maxURLBytesPerCall = 128 << 10
)

// recordHashSize is the size of the results of hashRecord and hashRecordObject.
const recordHashSize = 8

// hashRecord identifies a chunk by its range and bytes, as the schedulers do.
func hashRecord(chunk *pb.ChunkSpec) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %d %s", chunk.GetStart(), chunk.GetEnd(), strings.ToLower(chunk.GetSha256())))
	return string(digest[:recordHashSize])
}

// hashRecordObject also covers the URL and format, which are all that a move alters.
func hashRecordObject(chunk *pb.ChunkSpec) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %d %s", hashRecord(chunk), chunk.GetFormat(), chunk.GetUrl()))
	return string(digest[:recordHashSize])
}

// replacementRecord follows the records and the result of hashRanges in the marker of a submission with ranges to replace. Its size is recordHashSize.
const replacementRecord = "replaces"

// hashForReplacement converts a result of hashRecord or hashRecordObject to one that only a replacement matches.
func hashForReplacement(record []byte) string {
	digest := sha256.Sum256(record)
	return string(digest[:recordHashSize])
}

// hashRanges identifies the ranges to replace, in any order. The size of its result is recordHashSize.
func hashRanges(ranges []*pb.KeyRange) string {
	var lines []string
	for _, keys := range ranges {
		lines = append(lines, fmt.Sprintln(keys.GetStart(), keys.GetEnd()))
	}
	slices.Sort(lines)
	return hashForReplacement([]byte(strings.Join(lines, "")))
}

// getRangesHash returns the result of hashRanges in the records of a marker, or "" if it replaces no range.
func getRangesHash(records []byte) string {
	records, isReplacement := bytes.CutSuffix(records, []byte(replacementRecord))
	if !isReplacement || len(records) < recordHashSize {
		return ""
	}
	return string(records[len(records)-recordHashSize:])
}

// hashForRanges converts a result of hashRecord or hashRecordObject to one that only a replacement with rangesHash matches.
func hashForRanges(record []byte, rangesHash string) string {
	return hashForReplacement(append([]byte(rangesHash), record...))
}

// earlierMarker is the file of another submission that began before the current one.
type earlierMarker struct {
	path, timeLine string
	startedAt      time.Time
	sharedChunks   []*pb.ChunkSpec
	// otherRecords has the hashes that remain after the current submission succeeds.
	otherRecords []byte
}

// findEarlierMarkers returns, oldest first, the markers of the dataset of m that share a record with chunks.
func (m *startMarker) findEarlierMarkers(chunks []*pb.ChunkSpec, isReplacement bool) (markers []earlierMarker) {
	directory, ownName := filepath.Split(m.paths[0])
	entries, _ := os.ReadDir(directory)
	prefix, hashIndexes := ownName[:strings.LastIndexByte(ownName, '_')+1], map[string]int{}
	for index := range 2 * len(chunks) {
		record := m.records[index*recordHashSize:][:recordHashSize]
		hashIndexes[string(record)] = index
		if isReplacement {
			hashIndexes[hashForReplacement(record)] = index
			hashIndexes[hashForRanges(record, getRangesHash(m.records))] = index
		}
	}
	for _, entry := range entries {
		if name := entry.Name(); name == ownName || len(name) != len(ownName) || !strings.HasPrefix(name, prefix) {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		timeLine, records := readMarkerFile(path)
		startedAt, err := parseMarkerTime(timeLine)
		if err != nil || !startedAt.Before(m.startedAt) {
			continue
		}
		marker := earlierMarker{path: path, timeLine: timeLine, startedAt: startedAt}
		if marker.matchRecords(records, chunks, hashIndexes, m.records); len(marker.sharedChunks) > 0 {
			markers = append(markers, marker)
		}
	}
	slices.SortFunc(markers, func(a, b earlierMarker) int { return a.startedAt.Compare(b.startedAt) })
	return markers
}

// matchRecords sets sharedChunks and otherRecords. hashIndexes has the index of each hash in ownRecords, the startMarker.records of chunks.
func (m *earlierMarker) matchRecords(records []byte, chunks []*pb.ChunkSpec, hashIndexes map[string]int, ownRecords []byte) {
	failedRangesHash, ownRangesHash := getRangesHash(records), getRangesHash(ownRecords)
	// Only a submission that replaces the same ranges completes a failed replacement.
	keepsSharedRecords := failedRangesHash != "" && failedRangesHash != ownRangesHash
	var previous, shared *pb.ChunkSpec
	for record := range slices.Chunk(records, recordHashSize) {
		index, found := hashIndexes[string(record)]
		if !found {
			m.otherRecords = append(m.otherRecords, record...)
			continue
		}
		if keepsSharedRecords && ownRangesHash == "" {
			m.otherRecords = append(m.otherRecords, hashForReplacement(record)...)
		} else if keepsSharedRecords {
			m.otherRecords = append(m.otherRecords, hashForRanges(ownRecords[index*recordHashSize:][:recordHashSize], failedRangesHash)...)
		}
		chunk := chunks[index/2]
		if shared == nil || chunk != previous {
			previous, shared = chunk, &pb.ChunkSpec{Start: chunk.GetStart(), End: chunk.GetEnd(), Sha256: chunk.GetSha256()}
			m.sharedChunks = append(m.sharedChunks, shared)
		}
		if isObjectHash := index%2 == 1; isObjectHash {
			shared.Url, shared.Format = chunk.GetUrl(), chunk.GetFormat()
		}
	}
}

// splitRecords returns the chunks of each call.
func splitRecords(chunks []*pb.ChunkSpec) (batches [][]*pb.ChunkSpec) {
	urlBytes := 0
	for _, chunk := range chunks {
		urlBytes += len(chunk.Url)
		if len(batches) == 0 || len(batches[len(batches)-1]) == maxRecordsPerCall || urlBytes > maxURLBytesPerCall {
			batches, urlBytes = append(batches, nil), len(chunk.Url)
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], chunk)
	}
	return batches
}

// removeSharedRecords follows a successful submission. It ignores errors, because a remaining record only repeats a call.
func (m earlierMarker) removeSharedRecords() {
	// The marker's own command may have removed the file.
	file, err := os.OpenFile(m.path, os.O_WRONLY, 0)
	if err != nil {
		return
	}
	defer file.Close()
	if size, err := file.Write(encodeMarker(m.timeLine, m.otherRecords)); err == nil {
		_ = file.Truncate(int64(size))
	}
}

// orderSubmission precedes the first submission of a command. It sends the schedulers the beginnings of the
// records in earlier markers. Below command version 3, it refuses a command that may undo a change since then.
func (c *Client) orderSubmission(ctx context.Context, check orderCheck, earlierMarkers []earlierMarker) error {
	// An expectation exempts no record, because it shows neither a later deletion nor a confirmation.
	if len(earlierMarkers) == 0 || check.options.Force {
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
		if err := c.recordChunkBeginnings(ctx, check.dataset, marker.sharedChunks, marker.startedAt); err != nil {
			return err
		}
	}
	return c.refuseChangedReplacement(ctx, check, earlierMarkers[0].startedAt)
}

// refuseChangedReplacement validates a replacement that would empty keys as if it had begun at startedAt. The schedulers do not
// date it by a shared record that is already current, because that date would also apply to every later replacement with the record.
func (c *Client) refuseChangedReplacement(ctx context.Context, check orderCheck, startedAt time.Time) error {
	options := check.options
	if len(options.Replace) == 0 || options.isExemptFromOrder() {
		return nil
	}
	shrinkages, err := c.findShrinkages(ctx, check.dataset, check.additions, options.Replace)
	if err != nil || !slices.ContainsFunc(shrinkages, func(found replacement.Shrinkage) bool { return found.IsUncovered }) {
		return err
	}
	options.DryRun, options.validatesBeginning = true, true
	validateAt := func(startedAt time.Time) error {
		_, err := c.submitChange(ctx, check.dataset, check.additions, options, &startMarker{startedAt: startedAt})
		return err
	}
	refusal := validateAt(startedAt)
	if refusal == nil || isTransientFailure(ctx, refusal) {
		return refusal
	}
	err = validateAt(check.startedAt)
	if ownRefusal, found := errors.AsType[*RefusalError](err); found && ownRefusal.Code == connect.CodeFailedPrecondition {
		// The submission is refused too, and unlike a dry run it records the beginning.
		return nil
	}
	if err == nil && check.isRerun {
		err = c.recordChunkBeginnings(ctx, check.dataset, check.additions, check.startedAt)
	}
	return joinRecordingError(ctx, refusal, err)
}

// recordChunkBeginnings requires command version 3.
func (c *Client) recordChunkBeginnings(ctx context.Context, dataset string, chunks []*pb.ChunkSpec, startedAt time.Time) error {
	beginning, err := c.fetchBeginning(ctx, startedAt)
	if err != nil {
		return err
	}
	for _, batch := range splitRecords(chunks) {
		request := &pb.CreateUploadRequest{Dataset: dataset, RecordOnly: true, ImportedChunks: batch, Beginning: beginning}
		if _, err := c.createUpload(ctx, request, startedAt); err != nil {
			return err
		}
	}
	return nil
}

// recordRefusedRerun dates an import whose validation ended with refusal, for a rerun on another machine.
// committed is empty, unless the cause of a change's refusal has ended since the validation.
func (c *Client) recordRefusedRerun(ctx context.Context, dataset string, chunks []*pb.ChunkSpec, options ImportOptions, refusal error) (committed []*pb.Change, err error) {
	if page, _, err := c.fetchNewestChange(ctx, dataset); err != nil || !page.RecordsBeginnings {
		return nil, err
	}
	if batch, found := errors.AsType[refusedBatchError](refusal); found {
		// A refused submission dates the whole manifest in one commit. Only a changed manifest needs the date of each chunk.
		options.OnProgress = nil
		if committed, err = c.submitBatches(ctx, []*pb.SubmitChangesRequest{batch.request}, options); isTransientFailure(ctx, err) {
			return committed, err
		}
	}
	return committed, c.recordChunkBeginnings(ctx, dataset, chunks, options.marker.startedAt)
}

// joinRecordingError adds recordingError to refusal if it is transient. Any other has the same cause as refusal.
func joinRecordingError(ctx context.Context, refusal, recordingError error) error {
	if !isTransientFailure(ctx, recordingError) {
		return refusal
	}
	return fmt.Errorf("%w; recording the beginning of the import failed too, so rerun it only on this machine: %w", refusal, recordingError)
}
