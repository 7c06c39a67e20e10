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
func PackTables(output io.Writer, directory fs.FS) error { return packTables(output, directory, nil) }

// PackedFile is the output of PackIndexedTables.
type PackedFile interface {
	io.Writer
	io.ReaderAt
}

// PackIndexedTables is PackTables, and appends what buildIndexes returns for each table, unless
// that is nil. The tables that it gets are in output by then.
func PackIndexedTables(output PackedFile, directory fs.FS, buildIndexes func([]Table) ([][]byte, error)) error {
	return packTables(output, directory, buildIndexes)
}

// countingWriter counts the bytes of an archive.
type countingWriter struct {
	io.Writer
	size int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	w.size += int64(len(data))
	return w.Writer.Write(data)
}

func packTables(output io.Writer, directory fs.FS, buildIndexes func([]Table) ([][]byte, error)) error {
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
	counter := &countingWriter{Writer: output}
	archive := zip.NewWriter(counter)
	for number := range tables {
		table := &tables[number]
		if err := packTable(archive, table, directory, fileNames[table.Name]); err != nil {
			return fmt.Errorf("%s: %w", fileNames[table.Name], err)
		}
		if err := archive.Flush(); err != nil {
			return err
		}
		table.Offset = counter.size - table.Size
	}
	var indexes [][]byte
	if buildIndexes != nil {
		if indexes, err = buildIndexes(tables); err != nil {
			return err
		}
	}
	for number, content := range indexes {
		if content == nil {
			continue
		}
		member, err := createMember(archive, tables[number].Name+indexExtension)
		if err == nil {
			_, err = member.Write(content)
		}
		if err != nil {
			return err
		}
	}
	return archive.Close()
}

func createMember(archive *zip.Writer, name string) (io.Writer, error) {
	return archive.CreateHeader(&zip.FileHeader{
		Name:     name,
		Method:   zip.Store,
		Extra:    []byte(tablesSignature),
		Modified: time.Date(1980, time.January, 1, 0, 0, 0, 0, time.UTC),
	})
}

// packTable sets the table's Size and Checksum.
func packTable(archive *zip.Writer, table *Table, directory fs.FS, fileName string) error {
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
	member, err := createMember(archive, table.GetFileName())
	if err != nil {
		return err
	}
	var checksum RunningChecksum
	if _, err = io.CopyBuffer(
		io.MultiWriter(member, &checksum),
		content,
		make([]byte, packBufferSize),
	); err == nil &&
		content.N == 0 {
		return fmt.Errorf("it reaches the limit of an upload, %d bytes", int64(maxPackedTableSize))
	}
	table.Size, table.Checksum = checksum.Size, checksum.Value
	return err
}
