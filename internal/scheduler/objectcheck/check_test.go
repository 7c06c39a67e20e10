package objectcheck

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestOnlyAMissingObjectWithoutReferencesIsInconclusive(t *testing.T) {
	missing := &origin.Error{Kind: origin.KindObject}
	assert.True(t, isInconclusive(objectcore.Check{}, missing))
	assert.False(t, isInconclusive(objectcore.Check{References: []*pb.ChunkSpec{{}}}, missing), "a visible object is missing too")
	assert.False(t, isInconclusive(objectcore.Check{}, &origin.Error{Kind: origin.KindAccess}))
	assert.False(t, isInconclusive(objectcore.Check{}, http.ErrHandlerTimeout))
}
