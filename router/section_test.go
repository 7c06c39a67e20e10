package router_test

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/router"
)

func TestSectionReaderReturnsEOFOnlyAtTheChunksEnd(t *testing.T) {
	r := startRouter(t, nil, router.Config{})
	query, chunk := r.pinNewest()
	section, err := query.NewSectionReader(t.Context(), chunk)
	require.NoError(t, err)
	expected, buffer := fakecluster.FormatRows(1, 0, 5000), make([]byte, 40000)

	_, err = section.ReadAt(buffer, 77)
	require.NoError(t, err)
	assert.Equal(t, expected[77:40077], buffer)

	byteCount, err := section.ReadAt(buffer, chunk.Size-8)
	require.ErrorIs(t, err, io.EOF)
	assert.Equal(t, expected[chunk.Size-8:], buffer[:byteCount])

	r.cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault {
		return fakecluster.Fault{Status: http.StatusInternalServerError}
	})
	_, err = section.ReadAt(buffer, 0)
	assert.ErrorIs(t, err, router.ErrUnavailable)
}
