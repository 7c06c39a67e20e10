package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"os"
	"slices"

	"go.etcd.io/bbolt"
)

// The layout of Bolt's file format 2, in the machine's byte order.
type (
	pageHeader struct {
		ID           uint64
		Flags, Count uint16
		Overflow     uint32
	}
	// An element's KeyOffset is relative to the element.
	branchElement struct {
		KeyOffset, KeySize uint32
		ChildID            uint64
	}
	leafElement struct{ Flags, KeyOffset, KeySize, ValueSize uint32 }
	// A RootID of 0 means that the bucket's only page follows the header.
	bucketHeader struct{ RootID, Sequence uint64 }
)

const (
	branchPageFlag = 1
	leafPageFlag   = 2
	bucketLeafFlag = 1

	elementSize = 16
	// A meta page has an FNV-1a hash of this many bytes after them.
	metaFieldsSize = 56
)

// errMetaPageDamaged means that the file is valid, but may lack its latest transaction.
var errMetaPageDamaged = errors.New("one of the two meta pages has a wrong checksum")

// verifyDatabase checks the structure of a Bolt file, under convertPanic. Bolt's own
// check, which runs when a file opens for writing, can panic in a goroutine of its own
// or exhaust the memory.
func verifyDatabase(path string) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil || len(content) == 0 {
		return err
	}
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true})
	if err != nil {
		return err
	}
	defer database.Close()
	return database.View(func(transaction *bbolt.Tx) error {
		if int64(len(content)) < transaction.Size() {
			return fmt.Errorf("it has %d bytes, expected at least %d", len(content), transaction.Size())
		}
		verifier := treeVerifier{content: slices.Clip(content[:transaction.Size()]), pageSize: uint64(database.Info().PageSize), isReached: map[uint64]bool{}}
		if err := verifier.verifySubtree(uint64(transaction.Cursor().Bucket().Root())); err != nil {
			return err
		}
		return errors.Join(verifyMetaPage(content), verifyMetaPage(content[verifier.pageSize:]))
	})
}

func verifyMetaPage(page []byte) error {
	_, fields := decodeStruct[pageHeader](page)
	hash := fnv.New64a()
	hash.Write(fields[:metaFieldsSize])
	if hash.Sum64() != binary.NativeEndian.Uint64(fields[metaFieldsSize:]) {
		return errMetaPageDamaged
	}
	return nil
}

// treeVerifier walks the pages of one bucket in key order.
type treeVerifier struct {
	content   []byte
	pageSize  uint64
	isReached map[uint64]bool
	// lastKey includes the keys of branch pages, which repeat a leaf's first.
	lastKey, lastLeafKey []byte
}

func (v *treeVerifier) verifySubtree(id uint64) error {
	header, _ := decodeStruct[pageHeader](v.content[id*v.pageSize:])
	endID := id + uint64(header.Overflow) + 1
	if header.ID != id || endID*v.pageSize > uint64(len(v.content)) {
		return fmt.Errorf("page %d has the invalid header %+v", id, header)
	}
	for reachedID := id; reachedID < endID; reachedID++ {
		if v.isReached[reachedID] {
			return fmt.Errorf("page %d is used twice", reachedID)
		}
		v.isReached[reachedID] = true
	}
	return v.verifyPage(slices.Clip(v.content[id*v.pageSize : endID*v.pageSize]))
}

func (v *treeVerifier) verifyPage(page []byte) (err error) {
	header, elements := decodeStruct[pageHeader](page)
	verifyElement := v.verifyLeafElement
	if header.Flags == branchPageFlag && header.Count > 0 {
		verifyElement = v.verifyBranchElement
	} else if header.Flags != leafPageFlag {
		return fmt.Errorf("a page has the invalid header %+v", header)
	}
	// The first key follows the last element. A lowered count would hide the newest entries.
	if len(elements) >= elementSize && getFirstKeyOffset(header, elements) != uint32(header.Count)*elementSize {
		return fmt.Errorf("page %d has the wrong element count %d", header.ID, header.Count)
	}
	for range header.Count {
		elements, err = verifyElement(elements)
		if err != nil {
			return err
		}
	}
	return nil
}

// getFirstKeyOffset is zero for an empty page.
func getFirstKeyOffset(header pageHeader, elements []byte) uint32 {
	if header.Flags == branchPageFlag {
		element, _ := decodeStruct[branchElement](elements)
		return element.KeyOffset
	}
	element, _ := decodeStruct[leafElement](elements)
	return element.KeyOffset
}

func (v *treeVerifier) verifyBranchElement(encoded []byte) (rest []byte, err error) {
	element, rest := decodeStruct[branchElement](encoded)
	if err := v.verifyKeyOrder(encoded[element.KeyOffset:][:element.KeySize]); err != nil {
		return nil, err
	}
	return rest, v.verifySubtree(element.ChildID)
}

func (v *treeVerifier) verifyLeafElement(encoded []byte) (rest []byte, err error) {
	element, rest := decodeStruct[leafElement](encoded)
	pair := encoded[element.KeyOffset:]
	key, value := pair[:element.KeySize], pair[element.KeySize:][:element.ValueSize]
	if err := v.verifyKeyOrder(key); err != nil {
		return nil, err
	}
	v.lastLeafKey = key
	if element.Flags&bucketLeafFlag == 0 {
		return rest, nil
	}
	bucket, inlinePage := decodeStruct[bucketHeader](slices.Clip(value))
	nested := treeVerifier{content: v.content, pageSize: v.pageSize, isReached: v.isReached}
	if bucket.RootID == 0 {
		return rest, nested.verifyPage(inlinePage)
	}
	return rest, nested.verifySubtree(bucket.RootID)
}

func (v *treeVerifier) verifyKeyOrder(key []byte) error {
	if bytes.Compare(key, v.lastKey) < 0 || bytes.Equal(key, v.lastLeafKey) {
		return fmt.Errorf("key %.20q follows key %.20q", key, v.lastKey)
	}
	v.lastKey = key
	return nil
}

// decodeStruct panics if encoded is too short, as a slice expression does.
func decodeStruct[T any](encoded []byte) (value T, rest []byte) {
	size, err := binary.Decode(encoded, binary.NativeEndian, &value)
	if err != nil {
		panic(err)
	}
	return value, encoded[size:]
}
