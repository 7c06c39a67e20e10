// Package tempfile creates temporary files that have no name, so that a crash leaves none behind.
package tempfile

import (
	"errors"
	"io"
	"os"
)

// Create returns an empty file in the directory for temporary files.
func Create() (*os.File, error) {
	file, err := os.CreateTemp("", "chunksched-")
	if err == nil {
		_ = os.Remove(file.Name())
	}
	return file, err
}

// CreateFrom returns a file with the bytes of source, and its size.
func CreateFrom(source io.Reader) (*os.File, int64, error) {
	file, err := Create()
	if err != nil {
		return nil, 0, err
	}
	size, err := io.Copy(file, source)
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, size, nil
}
