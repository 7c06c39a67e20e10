// Package blockowner lets the gateways of a site fetch a hot block through one of them, its owner, so that the
// block's holders send it once. journal/hot-blocks.md explains the design.
//
// A gateway posts a Block as JSON, over HTTP/2 and mutual TLS. The owner sends status 200 at once. The body
// has two big-endian uint32, the size of a worker's answer and that worker's ID, and then the unchanged answer with
// its Merkle proof, which the gateway verifies itself. An empty body means that the owner could not read the block.
package blockowner

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
)

const (
	// MaxBlockSize is the largest expected size of a block that is worth a request.
	MaxBlockSize = 1<<20 + 64<<10
	// MaxAnswerSize is the largest answer of an owner. It allows for an estimate that is too low.
	MaxAnswerSize = 2 << 20

	blockPath      = "/v1/block"
	maxRequestSize = 8 << 10
	prefixSize     = 8
)

// Key identifies an answer. It has everything on which the answer's validity depends.
type Key struct {
	Version uint64
	Root    proof.Root
	Size    int64
	// KeyField is empty for bytes. Otherwise, [From, To) is a range of that field's keys.
	KeyField string
	From, To int64
}

// Block is a request to an owner, whose snapshot may not have the version yet.
type Block struct {
	Key
	// Holders are the IDs of the version's replicas in the caller's snapshot.
	Holders []uint32
	// ExpectedSize is an estimate for rows.
	ExpectedSize int64
}

// Content reads the verified bytes or rows of a block. It must be closed.
type Content struct {
	unread []byte
	// WorkerID is the owner's claim.
	WorkerID    uint32
	account     memorybudget.Account
	chargedSize int
}

// Read returns io.EOF with the last bytes, so that the cache makes one block of a short answer.
func (c *Content) Read(buffer []byte) (int, error) {
	count := copy(buffer, c.unread)
	if c.unread = c.unread[count:]; len(c.unread) == 0 {
		return count, io.EOF
	}
	return count, nil
}

// Close releases the memory. It always returns nil.
func (c *Content) Close() error {
	c.account.TryResizeBuffer(c.chargedSize, 0)
	c.chargedSize = 0
	return nil
}

// errDeclined is no fault of the owner.
var errDeclined = errors.New("the owner has not read the block, or no memory is free for it")

func (k Key) validate() error {
	if k.From >= k.To || k.Size <= 0 || k.KeyField == "" && (k.From < 0 || k.To > k.Size) {
		return fmt.Errorf("invalid range [%d, %d) of an object of %d bytes", k.From, k.To, k.Size)
	}
	return nil
}

// decodeAnswer verifies an answer, and charges twice its size to account, for the content and the verifier's longest
// row. It fails with proof.ErrInvalid for a forged answer, and with errDeclined for an empty one.
func (k Key) decodeAnswer(answer io.Reader, account memorybudget.Account) (content *Content, err error) {
	var prefix [prefixSize]byte
	if _, err := io.ReadFull(answer, prefix[:]); err == io.EOF {
		return nil, errDeclined
	} else if err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(prefix[:]))
	if size > MaxAnswerSize {
		return nil, fmt.Errorf("%w: the answer has %d bytes, expected at most %d", proof.ErrInvalid, size, MaxAnswerSize)
	}
	if !account.TryResizeBuffer(0, 2*size) {
		return nil, errDeclined
	}
	content = &Content{WorkerID: binary.BigEndian.Uint32(prefix[4:]), account: account, chargedSize: 2 * size}
	data, err := k.verifyAnswer(io.LimitReader(answer, int64(size)), size)
	if err != nil {
		content.Close()
		return nil, err
	}
	content.unread = data
	return content, nil
}

func (k Key) verifyAnswer(answer io.Reader, size int) ([]byte, error) {
	var verifier io.Reader
	if k.KeyField == "" {
		verifier = proof.NewVerifier(answer, k.Root, k.Size, k.From, k.To)
	} else {
		query := rows.Query{Root: k.Root, Size: k.Size, KeyField: k.KeyField, From: k.From, To: k.To}
		verifier = rows.NewVerifier(answer, query)
	}
	// The content is no longer than the answer, so the buffer never grows.
	data := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
	_, err := data.ReadFrom(verifier)
	return data.Bytes(), err
}
