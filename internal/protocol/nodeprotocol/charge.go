package nodeprotocol

import (
	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// These bound the files that a worker stores beside a chunk.
const (
	maxTreeHeaderBytes = 128
	// maxMetadataHeaderBytes includes the name of the key field.
	maxMetadataHeaderBytes = 512
	// The metadata has at most one checksum and one index entry for each metadataIntervalBytes of the chunk.
	metadataIntervalBytes = 4096
	checksumBytes         = 4
	indexEntryBytes       = 24
	maxIndexEntries       = 8192
)

// GetCopyCharge returns the share of a worker's capacity that a chunk of size bytes occupies: the
// blocks of its file, its Merkle tree and its metadata. Without a block size in spec, it is size.
// Copies with one SHA-256 are charged once. The replicated state calls it, so another formula
// needs a new command version.
func GetCopyCharge(spec *pb.WorkerSpec, size int64) int64 {
	if spec.GetBlockSize() == 0 {
		return size
	}
	return roundToBlocks(spec, size) + roundToBlocks(spec, maxTreeHeaderBytes+proof.GetTreeSize(size)) + GetMetadataCharge(spec, size)
}

// GetMetadataCharge returns the part of GetCopyCharge that copies with one SHA-256 do not share.
func GetMetadataCharge(spec *pb.WorkerSpec, size int64) int64 {
	if spec.GetBlockSize() == 0 {
		return 0
	}
	intervalCount := size/metadataIntervalBytes + 1
	return roundToBlocks(spec, maxMetadataHeaderBytes+intervalCount*checksumBytes+min(intervalCount, maxIndexEntries+1)*indexEntryBytes)
}

func roundToBlocks(spec *pb.WorkerSpec, fileSize int64) int64 {
	blockSize := int64(spec.GetBlockSize())
	return (fileSize + blockSize - 1) / blockSize * blockSize
}
