package format

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	zipMagic = "PK\x03\x04"
	// MaxTableCount limits the tables of one chunk.
	MaxTableCount = 64
	// maxDirectoryReadSize bounds the memory that package zip allocates for a central directory.
	maxDirectoryReadSize = 256 << 10
	zipEncryptionFlag    = 1
	// zipTailSize covers the directory of MaxTableCount tables with ordinary names.
	zipTailSize        = 8 << 10
	maxHeaderReadCount = 8
	// tableSeparator ends the name of a table in the keys of a Schema.
	tableSeparator = "\x00"
)

// ErrInvalidZip means that a ZIP file is damaged, or that one of its files is no valid table.
var ErrInvalidZip = errors.New("invalid ZIP file of tables")

var tableNamePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,63}$`)

// Table is one file of a chunk in the format Zip.
type Table struct {
	Name string
	// Format is JSONLines or Parquet.
	Format pb.ChunkFormat
	// Offset and Size locate the table's bytes in the chunk.
	Offset, Size int64
	// Checksum is the CRC-32 in the directory. Like package zip, readers take zero for none.
	Checksum uint32
}

// GetFileName returns NAME.jsonl or NAME.parquet.
func (t Table) GetFileName() string { return t.Name + "." + GetName(t.Format) }

// Open returns the table's bytes, given those of its chunk.
func (t Table) Open(chunk io.ReaderAt) *io.SectionReader {
	return io.NewSectionReader(chunk, t.Offset, t.Size)
}

// RunningChecksum is an io.Writer that extends Value, the CRC-32 of Size bytes.
type RunningChecksum struct {
	Value uint32
	Size  int64
}

func (c *RunningChecksum) Write(data []byte) (int, error) {
	c.Value, c.Size = crc32.Update(c.Value, crc32.IEEETable, data), c.Size+int64(len(data))
	return len(data), nil
}

// CompareChecksum takes the CRC-32 of the table's bytes.
func (t Table) CompareChecksum(actual uint32) error {
	if actual != t.Checksum {
		return fmt.Errorf("%w: file %q differs from its checksum", ErrInvalidZip, t.GetFileName())
	}
	return nil
}

// IsZipFile reports whether a file that starts with prefix is a ZIP file of any contents.
func IsZipFile(prefix []byte) bool { return bytes.HasPrefix(prefix, []byte(zipMagic)) }

// addTable appends the table that a file name stands for.
func addTable(tables []Table, fileName string) ([]Table, error) {
	table := Table{Name: fileName[:max(strings.LastIndexByte(fileName, '.'), 0)], Format: GetByExtension(fileName)}
	switch {
	case table.Format == Unspecified || !tableNamePattern.MatchString(table.Name):
		return nil, fmt.Errorf("file %.80q is no table: expected NAME.parquet or NAME.jsonl, with a NAME of 1 to 64 letters, digits and \"_.-\"", fileName)
	case slices.ContainsFunc(tables, func(other Table) bool { return other.Name == table.Name }):
		return nil, fmt.Errorf("table %q has several files: expected one", table.Name)
	case len(tables) == MaxTableCount:
		return nil, fmt.Errorf("it has over %d tables", MaxTableCount)
	}
	return append(tables, table), nil
}

// directoryReader limits the bytes read, and tells a failure of the source from a defect of the file.
type directoryReader struct {
	source    io.ReaderAt
	byteCount atomic.Int64
	sourceErr atomic.Pointer[error]
}

func (r *directoryReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if r.byteCount.Add(int64(len(buffer))) > maxDirectoryReadSize {
		return 0, fmt.Errorf("its directory exceeds the limit of %d KiB", maxDirectoryReadSize>>10)
	}
	count, err := r.source.ReadAt(buffer, offset)
	if err != nil && err != io.EOF {
		r.sourceErr.Store(&err)
	}
	return count, err
}

// ListTables reads the directory of a ZIP file, and returns its tables by name.
func ListTables(file *io.SectionReader) ([]Table, error) { return listTables(file, 1) }

// ListPublishedTables is ListTables and CheckSingleArchive for a file with slow reads. It takes
// two round trips: one for the file's tail, and one for the local headers that precede the tail.
func ListPublishedTables(file *io.SectionReader) ([]Table, error) {
	tail := proof.CachedObject{Object: file, Data: make([]byte, min(file.Size(), zipTailSize))}
	tail.Start = file.Size() - int64(len(tail.Data))
	if _, err := io.ReadFull(io.NewSectionReader(file, tail.Start, zipTailSize), tail.Data); err != nil {
		return nil, err
	}
	file = io.NewSectionReader(&tail, 0, file.Size())
	tables, err := listTables(file, maxHeaderReadCount)
	if err != nil {
		return nil, err
	}
	return tables, CheckSingleArchive(file)
}

// listTables reads up to concurrency local headers at once.
func listTables(file *io.SectionReader, concurrency int) ([]Table, error) {
	reader := &directoryReader{source: file}
	contents, err := readDirectory(reader, file.Size())
	if err != nil {
		return nil, reader.classifyError(err)
	}
	var reads errgroup.Group
	reads.SetLimit(concurrency)
	for number, member := range contents.tableMembers {
		reads.Go(func() (err error) {
			contents.tables[number].Offset, err = locateMember(member, file.Size())
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, reader.classifyError(err)
	}
	slices.SortFunc(contents.tables, func(a, b Table) int { return strings.Compare(a.Name, b.Name) })
	return contents.tables, nil
}

// classifyError returns the failure of the source that has caused err, or else an ErrInvalidZip.
func (r *directoryReader) classifyError(err error) error {
	if sourceErr := r.sourceErr.Load(); sourceErr != nil {
		return *sourceErr
	}
	return fmt.Errorf("%w: %s", ErrInvalidZip, err.Error())
}

// zipDirectory is the central directory of a ZIP chunk.
type zipDirectory struct {
	// tables have no Offset, and correspond to tableMembers.
	tables       []Table
	tableMembers []*zip.File
	// indexMembers are by the name of their table.
	indexMembers map[string]*zip.File
}

func readDirectory(file io.ReaderAt, size int64) (*zipDirectory, error) {
	archive, err := zip.NewReader(file, size)
	if err != nil {
		return nil, err
	}
	d := &zipDirectory{indexMembers: map[string]*zip.File{}}
	// Tables that overlap would multiply the work of a validation.
	remainingSize := uint64(size)
	for _, member := range archive.File {
		// An index follows its table.
		if name, isIndex := strings.CutSuffix(
			member.Name,
			indexExtension,
		); isIndex && d.findTable(name) >= 0 &&
			d.indexMembers[name] == nil {
			d.indexMembers[name] = member
		} else if d.tables, err = addTable(d.tables, member.Name); err != nil {
			return nil, err
		} else {
			table := &d.tables[len(d.tables)-1]
			table.Size, table.Checksum, d.tableMembers = int64(
				member.CompressedSize64,
			), member.CRC32, append(
				d.tableMembers,
				member,
			)
		}
		if member.Method != zip.Store || member.Flags&zipEncryptionFlag != 0 || member.CompressedSize64 != member.UncompressedSize64 {
			return nil, fmt.Errorf("file %q is compressed or encrypted: publish the directory of the tables instead", member.Name)
		}
		if member.CompressedSize64 > remainingSize {
			return nil, newMemberSizeError(member)
		}
		remainingSize -= member.CompressedSize64
	}
	if len(d.tables) == 0 {
		return nil, errors.New("it has no table")
	}
	return d, nil
}

// locateMember reads the local header of a member, and returns the offset of its bytes.
func locateMember(member *zip.File, archiveSize int64) (int64, error) {
	offset, err := member.DataOffset()
	if err != nil {
		return 0, fmt.Errorf("file %q: %w", member.Name, err)
	}
	if offset < 0 || int64(member.CompressedSize64) > archiveSize-offset {
		return 0, newMemberSizeError(member)
	}
	return offset, nil
}

func newMemberSizeError(member *zip.File) error {
	return fmt.Errorf("the %d bytes of file %q exceed the archive", member.CompressedSize64, member.Name)
}

// annotateError names a ZIP file's table in a defect, and makes that an ErrInvalidZip.
func (t Table) annotateError(err error) error {
	if IsInvalid(err) && t.Name != "" {
		return fmt.Errorf("%w: %s: %s", ErrInvalidZip, t.GetFileName(), err.Error())
	}
	return err
}

// validateTables checks each table as it would a chunk of that table's format.
func validateTables(file *io.SectionReader, chunk *pb.ChunkSpec, keyField string) (summaries []*pb.TableSummary, _ error) {
	tables, err := ListTables(file)
	if err != nil {
		return nil, err
	}
	for _, table := range tables {
		spec := &pb.ChunkSpec{Start: chunk.GetStart(), End: chunk.GetEnd(), Size: table.Size, Format: table.Format}
		rowCount, err := validateTable(table.Open(file), spec, table.GetKeyField(keyField))
		if err != nil {
			return nil, table.annotateError(err)
		}
		summaries = append(summaries, table.Summarize(rowCount))
	}
	return summaries, checkIndexes(file)
}

func validateTable(file *io.SectionReader, spec *pb.ChunkSpec, keyField string) (rowCount int64, _ error) {
	if spec.Format == Parquet {
		summary, err := ValidateParquet(file, spec, keyField)
		return summary.RowCount, err
	}
	validator := NewValidator(spec, keyField)
	if _, err := io.CopyBuffer(validator, file, make([]byte, min(spec.Size+1, rows.MaxLineSize/4))); err != nil {
		return 0, err
	}
	result, err := validator.Finish(file)
	if err != nil {
		return 0, err
	}
	return result.Index.RowCount, nil
}

// readTableSchemas returns the format of each table under the key NAME + tableSeparator,
// and the type of each Parquet column under that key followed by the column's name.
// The leader calls it for every new chunk, so it also checks the indexes.
func readTableSchemas(file *io.SectionReader) (Schema, error) {
	tables, err := ListTables(file)
	if err != nil {
		return nil, err
	}
	schema := Schema{}
	for _, table := range tables {
		schema[table.Name+tableSeparator] = GetName(table.Format)
		if table.Format != Parquet {
			continue
		}
		columns, err := ReadSchema(table.Open(file), Parquet)
		if err != nil {
			return nil, table.annotateError(err)
		}
		for name, columnType := range columns {
			schema[table.Name+tableSeparator+name] = columnType
		}
		if schema.EstimateSize() > MaxSchemaSize {
			return nil, fmt.Errorf("%w: %s", ErrInvalidZip, schemaSizeMessage)
		}
	}
	return schema, checkIndexes(file)
}

func describeSchemaKey(key string) string {
	switch table, column, hasTable := strings.Cut(key, tableSeparator); {
	case !hasTable:
		return fmt.Sprintf("column %.80q", key)
	case column == "":
		return fmt.Sprintf("table %.80q", table)
	default:
		return fmt.Sprintf("column %.80q of table %.80q", column, table)
	}
}
