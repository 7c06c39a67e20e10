package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/base/tempfile"
	"github.com/fathom-archive/chunksched/internal/chunk/compaction"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file performs one compaction.

// exclusionTime is how long the compactor leaves chunks alone that it could not read or merge.
const exclusionTime = 10 * time.Minute

// compactChunks merges sources, or adds the indexes of a single one. Yielding to another change is no error.
func (k *compactor) compactChunks(ctx context.Context, sources []*pb.ChunkInfo) (hasProgressed bool, _ error) {
	if len(sources) == 1 {
		if lacksIndexes, err := k.lacksIndexes(ctx, sources[0]); !lacksIndexes {
			return false, err
		}
	}
	temporary, err := tempfile.Create()
	if err != nil {
		return false, err
	}
	defer temporary.Close()
	files, layouts, err := k.downloadSources(ctx, temporary, sources)
	if err != nil {
		return errors.As(err, new(unusableSourceError)), err
	}
	if len(slices.Compact(layouts)) > 1 {
		// The next selection knows the layouts.
		return true, nil
	}
	first := sources[0].Chunk
	content, size, err := compaction.Merge(ctx, files, first.Format, k.dataset)
	if err != nil {
		k.excludeVersions(sources...)
		return false, err
	}
	defer content.Close()
	// The head's appends take precedence. A patch needs one worker that holds every base.
	options := PutOptions{NoPatch: len(sources) > 1, ChangeOptions: ChangeOptions{
		compaction: true, Priority: pb.ChangePriority_CHANGE_PRIORITY_BULK, AllowEmpty: true, AllowShrink: true,
	}}
	if !options.NoPatch {
		options.Bases = []File{files[0]}
	}
	for _, source := range sources {
		options.ExpectedVersions = append(options.ExpectedVersions, source.Version)
	}
	object := Object{
		Start: first.Start, End: sources[len(sources)-1].Chunk.End, Content: content, Size: size, Format: first.Format,
	}
	change, err := k.client.Put(ctx, k.name, object, options)
	if err == nil {
		change, err = k.client.Wait(ctx, change.Id, nil)
	}
	if ended, hasEnded := errors.AsType[*ChangeError](err); errors.Is(err, ErrConflict) ||
		hasEnded && ended.Change.SupersededBy != 0 {
		return false, nil
	} else if err != nil {
		if hasEnded || errors.As(err, new(*RefusalError)) {
			k.excludeVersions(sources...)
		}
		return false, err
	}
	k.updateKnownVersion(&pb.ChunkInfo{Version: change.FirstVersion}, func(known *knownVersion) {
		if known.checkedIndexes = k.describeIndexes(); k.options.OnChange != nil {
			k.options.OnChange(change)
		}
	})
	return true, nil
}

func (k *compactor) excludeVersions(chunks ...*pb.ChunkInfo) {
	for _, info := range chunks {
		k.updateKnownVersion(info, func(known *knownVersion) { known.excludedUntil = time.Now().Add(exclusionTime) })
	}
}

// unusableSourceError is that of a chunk which the compactor has excluded, so that its neighbors can be merged.
type unusableSourceError struct{ error }

// downloadSources stores the verified bytes of sources in temporary, one after the other.
func (k *compactor) downloadSources(
	ctx context.Context, temporary *os.File, sources []*pb.ChunkInfo,
) (files []*io.SectionReader, layouts []uint64, _ error) {
	layouts = make([]uint64, len(sources))
	downloads, ctx := errgroup.WithContext(ctx)
	var end int64
	for index, source := range sources {
		offset, file := end, io.NewSectionReader(temporary, end, source.Chunk.Size)
		files, end = append(files, file), end+file.Size()
		downloads.Go(func() error {
			if err := k.reads.Acquire(ctx, 1); err != nil {
				return err
			}
			defer k.reads.Release(1)
			err := k.downloadSource(ctx, source, io.NewOffsetWriter(temporary, offset), file)
			if err == nil {
				layouts[index], err = compaction.ReadLayout(file, source.Chunk.Format)
			}
			isTransient := ctx.Err() != nil || errors.Is(err, ErrUnavailable) || errors.As(err, new(*RefusalError))
			if err != nil && !isTransient {
				k.excludeVersions(source)
				return unusableSourceError{fmt.Errorf("version %d: %w", source.Version, err)}
			}
			k.updateKnownVersion(source, func(known *knownVersion) { known.layout = layouts[index] })
			return err
		})
	}
	return files, layouts, downloads.Wait()
}

// downloadSource writes to output, of which copied is the other end.
func (k *compactor) downloadSource(ctx context.Context, source *pb.ChunkInfo, output io.WriterAt, copied File) error {
	if source.Chunk.Size == 0 {
		return nil
	}
	object := k.client.openOriginFile(ctx, source)
	if err := k.client.retry(ctx, []string{"the origin"}, new(atomic.Int64), func(_ int, timeout time.Duration) error {
		attemptContext, cancel := context.WithTimeout(ctx, k.client.config.RetryTimeout+
			timeout*time.Duration(object.Size()/requestBytesPerTimeout))
		defer cancel()
		return object.readRange(attemptContext, 0, object.Size(), func(body io.Reader) error {
			if _, err := io.CopyN(io.NewOffsetWriter(output, 0), body, object.Size()); err != nil {
				return transientError{error: err}
			}
			return nil
		})
	}); err != nil {
		return err
	}
	if !object.hasSameBytes(ctx, copied) {
		return fmt.Errorf("the object %s has other bytes than its version: repair it by publishing the chunk again",
			source.Chunk.Url)
	}
	return nil
}
