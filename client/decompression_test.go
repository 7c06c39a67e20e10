package client

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestDecompressionStopsAtTheFirstInvalidLine(t *testing.T) {
	for text, message := range map[string]string{
		"a":               "line 1: the line exceeds the limit",
		"a\n":             "line 1: ",
		"{\"key\":100}\n": "line 1: key 100 is outside",
	} {
		// Only a reader that continues to the end finds the damaged frame.
		content := formattest.CompressZstd(strings.Repeat(text, 2*rows.MaxLineSize/len(text))) + "damaged"
		_, _, err := newObject(0, 10, content).openContent(t.Context(), &pb.Dataset{Format: format.JSONLines})
		require.ErrorContains(t, err, message)
	}
}
