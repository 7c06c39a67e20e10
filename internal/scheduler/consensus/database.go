package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"sync"

	"github.com/hashicorp/go-msgpack/v2/codec"
	"github.com/hashicorp/raft"
	"go.etcd.io/bbolt"
)

const (
	entryBucket = "logs"
	valueBucket = "conf"
)

var errNeedsReopening = errors.New(logFileName + " is in an unknown state after a failed commit: restart this scheduler")

// database is a Bolt file in the layout of hashicorp/raft-boltdb, which older releases used.
// Each transaction also stores its ID and a checksum as its bucket's sequence number, which that library
// cannot. Without it, one flipped bit of a page number can select a valid, older copy of the page.
type database struct {
	bolt *bbolt.DB
	path string

	writeMutex sync.Mutex
	// unsynchronizedID is that of a failed commit whose meta page is in the page cache, or zero.
	unsynchronizedID int
	// permanentErr refuses every write once Bolt's list of free pages may differ from the file.
	permanentErr error
}

func openDatabase(path string) (*database, error) {
	// The freelist is large after a compaction; writing it would slow every commit.
	bolt, err := bbolt.Open(path, 0o600, &bbolt.Options{NoFreelistSync: true, FreelistType: bbolt.FreelistMapType})
	if err != nil {
		return nil, err
	}
	d := &database{bolt: bolt, path: path}
	// The last commit of an earlier process may have failed too.
	d.unsynchronizedID = d.readTransactionID()
	err = d.runTransaction(func(transaction *bbolt.Tx) error {
		firstName, _ := transaction.Cursor().First()
		isNew := firstName == nil
		// Older releases update no sequence number, also when they run after this one.
		hasChecksums := wasWrittenLast(transaction, entryBucket) || wasWrittenLast(transaction, valueBucket)
		return errors.Join(openBucket(transaction, entryBucket, isNew, hasChecksums), openBucket(transaction, valueBucket, isNew, hasChecksums))
	})
	if err != nil {
		return nil, errors.Join(err, bolt.Close())
	}
	return d, nil
}

// readTransactionID returns that of the newest meta page in the page cache, or zero if it is unreadable.
func (d *database) readTransactionID() (id int) {
	_ = d.bolt.View(func(transaction *bbolt.Tx) error { id = transaction.ID(); return nil })
	return id
}

// runTransaction replaces Bolt's Update, whose rollback after a panic reads the whole file in a
// goroutine that convertPanic does not cover.
func (d *database) runTransaction(update func(*bbolt.Tx) error) error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	transaction, err := d.bolt.Begin(true)
	if err != nil {
		return err
	}
	defer func() { _ = transaction.Rollback() }() // It fails only after Commit.
	if err := d.synchronizeMetaPages(transaction); err != nil {
		return err
	}
	if err := update(transaction); err != nil {
		return err
	}
	id := transaction.ID()
	d.permanentErr = errNeedsReopening // It remains if Commit panics.
	if err = transaction.Commit(); err != nil && d.readTransactionID() == id {
		d.unsynchronizedID = id
	}
	d.permanentErr = nil
	return err
}

