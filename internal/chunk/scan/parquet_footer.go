package scan

import (
	"errors"
	"io"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
)

// FooterCache holds one value for one file. Scans share the value, and never modify it.
type FooterCache interface {
	// GetFooter returns nil if there is none.
	GetFooter() any
	AddFooter(footer any, size int64)
}

// decodedTail has what the end of a Parquet file yields.
type decodedTail struct {
	tail   []byte
	footer *format.Footer
	schema format.SchemaNode
	// size estimates the memory.
	size int
}

func openParquet(j *job, file *io.SectionReader, footers FooterCache) (*parquetFile, format.SchemaNode, error) {
	decoded, err := loadTail(j, file, footers)
	if errors.Is(err, format.ErrInvalidParquet) {
		err = newError(ErrUnsupported, "%v", err)
	}
	if err != nil {
		return nil, format.SchemaNode{}, err
	}
	return &parquetFile{file: decoded.wrapFile(file), footer: decoded.footer}, decoded.schema, nil
}

func (d *decodedTail) wrapFile(file *io.SectionReader) *io.SectionReader {
	return io.NewSectionReader(tailReader{file, d.tail, file.Size() - int64(len(d.tail))}, 0, file.Size())
}

func loadTail(j *job, file *io.SectionReader, footers FooterCache) (*decodedTail, error) {
	if footers == nil {
		return readTail(j, file)
	}
	if decoded, isCached := footers.GetFooter().(*decodedTail); isCached {
		// The scan keeps it after an eviction.
		return decoded, j.addMemory(decoded.size)
	}
	decoded, err := readTail(j, file)
	if err == nil {
		footers.AddFooter(decoded, int64(decoded.size))
	}
	return decoded, err
}

func readTail(j *job, file *io.SectionReader) (*decodedTail, error) {
	tailLength := min(file.Size(), tailSize)
	// Unlike a result of allocateBytes, the tail outlasts the job.
	if err := j.addMemory(int(tailLength)); err != nil {
		return nil, err
	}
	decoded := &decodedTail{tail: make([]byte, tailLength)}
	if err := j.readRanges(file, byteRead{decoded.tail, file.Size() - tailLength}); err != nil {
		return nil, err
	}
	offset, size, err := format.LocateFooter(decoded.tail, file.Size())
	if err != nil {
		return nil, err
	}
	if err := j.addMemory(footerExpansion * int(size)); err != nil {
		return nil, err
	}
	footer := make([]byte, size)
	if err := j.readRanges(decoded.wrapFile(file), byteRead{footer, offset}); err != nil {
		return nil, err
	}
	decoded.size = int(tailLength) + footerExpansion*int(size)
	decoded.footer, decoded.schema, err = format.DecodeFooterAndSchema(footer)
	return decoded, err
}
