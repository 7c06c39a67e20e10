package objectcheck

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"time"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/origin"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file verifies ranged reads of the origin, which have no proofs, by the SHA-256 of the whole object.

// maxObjectVerifications limits the concurrent calls of readVerifiedObject, each of which can occupy a core.
const maxObjectVerifications = 8

// readVerifiedObject returns the result of read, or its format error, only if the bytes that it has read are those of spec.
func readVerifiedObject[Result any](c *Checker, object origin.ObjectReader, spec *pb.ChunkSpec, read func(*io.SectionReader, pb.ChunkFormat) (Result, error)) (zero Result, _ error) {
	recorder := &rangeRecorder{source: object}
	result, readErr := read(io.NewSectionReader(newRangeCache(recorder, object.Size), 0, object.Size), spec.GetFormat())
	if readErr != nil && !format.IsInvalid(readErr) {
		return zero, readErr
	}
	if err := c.objectVerifications.Acquire(object.Context, 1); err != nil {
		return zero, err
	}
	defer c.objectVerifications.Release(1)
	var cancel context.CancelFunc
	// The concurrent verifications may share one origin's bandwidth.
	readTime := time.Duration(maxObjectVerifications*object.Size/minCheckBytesPerSecond) * time.Second
	object.Context, cancel = context.WithTimeout(object.Context, minCheckHedgeDelay+readTime)
	defer cancel()
	objectHash := sha256.New()
	if err := c.copyObject(object, io.MultiWriter(objectHash, recorder), probeRetryTimeout); err != nil {
		return zero, err
	}
	if err := compareSHA256(spec, hex.EncodeToString(objectHash.Sum(nil))); err != nil {
		return zero, err
	}
	if !recorder.matchesWrittenBytes() {
		return zero, fmt.Errorf("%w: two reads of %s have returned different bytes", errOtherContents, spec.GetUrl())
	}
	return result, readErr
}

// rangeRecorder compares the results of ReadAt with the whole object, which is written to it afterward. It is not safe for concurrent use.
type rangeRecorder struct {
	source      io.ReaderAt
	ranges      []recordedRange
	writeOffset int64
}

type recordedRange struct {
	start, end  int64
	readSum     [sha256.Size]byte
	writtenHash hash.Hash
}

func (r *rangeRecorder) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := r.source.ReadAt(buffer, offset)
	r.ranges = append(r.ranges, recordedRange{offset, offset + int64(byteCount), sha256.Sum256(buffer[:byteCount]), sha256.New()})
	return byteCount, err
}

func (r *rangeRecorder) Write(data []byte) (int, error) {
	for _, recorded := range r.ranges {
		if start, end := max(recorded.start-r.writeOffset, 0), min(recorded.end-r.writeOffset, int64(len(data))); start < end {
			recorded.writtenHash.Write(data[start:end])
		}
	}
	r.writeOffset += int64(len(data))
	return len(data), nil
}

func (r *rangeRecorder) matchesWrittenBytes() bool {
	for _, recorded := range r.ranges {
		if [sha256.Size]byte(recorded.writtenHash.Sum(nil)) != recorded.readSum {
			return false
		}
	}
	return true
}
