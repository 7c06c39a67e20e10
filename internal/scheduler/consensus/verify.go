package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"go.etcd.io/bbolt"
)

// verifyDatabase reads every page of a Bolt file. Opening a damaged one for
// writing rebuilds the freelist, which panics in a goroutine of its own.
func verifyDatabase(path string) error {
	info, err := os.Stat(path)
	if errors.Is(err, os.ErrNotExist) || err == nil && info.Size() == 0 {
		return nil
	}
	if err != nil {
		return err
	}
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true})
	if err != nil {
		return fmt.Errorf("open %s: %w", logFileName, err)
	}
	defer database.Close()
	return database.View(func(transaction *bbolt.Tx) error {
		if info.Size() < transaction.Size() {
			return fmt.Errorf("%s has %d bytes, expected at least %d", logFileName, info.Size(), transaction.Size())
		}
		return transaction.ForEach(verifyBucket)
	})
}

// verifyBucket checks that the keys ascend, and that the branch pages lead to each.
func verifyBucket(name []byte, bucket *bbolt.Bucket) error {
	var previous []byte
	return bucket.ForEach(func(key, _ []byte) error {
		if bytes.Compare(previous, key) >= 0 || bucket.Get(key) == nil {
			return fmt.Errorf("%s has the key %.20q out of order in bucket %.20q", logFileName, key, name)
		}
		previous = key
		return nil
	})
}
