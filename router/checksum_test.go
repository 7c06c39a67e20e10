package router_test

import (
	"hash/crc32"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

func TestChecksumsOfPartsGiveThatOfTheRange(t *testing.T) {
	r, query, chunk := pinParts(t)
	r.cluster.SetFaults(func(worker *fakecluster.Worker, _ uint64) (fault fakecluster.Fault) {
		if worker == r.cluster.Workers[0] {
			fault.Status = http.StatusBadRequest
		}
		return fault
	})
	whole := fakecluster.FormatRows(wholeVersion, partsStart, partsEnd)
	for _, margin := range []int64{0, 7, chunk.Size/2 - 1} {
		checksum, err := query.FetchChecksum(t.Context(), chunk, margin, chunk.Size-2*margin)
		require.NoError(t, err)
		assert.Equal(t, crc32.ChecksumIEEE(whole[margin:chunk.Size-margin]), checksum, margin)
	}
}
