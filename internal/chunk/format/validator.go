package format

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const maxSignatureSize = 4

// encodingsBySignature has the first bytes of files that are mistaken for JSON Lines.
var encodingsBySignature = map[string]string{
	"\xff\xfe": "UTF-16", "\xfe\xff": "UTF-16", parquetMagic: "Parquet",
	gzipMagic: "gzip", "\x28\xb5\x2f\xfd": "zstd", "BZh": "bzip2", "\xfd7zX": "xz", zipMagic: "ZIP",
}

// Result describes a validated object.
type Result struct {
	// Format is the declared format, or else the detected one.
	Format pb.ChunkFormat
	// Index is nil unless the format is JSONLines.
	Index *rows.Index
	// IsEmpty means that the object has no bytes or no rows.
	IsEmpty bool
	// Tables is the value of pb.ChunkSpec.Tables. It is nil for an opaque object.
	Tables []*pb.TableSummary
}

// IsInvalid reports whether err is a defect of an object, and not a failure to read it.
func IsInvalid(err error) bool {
	_, isLineError := errors.AsType[*rows.LineError](err)
	return isLineError || MayBePublished(err)
}

// MayBePublished reports whether err is a defect that an earlier release has not checked. A
// visible version with such a defect must remain repairable.
func MayBePublished(err error) bool {
	return errors.Is(err, ErrInvalidParquet) || errors.Is(err, ErrInvalidZip)
}

// DescribeKeys returns the value of chunk.ValidatedKeys after a validation with keyField.
func DescribeKeys(chunk *pb.ChunkSpec, keyField string) string {
	return fmt.Sprintf("%s:%d:%d", cmp.Or(keyField, rows.DefaultKeyField), chunk.GetStart(), chunk.GetEnd())
}

// OmitUnvalidatedRoot makes the leader read an object that may have rows, unless its publisher has
// validated those for its range and the key field of dataset. Only their holders would check them otherwise.
func OmitUnvalidatedRoot(chunk *pb.ChunkSpec, dataset *pb.Dataset) {
	if cmp.Or(chunk.GetFormat(), dataset.GetFormat()) != Opaque && chunk.GetValidatedKeys() != DescribeKeys(chunk, dataset.GetKeyField()) {
		chunk.Root, chunk.Parts, chunk.PartsDigest = "", nil, ""
	}
}

// Validator is an io.Writer that checks an object. Its result does not depend on how
// the bytes are split among writes.
type Validator struct {
	chunk     *pb.ChunkSpec
	keyField  string
	rows      *rows.Validator
	size      int64
	signature [maxSignatureSize]byte
}

// NewValidator returns a validator for the format, key range and size of chunk. It
// detects an unspecified format. An empty keyField selects rows.DefaultKeyField.
func NewValidator(chunk *pb.ChunkSpec, keyField string) *Validator {
	return &Validator{chunk: chunk, keyField: keyField, rows: rows.NewValidator(chunk, keyField)}
}

// Write consumes the next bytes. From the first invalid line on, it returns a *rows.LineError.
func (v *Validator) Write(data []byte) (int, error) {
	copy(v.signature[min(v.size, maxSignatureSize):], data)
	v.size += int64(len(data))
	count, err := v.rows.Write(data)
	return count, v.addEncodingHint(err)
}

// addEncodingHint names the cause of a *rows.LineError in an object that is not UTF-8 text.
func (v *Validator) addEncodingHint(err error) error {
	if err == nil {
		return nil
	}
	for signature, encoding := range encodingsBySignature {
		if bytes.HasPrefix(v.signature[:], []byte(signature)) {
			return fmt.Errorf("the file is %s, expected uncompressed JSON Lines in UTF-8: %w", encoding, err)
		}
	}
	return err
}

// Finish ends the object. It reads the prefix, and the contents of a Parquet or ZIP file, from
// object, which holds the bytes that were written. The Result is also valid with ErrInvalidParquet.
func (v *Validator) Finish(object io.ReaderAt) (Result, error) {
	index, err := v.rows.Finish()
	if err != nil {
		return Result{}, v.addEncodingHint(err)
	}
	if index != nil {
		return Result{Format: JSONLines, Index: index, IsEmpty: index.RowCount == 0, Tables: SummarizeRows(index.RowCount)}, nil
	}
	result := Result{Format: v.chunk.GetFormat(), IsEmpty: v.size == 0}
	if result.Format == Unspecified {
		prefix, err := ReadPrefix(object)
		if err != nil {
			return result, err
		}
		result.Format = Detect(prefix)
	}
	if result.Format == Zip {
		file := io.NewSectionReader(object, 0, v.size)
		tables, err := validateTables(file, v.chunk, v.keyField)
		if err == nil {
			err = checkZipContents(file, v.chunk, v.keyField)
		}
		if err == nil {
			result.IsEmpty, result.Tables = !HasRows(tables), tables
		}
		return result, err
	}
	if result.Format != Parquet {
		return result, nil
	}
	summary, err := ValidateParquet(io.NewSectionReader(object, 0, v.size), v.chunk, v.keyField)
	if err == nil {
		result.IsEmpty, result.Tables = !summary.HasRows, SummarizeRows(summary.RowCount)
		err = checkParquetContents(io.NewSectionReader(object, 0, v.size), v.chunk, v.keyField)
	}
	return result, err
}