// synchronizeMetaPages makes a failed commit durable. Bolt counts the pages of its predecessor
// as free, so next would otherwise overwrite the only transaction that survives a power loss.
func (d *database) synchronizeMetaPages(next *bbolt.Tx) error {
	if d.unsynchronizedID != 0 && d.unsynchronizedID != next.ID()-1 {
		d.permanentErr = errNeedsReopening // The kernel has evicted the meta page.
	}
	if d.unsynchronizedID == 0 || d.permanentErr != nil {
		return d.permanentErr
	}
	file, err := os.OpenFile(d.path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	// Linux marks a page as clean after a failed sync, so it must be written again.
	pages := make([]byte, 2*d.bolt.Info().PageSize)
	if _, err := file.ReadAt(pages, 0); err != nil {
		return err
	}
	if _, err := file.WriteAt(pages, 0); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	d.unsynchronizedID = 0
	return nil
}

// wasWrittenLast reports whether the previous transaction stored the bucket's checksum.
func wasWrittenLast(transaction *bbolt.Tx, name string) bool {
	bucket := transaction.Bucket([]byte(name))
	return bucket != nil && uint32(bucket.Sequence()>>32) == uint32(transaction.ID()-1)
}

func storeBucketChecksum(name string, bucket *bbolt.Bucket) error {
	return bucket.SetSequence(uint64(bucket.Tx().ID())<<32 | uint64(computeBucketChecksum(name, bucket)))
}

func openBucket(transaction *bbolt.Tx, name string, isNew, hasChecksum bool) error {
	if isNew {
		if _, err := transaction.CreateBucket([]byte(name)); err != nil {
			return err
		}
	}
	bucket := transaction.Bucket([]byte(name))
	if bucket == nil {
		return fmt.Errorf("%s lacks the bucket %q", logFileName, name)
	}
	if hasChecksum && uint32(bucket.Sequence()) != computeBucketChecksum(name, bucket) {
		return fmt.Errorf("the bucket %q of %s has a wrong checksum", name, logFileName)
	}
	return storeBucketChecksum(name, bucket)
}

// computeBucketChecksum covers all values, but only the last entry: verifyLog checks those before it.
func computeBucketChecksum(name string, bucket *bbolt.Bucket) uint32 {
	hash, cursor := crc32.New(checksumTable), bucket.Cursor()
	key, value := cursor.First()
	// Last does not return if the transaction has emptied a bucket of several pages.
	if name == entryBucket && key != nil {
		key, value = cursor.Last()
	}
	for ; key != nil; key, value = cursor.Next() {
		hash.Write(key)
		hash.Write(value)
	}
	return hash.Sum32()
}

func (d *database) Close() error { return d.bolt.Close() }

// readBucket returns a fault in Bolt's memory map as an error. In one of Raft's
// goroutines, it would end the process without the cause.
func (d *database) readBucket(name string, read func(*bbolt.Bucket) error) error {
	return convertPanic(func() error {
		return d.bolt.View(func(transaction *bbolt.Tx) error { return read(transaction.Bucket([]byte(name))) })
	})
}

func (d *database) updateBucket(name string, update func(*bbolt.Bucket) error) error {
	return d.runTransaction(func(transaction *bbolt.Tx) error {
		bucket := transaction.Bucket([]byte(name))
		if err := update(bucket); err != nil {
			return err
		}
		return storeBucketChecksum(name, bucket)
	})
}

func encodeUint64(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }

func (d *database) FirstIndex() (uint64, error) { return d.findIndex((*bbolt.Cursor).First) }

func (d *database) LastIndex() (uint64, error) { return d.findIndex((*bbolt.Cursor).Last) }

// findIndex returns 0 for an empty log.
func (d *database) findIndex(seek func(*bbolt.Cursor) (key, value []byte)) (index uint64, err error) {
	err = d.readBucket(entryBucket, func(bucket *bbolt.Bucket) error {
		if key, _ := seek(bucket.Cursor()); key != nil {
			index = binary.BigEndian.Uint64(key)
		}
		return nil
	})
	return index, err
}

func (d *database) readEntry(index uint64, entry *raft.Log) error {
	return d.readBucket(entryBucket, func(bucket *bbolt.Bucket) error {
		encoded := bucket.Get(encodeUint64(index))
		if encoded == nil {
			return raft.ErrLogNotFound
		}
		// A reader makes the decoder copy the bytes, which are valid only in the transaction.
		return codec.NewDecoder(bytes.NewReader(encoded), &codec.MsgpackHandle{}).Decode(entry)
	})
}

func (d *database) writeEntries(entries []*raft.Log) error {
	return d.updateBucket(entryBucket, func(bucket *bbolt.Bucket) error {
		for _, entry := range entries {
			stored := *entry // Raft shares the entry among its goroutines.
			stored.AppendedAt = computeStoredChecksum(entry)
			var encoded []byte
			if err := codec.NewEncoderBytes(&encoded, &codec.MsgpackHandle{}).Encode(&stored); err != nil {
				return err
			}
			if err := bucket.Put(encodeUint64(entry.Index), encoded); err != nil {
				return err
			}
		}
		return nil
	})
}

func (d *database) removeEntries(first, last uint64) error {
	return d.updateBucket(entryBucket, func(bucket *bbolt.Bucket) error {
		cursor := bucket.Cursor()
		for key, _ := cursor.Seek(encodeUint64(first)); key != nil && binary.BigEndian.Uint64(key) <= last; key, _ = cursor.Next() {
			if err := cursor.Delete(); err != nil {
				return err
			}
		}
		return nil
	})
}

// readValue returns nil if key is absent.
func (d *database) readValue(key string) (value []byte, err error) {
	err = d.readBucket(valueBucket, func(bucket *bbolt.Bucket) error {
		value = bytes.Clone(bucket.Get([]byte(key)))
		return nil
	})
	return value, err
}

func (d *database) writeValue(key string, value []byte) error {
	return d.updateBucket(valueBucket, func(bucket *bbolt.Bucket) error { return bucket.Put([]byte(key), value) })
}
