package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"

	"github.com/fathom-archive/chunksched/internal/base/tempfile"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/replacement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxComparedChunkCount bounds the reads of the origin for a merge of many chunks.
const maxComparedChunkCount = 32

// PackTables returns the Object.Content and Object.Size of a chunk of several tables, which directory has as
// NAME.parquet or NAME.jsonl. Equal tables give equal bytes. The caller closes the temporary file, which deletes it.
func PackTables(directory fs.FS) (content *os.File, size int64, err error) {
	if content, err = tempfile.Create(); err != nil {
		return nil, 0, err
	}
	if err = format.PackTables(content, directory); err == nil {
		size, err = content.Seek(0, io.SeekCurrent)
	}
	if err != nil {
		return nil, 0, errors.Join(fmt.Errorf("pack the tables: %w", err), content.Close())
	}
	return content, size, nil
}

// refuseSmallerTables makes the leader's comparison of each table's size before the upload.
// A replaced object that cannot be read is no reference: a correction must be able to replace it.
func (c *Client) refuseSmallerTables(ctx context.Context, replaced replacedChunks, chunk *pb.ChunkSpec, content File, onWarning func(string)) error {
	if chunk.Format != format.Zip {
		return nil
	}
	tables, err := format.ListTables(io.NewSectionReader(content, 0, content.Size()))
	listed, listingErr := replaced.listChunks()
	if err := cmp.Or(err, listingErr); err != nil {
		return err
	}
	listed = listed[:min(len(listed), maxComparedChunkCount)]
	formerTables, readErrs := make([][]format.Table, len(listed)), make([]error, len(listed))
	var group sync.WaitGroup
	for index, info := range listed {
		if info.Chunk.Format == format.Zip {
			group.Go(func() {
				formerTables[index], readErrs[index] = format.ListTables(io.NewSectionReader(c.openOriginFile(ctx, info), 0, info.Chunk.Size))
			})
		}
	}
	group.Wait()
	if err := cmp.Or(readErrs...); err != nil && onWarning != nil {
		onWarning(fmt.Sprintf("the sizes of the tables are not compared with those that they replace: %v", err))
	}
	added, former := replacement.TableSizes{}, replacement.TableSizes{}
	added.AddChunk(chunk, tables)
	for index, info := range listed {
		former.AddChunk(info.Chunk, formerTables[index])
	}
	return added.CompareWith(former)
}
