package format_test

import (
	"encoding/binary"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
)

// stalledFile blocks the read of its footer until resume is closed.
type stalledFile struct {
	*strings.Reader
	stalled, resume chan struct{}
}

func (f stalledFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if len(buffer) > 1<<20 {
		close(f.stalled)
		<-f.resume
	}
	return f.Reader.ReadAt(buffer, offset)
}

func TestStalledFooterReadDelaysNoOtherSchema(t *testing.T) {
	const footerSize = 60 << 20
	text := "PAR1" + strings.Repeat("\x00", footerSize) + string(binary.LittleEndian.AppendUint32(nil, footerSize)) + "PAR1"
	large, results := stalledFile{strings.NewReader(text), make(chan struct{}), make(chan struct{})}, make(chan error, 2)
	readSchema := func(file *io.SectionReader) {
		_, err := format.ReadSchema(file, format.Parquet)
		results <- err
	}
	go readSchema(io.NewSectionReader(large, 0, large.Size()))
	<-large.stalled
	defer func() {
		close(large.resume)
		<-results
	}()
	go readSchema(openText(formattest.BuildParquet(t, 0, 2)))
	select {
	case err := <-results:
		require.NoError(t, err)
	case <-time.After(time.Minute):
		assert.Fail(t, "the small footer waits for the stalled read")
	}
}
