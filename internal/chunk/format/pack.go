package format

import (
	"archive/zip"
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
)

const (
	// tablesSignature is an empty extra field. Detect requires it, so that other ZIP files stay opaque.
	tablesSignature = "CT\x00\x00"
	// A local file header has the length of the name at zipNameLengthOffset, and is followed by the name and the extra fields.
	zipNameLengthOffset, zipHeaderSize = 26, 30
	packBufferSize                     = 256 << 10
	// maxPackedTableSize is origin.MaxObjectSize.
	maxPackedTableSize = 1 << 40
)

func hasTablesSignature(prefix []byte) bool {
	if !IsZipFile(prefix) || len(prefix) < zipHeaderSize {
		return false
	}
	nameLength := binary.LittleEndian.Uint16(prefix[zipNameLengthOffset:])
	return bytes.HasPrefix(skipBytes(prefix[zipHeaderSize:], uint32(nameLength)), []byte(tablesSignature))
}

// PackTables writes the tables of a directory as a chunk in the format Zip. The bytes depend only on the
// tables' names and contents. It decompresses JSON Lines, and ignores hidden files and _SUCCESS.
func PackTables(output io.Writer, directory fs.FS) error {
	entries, err := fs.ReadDir(directory, ".")
	if err != nil {
		return err
	}
	var tables []Table
	fileNames := map[string]string{}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), ".") || entry.Name() == "_SUCCESS" {
			continue
		}
		if info, err := fs.Stat(directory, entry.Name()); err != nil {
			return err
		} else if !info.Mode().IsRegular() {
			return fmt.Errorf("%.80q is not a regular file: expected one file for each table", entry.Name())
		}
		if tables, err = addTable(tables, TrimCompressionExtension(entry.Name())); err != nil {
			return err
		}
		fileNames[tables[len(tables)-1].Name] = entry.Name()
	}
	if len(tables) == 0 {
		return errors.New("the directory has no table: expected files named NAME.parquet or NAME.jsonl")
	}
	slices.SortFunc(tables, func(a, b Table) int { return strings.Compare(a.Name, b.Name) })
	archive := zip.NewWriter(output)
	for _, table := range tables {
		if err := packTable(archive, table, directory, fileNames[table.Name]); err != nil {
			return fmt.Errorf("%s: %w", fileNames[table.Name], err)
		}
	}
	return archive.Close()
}

func packTable(archive *zip.Writer, table Table, directory fs.FS, fileName string) error {
	file, err := directory.Open(fileName)
	if err != nil {
		return err
	}
	defer file.Close()
	buffered := bufio.NewReaderSize(file, DetectionSize)
	prefix, err := buffered.Peek(DetectionSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if len(prefix) == 0 && TrimCompressionExtension(fileName) != fileName {
		return errors.New("it is truncated: a compressed file has a header, even if it has no rows")
	}
	content := &io.LimitedReader{R: buffered, N: maxPackedTableSize}
	if table.Format == JSONLines && IsCompressed(prefix) {
		decompressor, err := NewDecompressor(buffered, prefix)
		if err != nil {
			return err
		}
		defer decompressor.Close()
		// A small file of other contents can expand to fill the disk.
		content.R = io.TeeReader(decompressor, rows.NewSyntaxValidator())
	}
	member, err := archive.CreateHeader(&zip.FileHeader{
		Name: table.GetFileName(), Method: zip.Store, Extra: []byte(tablesSignature), Modified: time.Date(1980, time.January, 1, 0, 0, 0, 0, time.UTC),
	})
	if err != nil {
		return err
	}
	if _, err = io.CopyBuffer(member, content, make([]byte, packBufferSize)); err == nil && content.N == 0 {
		return fmt.Errorf("it reaches the limit of an upload, %d bytes", int64(maxPackedTableSize))
	}
	return err
}
