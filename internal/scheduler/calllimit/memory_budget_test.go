package calllimit

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestMemoryBudgetBoundsOperatorsAndRoles(t *testing.T) {
	budget := new(memorybudget.Budget)
	var reservations []*memoryReservation
	reserveAs := func(role pki.Role, operator string, byteCount int) error {
		identity := pki.Identity{Role: role, Name: fmt.Sprint("node-", len(reservations)), Operator: operator}
		reservations = append(reservations, &memoryReservation{budget: budget, scopes: listMemoryScopes(identity)})
		return reservations[len(reservations)-1].reserveBytes(byteCount)
	}
	for _, operator := range []string{"first", "second"} {
		for range maxOperatorMemory / maxNodeMemory {
			require.NoError(t, reserveAs(pki.RoleWorker, operator, maxNodeMemory))
		}
		require.ErrorContains(t, reserveAs(pki.RoleWorker, operator, 1<<20), operator)
	}
	// The role's total is exhausted. Each further operator has 8 MiB, up to 256 MiB in all.
	for index := range 32 {
		operator := fmt.Sprint("operator-", index)
		require.NoError(t, reserveAs(pki.RoleWorker, operator, 1<<20))
		require.NoError(t, reservations[len(reservations)-1].reserveBytes(7<<20+unaccountedMemory))
		require.ErrorContains(t, reserveAs(pki.RoleWorker, operator, 1<<20), "all workers")
	}
	require.ErrorContains(t, reserveAs(pki.RoleWorker, "third", 1<<20), "all workers")
	for range 2000 {
		require.NoError(t, reserveAs(pki.RoleWorker, "third", unaccountedMemory))
	}
	require.NoError(t, reserveAs(pki.RoleGateway, "", maxNodeMemory))
	for _, reservation := range reservations {
		reservation.releaseBytes()
	}
	assert.True(t, budget.IsEmpty())
}

func TestLargestImportFitsInMemoryLimit(t *testing.T) {
	change := &pb.ChangeRequest{}
	for key := range int64(1000) {
		change.Add = append(change.Add, &pb.ChunkSpec{Start: key, End: key + 1, Url: fmt.Sprintf("s3://archive/blocks/%d", key), Size: 5e8, Sha256: strings.Repeat("a", 64)})
	}
	binary, err := proto.Marshal(change)
	require.NoError(t, err)
	binaryElements, err := estimateBinaryElements(binary, change.ProtoReflect().Descriptor())
	require.NoError(t, err)
	text, err := protojson.Marshal(change)
	require.NoError(t, err)
	for size, elementBytes := range map[int]int{len(binary): binaryElements, len(text): estimateJSONElements(text)} {
		byteCount := memoryPerByte*size + elementBytes
		assert.Less(t, byteCount*maxSubmitBytes/size, maxClientMemory)
		assert.Less(t, byteCount*200, maxClientRoleMemory-maxClientMemory, "200,000 chunks fit beside any other caller")
	}
}
