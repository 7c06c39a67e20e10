package client

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/fathom-archive/chunksched/internal/base/tempfile"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
)

// PackTables returns the Object.Content and Object.Size of a chunk of several tables, which directory has as
// NAME.parquet or NAME.jsonl. Equal tables give equal bytes. The caller closes the temporary file, which deletes it.
func PackTables(directory fs.FS) (content *os.File, size int64, err error) {
	if content, err = tempfile.Create(); err != nil {
		return nil, 0, err
	}
	if err = format.PackTables(content, directory); err == nil {
		size, err = content.Seek(0, io.SeekCurrent)
	}
	if err != nil {
		return nil, 0, errors.Join(fmt.Errorf("pack the tables: %w", err), content.Close())
	}
	return content, size, nil
}
