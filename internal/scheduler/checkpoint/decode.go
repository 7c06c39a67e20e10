package checkpoint

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"math"
	"strings"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Decode reads what Encode wrote.
func Decode(reader io.Reader) (state *placement.State, err error) {
	err = decodeFormat(reader, checkpointFormat, func(records *recordReader) error {
		stored, err := records.readCatalog()
		if err != nil {
			return err
		}
		loader := placement.NewLoader(stored)
		for ; !records.current.GetEnd(); records.advance() {
			if records.err != nil {
				return records.err
			}
			if err := loader.Add(records.current); err != nil {
				return err
			}
		}
		state, err = loader.Finish()
		return err
	})
	if err != nil {
		return nil, err
	}
	return state, nil
}

// DecodeCatalog reads what EncodeCatalog wrote.
func DecodeCatalog(reader io.Reader) (stored *catalog.Catalog, err error) {
	err = decodeFormat(reader, backupFormat, func(records *recordReader) (err error) {
		stored, err = records.readCatalog()
		return err
	})
	if err != nil {
		return nil, err
	}
	return stored, nil
}

// PeekVersion returns the format version of a checkpoint or a backup, and consumes nothing.
func PeekVersion(reader *bufio.Reader) (uint32, error) {
	format, version := peekFormat(reader)
	if format != checkpointFormat && format != backupFormat {
		return 0, catalog.Errorf(catalog.Invalid, "the data is not a chunksched backup or checkpoint")
	}
	return version, nil
}

// peekFormat returns an empty format for other data.
func peekFormat(reader *bufio.Reader) (format string, version uint32) {
	const maxLineLength = 40
	prefix, _ := reader.Peek(maxLineLength) // An incomplete line fails the next check.
	line, _, isComplete := strings.Cut(string(prefix), "\n")
	if _, err := fmt.Sscanf(line+"\n", formatLine, &format, &version); err != nil || !isComplete {
		return "", 0
	}
	return format, version
}

func decodeFormat(reader io.Reader, expectedFormat string, load func(*recordReader) error) error {
	buffered, maxVersion := bufio.NewReader(reader), uint32(catalog.MaxCommandVersion)
	if expectedFormat == backupFormat {
		maxVersion = catalog.BaseCommandVersion
	}
	switch format, version := peekFormat(buffered); {
	case format != expectedFormat:
		return catalog.Errorf(catalog.Invalid, "the data is not a chunksched %s", expectedFormat)
	case version < catalog.BaseCommandVersion || version > maxVersion:
		return catalog.Errorf(catalog.Invalid, "the %s has format version %d, and this release has version %d", format, version, maxVersion)
	}
	_, _ = buffered.ReadSlice('\n') // The line is buffered.
	if err := readRecords(buffered, load); err != nil {
		return catalog.Errorf(catalog.Invalid, "the %s is damaged: %v", expectedFormat, err)
	}
	return nil
}

func readRecords(compressed io.Reader, load func(*recordReader) error) error {
	records := &recordReader{checksum: crc32.NewIEEE(), reader: bufio.NewReader(s2.NewReader(compressed, s2.ReaderMaxBlockSize(blockBytes)))}
	records.advance()
	if err := load(records); err != nil {
		return err
	}
	if !records.current.GetEnd() {
		return fmt.Errorf("unexpected record type %T", records.current.GetRecord())
	}
	// The source reports an interrupted transfer at its end.
	trailer, err := io.ReadAll(io.LimitReader(records.reader, crc32.Size+1))
	if expected := records.checksum.Sum(nil); err == nil && !bytes.Equal(trailer, expected) {
		return fmt.Errorf("its checksum is %x, expected %x", trailer, expected)
	}
	return err
}

// recordReader has either a current record or an error.
type recordReader struct {
	reader   *bufio.Reader
	buffer   bytes.Buffer
	checksum hash.Hash32
	current  *pb.CheckpointRecord
	err      error
}

func (r *recordReader) advance() {
	if r.current, r.err = readRecord(r.reader, &r.buffer); r.err != nil {
		r.current = nil
	}
	r.checksum.Write(r.buffer.Bytes())
}

func (r *recordReader) readCatalog() (*catalog.Catalog, error) {
	loader := catalog.NewLoader()
	for ; r.current.GetCatalog() != nil; r.advance() {
		if err := loader.AddRecord(r.current.GetCatalog()); err != nil {
			return nil, err
		}
	}
	if r.err != nil {
		return nil, r.err
	}
	return loader.Finish()
}

// readRecord has no size limit, because one change can name every chunk of the catalog. Unlike
// protodelim, it grows buffer only as bytes arrive, so a damaged length allocates nothing.
func readRecord(reader *bufio.Reader, buffer *bytes.Buffer) (*pb.CheckpointRecord, error) {
	size, err := binary.ReadUvarint(reader)
	if err != nil {
		return nil, err
	}
	buffer.Reset()
	if _, err := io.CopyN(buffer, reader, int64(min(size, math.MaxInt64))); err != nil {
		return nil, err
	}
	record := &pb.CheckpointRecord{}
	return record, proto.Unmarshal(buffer.Bytes(), record)
}

// ReadCatalogHeader reads only the header of a backup. It returns nil for other data.
func ReadCatalogHeader(reader io.Reader) (header *pb.CatalogHeader) {
	// The unread records always give an error.
	_ = decodeFormat(reader, backupFormat, func(records *recordReader) error {
		header = records.current.GetCatalog().GetHeader()
		return nil
	})
	return header
}
