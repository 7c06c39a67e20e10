package client

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestKeyedImportSetsNoFieldThatAReleasedLeaderRefuses(t *testing.T) {
	batches, err := buildBatches("events", []*pb.ChunkSpec{{End: 1}, {Start: 1, End: 2}}, ChangeOptions{IdempotencyKey: "job"})
	require.NoError(t, err)
	require.Len(t, batches[0].GetChanges(), 2)
	assert.Equal(t, "job", batches[0].GetImportKey())
	for field := range batches[0].GetChanges()[0].ProtoReflect().Range {
		assert.Less(t, proto.GetExtension(field.Options(), pb.E_SinceCommandVersion), uint32(3), field.Name())
	}
}
