package store

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"strings"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// digest computes the SHA-256, the block checksums and the index in one pass.
type digest struct {
	chunk     *pb.ChunkSpec
	sha256    hash.Hash
	validator *rows.Validator
	blockSize int64
	checksums []byte
	// blockChecksum covers the bytes of the unfinished block.
	blockChecksum uint32
	size          int64
}

func newDigest(chunk *pb.ChunkSpec, keyField string) *digest {
	return &digest{chunk: chunk, sha256: sha256.New(), validator: rows.NewValidator(chunk, keyField), blockSize: chooseBlockSize(chunk.GetSize())}
}

func (d *digest) consumeBytes(data []byte) {
	d.sha256.Write(data)
	// buildMetadata reports invalid rows, and only if the hash is right: a
	// damaged transfer must not be reported as a fault of the publisher's rows.
	_, _ = d.validator.Write(data)
	for len(data) > 0 {
		count := min(int64(len(data)), d.blockSize-d.size%d.blockSize)
		d.blockChecksum = crc32.Update(d.blockChecksum, castagnoli, data[:count])
		data = data[count:]
		if d.size += count; d.size%d.blockSize == 0 || d.size == d.chunk.GetSize() {
			d.checksums = binary.LittleEndian.AppendUint32(d.checksums, d.blockChecksum)
			d.blockChecksum = 0
		}
	}
}

// consumeFile reads file from the current size up to the offset end.
func (d *digest) consumeFile(file io.ReaderAt, end int64) error {
	if d.size >= end {
		return nil
	}
	buffer := readBuffers.Get().(*readBuffer)
	defer readBuffers.Put(buffer)
	for d.size < end {
		data := buffer[:min(int64(len(buffer)), end-d.size)]
		if _, err := file.ReadAt(data, d.size); err != nil {
			return err
		}
		d.consumeBytes(data)
	}
	return nil
}

func (d *digest) getSHA256() string { return hex.EncodeToString(d.sha256.Sum(nil)) }

// buildMetadata follows the last byte. Its errors match ErrInvalidObject.
func (d *digest) buildMetadata(version uint64) (*metadata, error) {
	if actual := d.getSHA256(); !strings.EqualFold(actual, d.chunk.GetSha256()) {
		return nil, fmt.Errorf("%w: its SHA-256 is %s, expected %s", ErrInvalidObject, actual, d.chunk.GetSha256())
	}
	index, err := d.validator.Finish()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidObject, err)
	}
	return &metadata{Copy: Copy{version, d.size}, sha256: [sha256.Size]byte(d.sha256.Sum(nil)), blockSize: d.blockSize, checksums: d.checksums, index: index}, nil
}
