package objectcheck

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// compareWithReleasedChunk compares added with a chunk that has the schema_hash of v0.4.0. That is a
// removed chunk whose object is overwritten, or else a readable neighbor.
func compareWithReleasedChunk(t *testing.T, publishedType, addedType string, isOverwritten bool) error {
	published, added := format.Schema{"key": "INT64", "v": publishedType}, format.Schema{"key": "INT64", "v": addedType}
	references := []objectcore.Reference{{Spec: &pb.ChunkSpec{End: 10}, SchemaHash: published.ComputeHashWithoutDurations(), HasWrongObject: isOverwritten}}
	checker, check := &Checker{schemas: newSchemaCache()}, &objectcore.TableCheck{RemovedSchemas: references}
	if !isOverwritten {
		check = &objectcore.TableCheck{NeighborSchemas: references}
		checker.schemas.Add(objectIdentity{}, published)
	}
	return checker.compareSchemas(t.Context(), added, added.ComputeHash(), check)
}

func TestOverwrittenChunkOfAReleaseMatchesItsIntegersOf128Bits(t *testing.T) {
	assert.NoError(t, compareWithReleasedChunk(t, "INT(128,true)", "INT(128,true)", true))
	assert.Error(t, compareWithReleasedChunk(t, "STRING", "INT(128,true)", true))
	assert.Error(t, compareWithReleasedChunk(t, "INT64", "DURATION(unit=NANOS)", true))
	assert.ErrorIs(t, compareWithReleasedChunk(t, "FIXED_LEN_BYTE_ARRAY(16)", "INT(128,true)", false), errOtherSchema)
}

func TestPlainTypeDiffersFromTheArrowTypeOfAReleasedChunk(t *testing.T) {
	assert.ErrorIs(t, compareWithReleasedChunk(t, "INT(128,true)", "FIXED_LEN_BYTE_ARRAY(16)", false), errOtherSchema, "plain bytes are accepted")
	assert.ErrorIs(t, compareWithReleasedChunk(t, "DURATION(unit=NANOS)", "INT64", false), errOtherSchema, "plain integers are accepted")
}
