package router

import (
	"context"
	"io"
)

// NewSectionReader gives random access to the bytes of a chunk of the pinned snapshot, as readers of
// Parquet and ZIP files need. Each Read and ReadAt is one OpenBytes, which ctx governs. ReadAt is
// safe for concurrent use.
func (q *Query) NewSectionReader(ctx context.Context, chunk *Chunk) (*io.SectionReader, error) {
	if err := q.checkChunk(chunk); err != nil {
		return nil, err
	}
	return io.NewSectionReader(chunkReaderAt{ctx, q, chunk}, 0, chunk.Size), nil
}

// chunkReaderAt relies on its io.SectionReader to keep each read within the chunk.
type chunkReaderAt struct {
	ctx   context.Context
	query *Query
	chunk *Chunk
}

func (r chunkReaderAt) ReadAt(buffer []byte, offset int64) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	reader, err := r.query.OpenBytes(r.ctx, r.chunk, offset, int64(len(buffer)))
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	return io.ReadFull(reader, buffer)
}
