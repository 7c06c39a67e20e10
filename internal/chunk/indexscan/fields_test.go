package indexscan

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/scan"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Pieces have no proof, so they must not decide whether the key range has a field.
func TestFalsePiecesNeitherHideNorCauseAnUnknownField(t *testing.T) {
	t.Parallel()
	var content strings.Builder
	for key := range 100 {
		member := ""
		if key == 5 || key == 60 || key == 95 {
			member = `,"sparse":1`
		}
		fmt.Fprintf(&content, `{"key":%d,"a":"x"%s}`+"\n", key, member)
	}
	chunks := []*storedChunk{newChunk(t, content.String(), "a")}
	for _, test := range []struct {
		name        string
		from, to    int64
		expectedErr error
		// declinesFirstPiece makes the gateway read the pages of the keys below 30.
		declinesFirstPiece bool
	}{
		{"no row has the field", 10, 50, scan.ErrUnknownField, false},
		{"only the second piece has the field", 10, 90, nil, true},
		{"the header shows that the second piece has the field", 10, 96, nil, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			current := parseCase(t, "a:x", "key sparse")
			current.From, current.To = test.from, test.to
			expected, err := comparePaths(t, current, chunks...)
			require.ErrorIs(t, err, test.expectedErr)

			scanIndex := func(chunk *storedChunk, query *Query, request scan.IndexRequest) (scan.IndexAnswer, error) {
				switch {
				case !request.IsPiece:
					target := &pb.ScanTarget{From: request.Keys.Start, To: request.Keys.End}
					return query.CheckAnswer(chunk.root, int64(len(chunk.data)), target, &pb.ScanAnswer{
						Outcome: pb.ScanOutcome_SCAN_OUTCOME_TOO_LONG,
						Pieces:  []*pb.ScanPiece{{From: target.From, Size: 1 << 20}, {From: 30, Size: 1 << 20}},
					})
				case test.declinesFirstPiece && request.Keys.End == 30:
					return scan.IndexAnswer{}, scan.ErrNeedsPages
				}
				return chunk.scanIndex(t, query, request)
			}
			actual, err := runScan(t, current, chunks, scanIndex)
			require.ErrorIs(t, err, test.expectedErr)
			assert.Equal(t, expected, actual)
		})
	}
}

func TestTableWithManyLongNamesIsIndexed(t *testing.T) {
	t.Parallel()
	nested := "1"
	for range 3 {
		var members []string
		for number := range 10 {
			members = append(members, fmt.Sprintf(`"%0128d":%s`, number, nested))
		}
		nested = "{" + strings.Join(members, ",") + "}"
	}
	chunk := newChunk(t, `{"key":1,"a":"x","state":`+nested+"}\n", "a")
	answer, err := comparePaths(t, parseCase(t, "a:x", "key"), chunk)
	require.NoError(t, err)
	assert.Equal(t, "{\"key\":1}\n", answer)
	assert.EqualValues(t, 1, chunk.rowsCount.Load())

	omittedField := fmt.Sprintf("state.%0128d.%0128d.%0128d", 8, 0, 0)
	answer, err = comparePaths(t, parseCase(t, "a:x "+omittedField+":1", "key"), chunk)
	require.NoError(t, err)
	assert.Equal(t, "{\"key\":1}\n", answer)
	assert.EqualValues(t, 1, chunk.pagesCount.Load())
}
