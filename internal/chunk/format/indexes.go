package format

import (
	"archive/zip"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/fathom-archive/chunksched/internal/chunk/index"
)

// This file locates the indexes in a ZIP chunk. They are no tables.

// indexExtension follows the name of a table in the name of its index.
const indexExtension = ".index"

// IndexedTable is a table with the index that was built from its bytes.
type IndexedTable struct {
	Index  *index.Reader
	chunk  *io.SectionReader
	member *zip.File
}

// OpenIndex reads only the directory and the start of the index. It fails if the table has none, or one of other bytes.
func OpenIndex(chunk *io.SectionReader, tableName string) (*IndexedTable, error) {
	reader := &directoryReader{source: chunk}
	contents, err := readDirectory(reader, chunk.Size())
	if err != nil {
		return nil, err
	}
	return contents.openIndex(chunk, tableName)
}

func (d *zipDirectory) openIndex(chunk *io.SectionReader, tableName string) (*IndexedTable, error) {
	member := d.indexMembers[tableName]
	if member == nil {
		return nil, fmt.Errorf("the chunk has no index of table %.80q", tableName)
	}
	offset, err := locateMember(member, chunk.Size())
	if err != nil {
		return nil, err
	}
	number := d.findTable(tableName)
	opened, table := &IndexedTable{chunk: chunk, member: d.tableMembers[number]}, d.tables[number]
	if opened.Index, err = index.NewReader(
		io.NewSectionReader(chunk, offset, int64(member.CompressedSize64)),
	); err == nil {
		err = opened.Index.CheckTable(table.Size, table.Checksum, table.Format == Parquet)
	}
	if err != nil {
		return nil, fmt.Errorf("file %q: %w", member.Name, err)
	}
	return opened, nil
}

func (d *zipDirectory) findTable(name string) int {
	return slices.IndexFunc(d.tables, func(table Table) bool { return table.Name == name })
}

// LocateTable reads the table's local header, and returns the position of its bytes in the chunk.
func (t *IndexedTable) LocateTable() (offset, size int64, _ error) {
	offset, err := locateMember(t.member, t.chunk.Size())
	return offset, int64(t.member.CompressedSize64), err
}

// checkIndexes refuses a ZIP chunk with an index of other bytes. It accepts an
// encoding of a later release, which no reader of this one uses.
func checkIndexes(chunk *io.SectionReader) error {
	reader := &directoryReader{source: chunk}
	contents, err := readDirectory(reader, chunk.Size())
	if err != nil {
		return reader.classifyError(err)
	}
	for _, name := range slices.Sorted(maps.Keys(contents.indexMembers)) {
		// Each header has the limit of a directory.
		reader.byteCount.Store(-index.MaxHeaderSize)
		if _, err := contents.openIndex(
			io.NewSectionReader(reader, 0, chunk.Size()),
			name,
		); err != nil &&
			!errors.Is(err, index.ErrUnknownVersion) {
			return reader.classifyError(fmt.Errorf("%w; pack the directory of the tables again", err))
		}
	}
	return nil
}
