package parts

import (
	"bufio"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	"github.com/minio/crc64nvme"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/base/pipeline"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Object is the input of Describe.
type Object struct {
	// Chunk has the range and the size. An unspecified format is detected.
	Chunk *pb.ChunkSpec
	// Stream is read once. Content has the same bytes, and is read only for a Parquet or ZIP file.
	Stream   io.Reader
	Content  io.ReaderAt
	KeyField string
	// PartSize is the argument of GetCount.
	PartSize int64
}

// Describe validates an object, and returns a copy of its Chunk with the format, hashes, checksum, tables
// and parts. All come from one read, on several cores, so they describe the same bytes. If only the
// final checks fail, it returns the hashes with the error.
func Describe(ctx context.Context, object Object) (*pb.ChunkSpec, format.Result, error) {
	stream := bufio.NewReaderSize(object.Stream, format.DetectionSize)
	prefix, err := stream.Peek(format.DetectionSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, format.Result{}, err
	}
	chunk := proto.CloneOf(object.Chunk)
	chunk.Format, chunk.Parts, chunk.PartsDigest, chunk.Tables = cmp.Or(chunk.Format, format.Detect(prefix)), nil, "", nil
	validator, tree, checksum := format.NewValidator(chunk, object.KeyField), &proof.Builder{}, crc64nvme.New()
	cutter, err := newCutter(chunk, object.Content, object.KeyField, GetCount(chunk.Size, object.PartSize))
	if err != nil {
		return nil, format.Result{}, err
	}
	size, err := pipeline.Run(ctx, stream, chunk.Size, func(block []byte) error {
		_, err := validator.Write(block)
		return err
	}, func(block []byte) error {
		_, err := tree.Write(block)
		return err
	}, func(block []byte) error {
		cutter.consumeBytes(block)
		return nil
	}, func(block []byte) error {
		_, err := checksum.Write(block)
		return err
	})
	if err == nil && size != chunk.Size {
		err = fmt.Errorf("the content has %d bytes: expected %d", size, chunk.Size)
	}
	if err != nil {
		return nil, format.Result{}, err
	}
	root, _ := tree.Finish()
	chunk.Sha256, chunk.Root = hex.EncodeToString(cutter.objectHash.Sum(nil)), root.String()
	chunk.OriginChecksum = ComputeOriginChecksum(checksum.Sum64(), chunk.Sha256)
	result, err := validator.Finish(object.Content)
	if err == nil {
		chunk.Parts, chunk.Tables = cutter.finish(), result.Tables
		UpdateDigest(chunk)
	}
	return chunk, result, err
}

// ComputeOriginChecksum returns pb.ChunkSpec.OriginChecksum, given the object's CRC-64/NVME. It covers
// sha256Hex, so that a manifest whose hashes were edited cannot attest the former object.
func ComputeOriginChecksum(objectCRC uint64, sha256Hex string) uint64 {
	digest, _ := hex.DecodeString(sha256Hex) // An invalid hash gives a checksum that matches nothing.
	return crc64nvme.Update(objectCRC, digest)
}

// UpdateDigest sets the digest of a validated chunk, if it has parts.
func UpdateDigest(chunk *pb.ChunkSpec) {
	if len(chunk.Parts) > 0 {
		chunk.PartsDigest = ComputeDigest(chunk)
	}
}
