package archive

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// maxPartBytes bounds the memory of a checkpoint's write, and avoids multipart uploads.
	maxPartBytes           = 8 << 20
	maxConcurrentPartReads = 4
)

func getPartName(checkpoint *pb.ArchiveCheckpoint, index int) string {
	return fmt.Sprintf("%s-%s-%d", formatNumber(checkpoint.GetFirstSegment()), checkpoint.GetId(), index)
}

// WriteCheckpoint stores the output of encode, the catalog at sequence, to replace the
// segments up to head, and reads it back. The checkpoint has no effect until a segment names it.
func (a *Archive) WriteCheckpoint(ctx context.Context, head *Head, sequence uint64, encode func(io.Writer) error) (*pb.ArchiveCheckpoint, error) {
	checkpoint := &pb.ArchiveCheckpoint{FirstSegment: head.Number + 1, Id: rand.Text(), Sequence: sequence, LogCost: head.LogCost}
	buffer := bufio.NewWriterSize(&partWriter{ctx, a, checkpoint}, maxPartBytes)
	err := encode(buffer)
	if err == nil {
		err = buffer.Flush()
	}
	if err != nil {
		// No segment will name these parts, and a collection deletes those that remain.
		for index := range checkpoint.PartHashes {
			if a.deleteObject(ctx, checkpointDirectory, getPartName(checkpoint, index)) != nil {
				break
			}
		}
		return nil, a.addURL(fmt.Errorf("write a checkpoint: %w", err))
	}
	return checkpoint, nil
}

// partWriter stores each write as further parts of checkpoint.
type partWriter struct {
	ctx        context.Context
	archive    *Archive
	checkpoint *pb.ArchiveCheckpoint
}

func (w *partWriter) Write(content []byte) (int, error) {
	for part := range slices.Chunk(content, maxPartBytes) {
		// The name is random, so an existing part is from a repetition of this request. The
		// copy is needed because an HTTP transport can read a body after its response.
		err := w.archive.createObject(w.ctx, checkpointDirectory, getPartName(w.checkpoint, len(w.checkpoint.PartHashes)), bytes.Clone(part))
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return 0, err
		}
		hash := sha256.Sum256(part)
		w.checkpoint.PartHashes = append(w.checkpoint.PartHashes, hash[:])
		if _, err := w.archive.readPart(w.ctx, w.checkpoint, len(w.checkpoint.PartHashes)-1); err != nil {
			return 0, err
		}
	}
	return len(content), nil
}

// checkCheckpointExists proves that no collection has passed head, because one deletes checkpoints first.
func (a *Archive) checkCheckpointExists(ctx context.Context, head *Head) error {
	if len(head.Checkpoint.GetPartHashes()) == 0 {
		return nil
	}
	_, err := a.readPart(ctx, head.Checkpoint, 0)
	return err
}

// checkCheckpointIsUncollected accepts a corrupted or unreadable first part, which a collection would have deleted too.
func (a *Archive) checkCheckpointIsUncollected(ctx context.Context, head *Head) error {
	if len(head.Checkpoint.GetPartHashes()) == 0 {
		return nil
	}
	name := getPartName(head.Checkpoint, 0)
	if names, err := a.listNames(ctx, checkpointDirectory, formatNumberBefore(head.Checkpoint.GetFirstSegment())); err == nil && slices.Contains(names, name) {
		return nil
	}
	if _, err := a.readObject(ctx, checkpointDirectory, name); err == nil {
		return nil
	}
	return a.checkCheckpointExists(ctx, head)
}

func (a *Archive) readPart(ctx context.Context, checkpoint *pb.ArchiveCheckpoint, index int) ([]byte, error) {
	return retryRead(ctx, objectAttemptCount, func() ([]byte, error) { return a.readPartOnce(ctx, checkpoint, index) })
}

func (a *Archive) readPartOnce(ctx context.Context, checkpoint *pb.ArchiveCheckpoint, index int) ([]byte, error) {
	name, expected := getPartName(checkpoint, index), checkpoint.GetPartHashes()[index]
	content, err := a.readObject(ctx, checkpointDirectory, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s/%s is missing", ErrDamaged, checkpointDirectory, name)
	} else if err != nil {
		return nil, fmt.Errorf("read %s/%s: %w", checkpointDirectory, name, err)
	}
	if hash := sha256.Sum256(content); !bytes.Equal(hash[:], expected) {
		return nil, fmt.Errorf("%w: %s/%s has %d bytes with SHA-256 %.8x, expected %.8x", ErrDamaged, checkpointDirectory, name, len(content), hash, expected)
	}
	return content, nil
}

// readCheckpoint returns a reader that releases each part once it is consumed.
func (a *Archive) readCheckpoint(ctx context.Context, checkpoint *pb.ArchiveCheckpoint) (io.Reader, error) {
	parts := make([]io.Reader, len(checkpoint.GetPartHashes()))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentPartReads)
	for index := range parts {
		group.Go(func() error {
			content, err := a.readPart(ctx, checkpoint, index)
			parts[index] = bytes.NewReader(content)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return io.MultiReader(parts...), nil
}
