package queryserver_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/worker/queryserver"
)

func TestChecksumIsThatOfTheStoredBytes(t *testing.T) {
	var file bytes.Buffer
	require.NoError(t, format.PackTables(&file, formattest.BuildDirectory(map[string]string{"logs.jsonl": generateRows(0, 5000)})))
	tables, err := format.ListTables(io.NewSectionReader(bytes.NewReader(file.Bytes()), 0, int64(file.Len())))
	require.NoError(t, err)
	start, end := tables[0].Offset, tables[0].Offset+tables[0].Size
	damaged := strings.Replace(file.String(), `"text":"0`, `"text":"1`, 1)
	f := newFixture(t, queryserver.Config{}, file.String(), damaged)
	requestChecksum := func(version int, start, end int64, seed uint32) uint32 {
		response := f.sendRequest(http.MethodGet, fmt.Sprintf("%d/checksum?start=%d&end=%d&seed=%d", version, start, end, seed), "")
		require.Equal(t, http.StatusOK, response.Code, response.Body)
		return binary.BigEndian.Uint32(response.Body.Bytes())
	}
	expected := crc32.ChecksumIEEE([]byte(damaged[start:end]))
	require.NotEqual(t, tables[0].Checksum, expected)
	assert.Equal(t, expected, requestChecksum(2, start, end, 0))
	assert.Equal(t, expected, requestChecksum(2, 1000, end, requestChecksum(2, start, 1000, 0)))
	for _, query := range []string{"start=-1&end=1&seed=0", "start=0&end=9999999&seed=0", "start=0&end=1&seed=4294967296", "start=0&end=1"} {
		assert.Equal(t, http.StatusBadRequest, f.sendRequest(http.MethodGet, "1/checksum?"+query, "").Code, query)
	}

	// A read of either table would fail now: the first was validated at its download, and the second is cached.
	f.damageByte(t, 1, end/2)
	f.damageByte(t, 2, end/2)
	assert.Equal(t, tables[0].Checksum, requestChecksum(1, start, end, 0))
	assert.Equal(t, expected, requestChecksum(2, start, end, 0))
}
