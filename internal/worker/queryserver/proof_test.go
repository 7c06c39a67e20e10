package queryserver_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/worker/queryserver"
)

func (f fixture) fetchProof(t *testing.T, format string, values ...any) io.Reader {
	response := f.sendRequest(http.MethodGet, fmt.Sprintf(format, values...), "")
	require.Equal(t, http.StatusOK, response.Code)
	require.EqualValues(t, response.Body.Len(), response.Result().ContentLength)
	return response.Body
}

func TestProofsVerify(t *testing.T) {
	const rowCount = 5000
	objects := []string{generateRows(0, rowCount), strings.ReplaceAll(generateRows(0, rowCount), "\n", "\r\n\r\n")}
	objects = append(objects, "\ufeff"+strings.TrimSpace(objects[1]))
	f := newFixture(t, queryserver.Config{}, objects...)
	for index, object := range objects {
		root, size := proof.Root(blake3.Sum256([]byte(object))), int64(len(object))
		for _, keys := range [][2]int64{{0, 0}, {0, 1}, {163, 164}, {164, 328}, {700, 700}, {1, rowCount - 1}, {4990, rowCount}} {
			from, to := keys[0], keys[1]
			expected := generateRows(int(from), int(to))
			body := f.fetchProof(t, "%d/rows-proof?from=%d&to=%d", index+1, from, to)
			answer, err := io.ReadAll(rows.NewVerifier(body, rows.Query{Root: root, Size: size, From: from, To: to}))
			require.NoError(t, err)
			assert.Equal(t, expected, string(answer))

			start, end := from*rowSize, to*rowSize
			answer, err = io.ReadAll(proof.NewVerifier(f.fetchProof(t, "%d/proof?start=%d&end=%d", index+1, start, end), root, size, start, end))
			require.NoError(t, err)
			assert.Equal(t, object[start:end], string(answer))
		}
	}
}

func TestRowsProofResumesAtAFileOffset(t *testing.T) {
	object := generateRows(0, 100)
	query := rows.Query{Root: blake3.Sum256([]byte(object)), Size: int64(len(object)), From: 10, To: 90, ResumeOffset: 50 * rowSize}
	body := newFixture(t, queryserver.Config{}, object).fetchProof(t, "1/rows-proof?from=10&to=90&start=%d", query.ResumeOffset)
	answer, err := io.ReadAll(rows.NewVerifier(body, query))
	require.NoError(t, err)
	assert.Equal(t, generateRows(50, 90), string(answer))
}

func TestInvalidProofRequests(t *testing.T) {
	f := newFixture(t, queryserver.Config{}, generateRows(0, 10), "opaque")
	for path, expected := range map[string]int{
		"1/proof?start=0": 400, "1/proof?start=-1&end=5": 400, "1/proof?start=6&end=5": 400, "1/proof?start=0&end=1001": 400,
		"1/rows-proof?from=0&to=1&start=900": 400, "1/rows-proof?from=0&to=1&start=-1": 400,
		"2/rows-proof?from=0&to=1": workerapi.StatusNotRows, "3/proof?start=0&end=1": workerapi.StatusNotHeld,
	} {
		assert.Equal(t, expected, f.sendRequest(http.MethodGet, path, "").Code, path)
	}
}
