package chunkstore

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"strings"

	"github.com/fathom-archive/chunksched/internal/base/pipeline"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// digest computes the SHA-256, the Merkle tree, the block checksums and the index in one pass.
type digest struct {
	order     *pb.DownloadOrder
	sha256    hash.Hash
	tree      proof.Builder
	validator *format.Validator
	claims    *parts.Verifier
	blockSize int64
	checksums []byte
	// blockChecksum covers the bytes of the unfinished block.
	blockChecksum uint32
	size          int64
}

func newDigest(order *pb.DownloadOrder) *digest {
	return &digest{
		order: order, sha256: sha256.New(), validator: format.NewValidator(order.Chunk, order.KeyField),
		claims: parts.NewVerifier(order), blockSize: chooseBlockSize(order.Chunk.Size),
	}
}

// getConsumers returns the parts of the digest, which share no state.
func (d *digest) getConsumers() [4]func(data []byte) {
	return [...]func([]byte){d.hashObject, d.hashBlocks, d.validateRows, d.verifyClaims}
}

func (d *digest) consumeBytes(data []byte) {
	for _, consume := range d.getConsumers() {
		consume(data)
	}
}

// consumeStream passes size bytes of source through stages and the digest, concurrently.
func (d *digest) consumeStream(ctx context.Context, source io.Reader, size int64, stages ...pipeline.Stage) error {
	for _, consume := range d.getConsumers() {
		stages = append(stages, func(data []byte) error {
			consume(data)
			return nil
		})
	}
	readSize, err := pipeline.Run(ctx, source, size, stages...)
	if err == nil && readSize < size {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (d *digest) hashObject(data []byte) { d.sha256.Write(data) }

// validateRows leaves its error to finish, which reports it only if the hash is right: a
// damaged transfer must not be reported as a fault of the publisher's rows.
func (d *digest) validateRows(data []byte) { _, _ = d.validator.Write(data) }

func (d *digest) verifyClaims(data []byte) { _, _ = d.claims.Write(data) }

func (d *digest) hashBlocks(data []byte) {
	_, _ = d.tree.Write(data) // It never fails.
	for len(data) > 0 {
		count := min(int64(len(data)), d.blockSize-d.size%d.blockSize)
		d.blockChecksum = crc32.Update(d.blockChecksum, castagnoli, data[:count])
		data = data[count:]
		d.size += count
		if d.size%d.blockSize == 0 || d.size == d.order.Chunk.Size {
			d.checksums = binary.LittleEndian.AppendUint32(d.checksums, d.blockChecksum)
			d.blockChecksum = 0
		}
	}
}

// consumeFile reads file from the current size up to the offset end.
func (d *digest) consumeFile(ctx context.Context, file io.ReaderAt, end int64) error {
	length := max(0, end-d.size)
	return d.consumeStream(ctx, io.NewSectionReader(file, d.size, length), length)
}

func (d *digest) getSHA256() string { return hex.EncodeToString(d.sha256.Sum(nil)) }

// finish follows the last byte, and returns the metadata and the contents of the tree file.
// file holds the consumed bytes. A defect of the object gives ErrInvalidObject.
func (d *digest) finish(version uint64, file io.ReaderAt) (*metadata, []byte, error) {
	chunk := d.order.Chunk
	actual := d.getSHA256()
	if !strings.EqualFold(actual, chunk.Sha256) {
		return nil, nil, fmt.Errorf("%w: its SHA-256 is %s, expected %s", ErrInvalidObject, actual, chunk.Sha256)
	}
	root, nodes := d.tree.Finish()
	if err := checkRoot(root, chunk); err != nil {
		return nil, nil, err
	}
	result, err := d.validator.Finish(file)
	if err == nil {
		err = cmp.Or(format.CompareStatedTables(chunk.Tables, result.Tables), d.claims.Finish(file, result.Index))
	}
	switch {
	case format.MayBePublished(err) && d.order.Published:
		// An earlier release has published the version unchecked, and it must remain repairable.
	case format.IsInvalid(err) || errors.Is(err, format.ErrOtherTables) || errors.Is(err, parts.ErrFalseClaim):
		return nil, nil, fmt.Errorf("%w: %w", ErrInvalidObject, err)
	case err != nil:
		return nil, nil, err
	case d.order.NeedsRows && result.IsEmpty && result.Format != format.Opaque:
		return nil, nil, fmt.Errorf("%w: it has no rows; to publish an empty chunk, set AllowEmpty (--allow-empty)", ErrInvalidObject)
	}
	sum := [sha256.Size]byte(d.sha256.Sum(nil))
	described := &metadata{Copy: Copy{version, d.size}, sha256: sum, blockSize: d.blockSize, checksums: d.checksums, index: result.Index}
	described.hasValidTables = err == nil && result.Format == format.Zip
	return described, encodeTree(sum, root, nodes), nil
}

func checkRoot(actual proof.Root, chunk *pb.ChunkSpec) error {
	if chunk.Root != "" && !strings.EqualFold(actual.String(), chunk.Root) {
		return fmt.Errorf("%w: its root (BLAKE3 hash) is %s, expected %s", ErrInvalidObject, actual, chunk.Root)
	}
	return nil
}
