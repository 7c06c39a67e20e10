package format_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

// Only Client.Put gives such a column its type, and only beside a chunk that has one.
func TestImportedColumnOfNullsIsNoSchemaChange(t *testing.T) {
	testenv.ExpectFailure(t, "has the type NULL, expected STRING")
	assert.Empty(t, format.Schema{"memo": "NULL"}.DescribeDifference(format.Schema{"memo": "STRING"}))
}
