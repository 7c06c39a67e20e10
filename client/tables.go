package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/fathom-archive/chunksched/internal/base/tempfile"
	"github.com/fathom-archive/chunksched/internal/chunk/indexscan"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// PackOption configures PackTables.
type PackOption func(*packOptions)

type packOptions struct {
	ctx     context.Context
	dataset *pb.Dataset
}

// WithIndexes adds the indexes that a result of Client.GetDataset declares. Building them uses all
// processors, and ends with ctx.
func WithIndexes(ctx context.Context, dataset *pb.Dataset) PackOption {
	return func(options *packOptions) { options.ctx, options.dataset = ctx, dataset }
}

// PackTables returns the Object.Content and Object.Size of a chunk of several tables, which directory has as
// NAME.parquet or NAME.jsonl. Equal tables and indexes give equal bytes. The caller closes the temporary
// file, which deletes it.
func PackTables(directory fs.FS, options ...PackOption) (content *os.File, size int64, err error) {
	chosen := packOptions{ctx: context.Background()}
	for _, option := range options {
		option(&chosen)
	}
	if content, err = tempfile.Create(); err != nil {
		return nil, 0, err
	}
	if err = indexscan.PackTables(
		chosen.ctx,
		content,
		directory,
		chosen.dataset.GetKeyField(),
		chosen.dataset.GetIndexes(),
	); err == nil {
		size, err = content.Seek(0, io.SeekCurrent)
	}
	if err != nil {
		return nil, 0, errors.Join(fmt.Errorf("pack the tables: %w", err), content.Close())
	}
	return content, size, nil
}
