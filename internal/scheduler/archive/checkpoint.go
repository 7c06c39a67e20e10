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

func getPartName(checkpoint *pb.ArchiveCheckpoint, index uint32) string {
	return fmt.Sprintf("%s-%s-%d", formatNumber(checkpoint.GetFirstSegment()), checkpoint.GetId(), index)
}

// WriteCheckpoint stores the output of encode, the catalog at sequence, to replace the
// segments up to head. The checkpoint has no effect until a segment names it.
func (a *Archive) WriteCheckpoint(ctx context.Context, head *Head, sequence uint64, encode func(io.Writer) error) (*pb.ArchiveCheckpoint, error) {
	checkpoint := &pb.ArchiveCheckpoint{FirstSegment: head.Number + 1, Id: rand.Text(), Sequence: sequence}
	hash, buffer := sha256.New(), bufio.NewWriterSize(&partWriter{ctx, a, checkpoint}, maxPartBytes)
	err := encode(io.MultiWriter(hash, buffer))
	if err == nil {
		err = buffer.Flush()
	}
	if err != nil {
		return nil, a.addURL(fmt.Errorf("write a checkpoint: %w", err))
	}
	checkpoint.Sha256 = hash.Sum(nil)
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
		err := w.archive.createObject(w.ctx, checkpointDirectory, getPartName(w.checkpoint, w.checkpoint.PartCount), bytes.Clone(part))
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return 0, err
		}
		w.checkpoint.PartCount++
		w.checkpoint.Size += int64(len(part))
	}
	return len(content), nil
}

func newMissingPartError(name string) error {
	return fmt.Errorf("%w: %s/%s is missing", ErrDamaged, checkpointDirectory, name)
}

func (a *Archive) checkPartsExist(ctx context.Context, checkpoint *pb.ArchiveCheckpoint) error {
	names, err := a.listNames(ctx, checkpointDirectory, "")
	if err != nil {
		return err
	}
	for index := range checkpoint.GetPartCount() {
		if name := getPartName(checkpoint, index); !slices.Contains(names, name) {
			return newMissingPartError(name)
		}
	}
	return nil
}

func (a *Archive) readCheckpoint(ctx context.Context, checkpoint *pb.ArchiveCheckpoint) ([]byte, error) {
	parts := make([][]byte, checkpoint.GetPartCount())
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentPartReads)
	for index := range checkpoint.GetPartCount() {
		group.Go(func() (err error) {
			name := getPartName(checkpoint, index)
			if parts[index], err = a.readObject(ctx, checkpointDirectory, name); errors.Is(err, fs.ErrNotExist) {
				return newMissingPartError(name)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	content := bytes.Join(parts, nil)
	if digest := sha256.Sum256(content); !bytes.Equal(digest[:], checkpoint.GetSha256()) {
		return nil, fmt.Errorf("%w: checkpoint %s has %d bytes with SHA-256 %.8x, expected %d with %.8x",
			ErrDamaged, checkpoint.GetId(), len(content), digest, checkpoint.GetSize(), checkpoint.GetSha256())
	}
	return content, nil
}
