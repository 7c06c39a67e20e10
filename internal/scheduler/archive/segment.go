package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/origin"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// formatLine starts each segment's object, and the statement that is signed.
const formatLine = "chunksched archive 1\n"

// errMissingSegment accompanies ErrDamaged.
var errMissingSegment = errors.New("is missing")

// Head is a verified segment. It must not be modified.
type Head struct {
	*pb.ArchiveSegment
	Hash [sha256.Size]byte
	// floor was the newest when this segment was the head.
	floor floor
}

func (h *Head) copyWithFloor(newest floor) *Head {
	return &Head{ArchiveSegment: h.ArchiveSegment, Hash: h.Hash, floor: newest}
}

// newSuccessor returns the next segment, without records.
func (h *Head) newSuccessor() *pb.ArchiveSegment {
	return &pb.ArchiveSegment{
		Number: h.Number + 1, PreviousHash: h.Hash[:], ClusterId: h.ClusterId,
		Epoch: h.Epoch, History: h.History, SealPayload: h.SealPayload, Seals: slices.Clone(h.Seals),
		Schedulers: h.Schedulers, Checkpoint: h.Checkpoint, LastSequence: h.LastSequence, LastMove: h.LastMove, LogCost: h.LogCost,
	}
}

// getPreviousSequence returns the sequence before the segment's first record.
func (h *Head) getPreviousSequence() uint64 { return h.LastSequence - uint64(len(h.Records)) }

// getConfirmedNumber returns the last segment that the writer had confirmed before it wrote this one.
func (h *Head) getConfirmedNumber() uint64 {
	if h.OverlapsPredecessor {
		return h.Number - 2
	}
	return h.Number - 1
}

func (h *Head) getStatement() []byte { return append([]byte(formatLine), h.Hash[:]...) }

// encodedSegment is a segment with the content of its object.
type encodedSegment struct {
	head    *Head
	content []byte
}

// appendSegment returns ErrConflict unless segment, the successor of previous, has become the head.
// After any error, only a new read of the head shows whether segment is part of the log.
func (a *Archive) appendSegment(ctx context.Context, previous *Head, segment *pb.ArchiveSegment) (*Head, error) {
	encoded, err := a.encodeSegment(segment)
	if err != nil {
		return nil, err
	}
	if err := a.storeSegment(ctx, encoded); err != nil {
		return nil, err
	}
	newest, err := a.checkLogEnd(ctx, previous, segment.Number, nil)
	if err != nil {
		return nil, err
	}
	return encoded.head.copyWithFloor(newest), nil
}

func (a *Archive) storeSegment(ctx context.Context, segment *encodedSegment) error {
	number := segment.head.Number
	if err := a.createObject(ctx, logDirectory, formatNumber(number), segment.content); errors.Is(err, fs.ErrExist) {
		return ErrConflict
	} else if err != nil {
		return fmt.Errorf("write segment %d: %w", number, err)
	}
	return nil
}

func (a *Archive) encodeSegment(segment *pb.ArchiveSegment) (*encodedSegment, error) {
	encoded, err := proto.Marshal(segment)
	if err != nil {
		return nil, err
	}
	head, fingerprint := &Head{ArchiveSegment: segment, Hash: sha256.Sum256(encoded)}, a.credentials.CAFingerprint()
	signature, err := a.credentials.Authority().SignStatement(head.getStatement())
	if err != nil {
		return nil, err
	}
	signed := &pb.SignedArchiveSegment{Segment: encoded, Signature: signature, CaFingerprint: fingerprint[:]}
	content, err := proto.MarshalOptions{}.MarshalAppend([]byte(formatLine), signed)
	if len(content) > origin.MaxArchiveObjectBytes {
		return nil, fmt.Errorf("segment %d has %d bytes, above the limit of %d", segment.Number, len(content), origin.MaxArchiveObjectBytes)
	}
	return &encodedSegment{head, content}, err
}

// readSegment returns ErrDamaged for a missing segment too.
func (a *Archive) readSegment(ctx context.Context, number uint64) (*Head, error) {
	content, err := a.readObject(ctx, logDirectory, formatNumber(number))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: segment %d %w", ErrDamaged, number, errMissingSegment)
	} else if err != nil {
		return nil, fmt.Errorf("read segment %d: %w", number, err)
	}
	encoded, hasFormatLine := bytes.CutPrefix(content, []byte(formatLine))
	if !hasFormatLine {
		return nil, fmt.Errorf("%w, or of a later release: segment %d starts with %.24q, expected %q", ErrDamaged, number, content, formatLine)
	}
	signed, fingerprint := &pb.SignedArchiveSegment{}, a.credentials.CAFingerprint()
	if err := proto.Unmarshal(encoded, signed); err != nil || len(signed.CaFingerprint) != len(fingerprint) {
		return nil, fmt.Errorf("%w: segment %d is truncated or malformed", ErrDamaged, number)
	}
	head := &Head{ArchiveSegment: &pb.ArchiveSegment{}, Hash: sha256.Sum256(signed.Segment)}
	switch isSigned := a.credentials.VerifyStatement(head.getStatement(), signed.Signature); {
	case !isSigned && !bytes.Equal(signed.CaFingerprint, fingerprint[:]):
		return nil, fmt.Errorf("%w: segment %d is signed by CA %.8x, expected %.8x", ErrForeign, number, signed.CaFingerprint, fingerprint)
	case !isSigned:
		return nil, fmt.Errorf("%w: segment %d has an invalid signature", ErrDamaged, number)
	case proto.Unmarshal(signed.Segment, head.ArchiveSegment) != nil || head.Number != number:
		return nil, fmt.Errorf("%w: the object of segment %d contains segment %d", ErrDamaged, number, head.Number)
	}
	return head, nil
}

// checkLink verifies that segment follows previous.
func checkLink(previous, segment *Head) error {
	if !bytes.Equal(segment.PreviousHash, previous.Hash[:]) {
		return fmt.Errorf("%w: segment %d does not have the hash of segment %d", ErrDamaged, segment.Number, previous.Number)
	}
	return nil
}
