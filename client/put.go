package client

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Object is the content of a chunk, with its key range [Start, End).
type Object struct {
	Start, End int64
	// Content is read more than once, and must not change during Put.
	Content io.ReaderAt
	Size    int64
	// Format, if unspecified, is detected from the first bytes.
	Format pb.ChunkFormat
}

// PutOptions are the optional parts of Put.
type PutOptions struct {
	ChangeOptions
	// OnProgress, if not nil, receives the number of bytes uploaded so far. The
	// number decreases when a part is sent again.
	OnProgress func(uploadedBytes int64)
}

// Put validates an object, uploads it to the origin and submits it: as an append,
// or as a correction if a chunk has its range. Nothing is uploaded for a change
// that the scheduler would refuse, or in a dry run. Bytes that the range had before a
// later change are refused, unless options.Force is set.
func (c *Client) Put(ctx context.Context, dataset string, object Object, options PutOptions) (*pb.Change, error) {
	if object.Start >= object.End {
		return nil, fmt.Errorf("invalid range %d:%d: start must be less than end", object.Start, object.End)
	}
	definition, err := c.GetDataset(ctx, dataset)
	if err != nil {
		return nil, err
	}
	chunk, err := inspectObject(ctx, object, definition.KeyField)
	if err != nil {
		return nil, err
	}
	upload, err := c.createUpload(ctx, dataset, chunk)
	if err != nil {
		return nil, err
	}
	chunk.Url, options.newObjects = upload.Url, true
	if len(upload.Parts) > 0 && !options.DryRun {
		validation := options.ChangeOptions
		validation.DryRun = true
		if _, err := c.Submit(ctx, dataset, []*pb.ChunkSpec{chunk}, validation); err != nil {
			return nil, err
		}
		if err := c.storeObject(ctx, dataset, chunk, upload, object.Content, options.OnProgress); err != nil {
			return nil, fmt.Errorf("upload to the origin: %w", err)
		}
	}
	return c.Submit(ctx, dataset, []*pb.ChunkSpec{chunk}, options.ChangeOptions)
}

// inspectObject validates and hashes the content in one pass.
func inspectObject(ctx context.Context, object Object, keyField string) (*pb.ChunkSpec, error) {
	chunk := &pb.ChunkSpec{Start: object.Start, End: object.End, Size: object.Size, Format: object.Format}
	hash := sha256.New()
	content := &observedReader{ctx: ctx, source: io.NewSectionReader(object.Content, 0, object.Size), onRead: func(int64) {}}
	if _, err := rows.Validate(io.TeeReader(content, hash), chunk, keyField); err != nil {
		return nil, err
	}
	if content.readBytes != object.Size {
		return nil, fmt.Errorf("the content has %d bytes: expected %d", content.readBytes, object.Size)
	}
	chunk.Sha256 = hex.EncodeToString(hash.Sum(nil))
	return chunk, nil
}

// observedReader reports its position after each read, and stops when ctx ends.
type observedReader struct {
	ctx       context.Context
	source    io.Reader
	readBytes int64
	onRead    func(readBytes int64)
}

func (r *observedReader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	length, err := r.source.Read(buffer)
	r.readBytes += int64(length)
	r.onRead(r.readBytes)
	return length, err
}
