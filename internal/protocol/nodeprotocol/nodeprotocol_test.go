package nodeprotocol_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Nodes of different releases compare checksums, so these values are part of the protocol.
func TestHashEntryIsStable(t *testing.T) {
	assert.Zero(t, nodeprotocol.HashEntry(7, pb.ReplicaState_REPLICA_STATE_UNSPECIFIED, true))
	assert.Equal(t, uint64(0xa7914009ec98240a), nodeprotocol.HashEntry(1, pb.ReplicaState_REPLICA_STATE_ASSIGNED, false))
	assert.Equal(t, uint64(0x54777debc73a9d7e), nodeprotocol.HashEntry(1<<53-1, pb.ReplicaState_REPLICA_STATE_DROPPING, true))
}

func TestChecksumDetectsChangedAndSwappedStates(t *testing.T) {
	seen := map[uint64]bool{0: true}
	for version := range uint64(1000) {
		for state := pb.ReplicaState_REPLICA_STATE_ASSIGNED; state <= pb.ReplicaState_REPLICA_STATE_DROPPING; state++ {
			for _, replaced := range []bool{false, true} {
				hash := nodeprotocol.HashEntry(version, state, replaced)
				require.False(t, seen[hash], "version %d, state %s, replaced %t", version, state, replaced)
				seen[hash] = true
			}
		}
		const listed, retired = pb.ReplicaState_REPLICA_STATE_LISTED, pb.ReplicaState_REPLICA_STATE_RETIRED
		require.NotEqual(t,
			nodeprotocol.HashEntry(version, listed, false)+nodeprotocol.HashEntry(version+1, retired, false),
			nodeprotocol.HashEntry(version, retired, false)+nodeprotocol.HashEntry(version+1, listed, false))
	}
}

func TestPriorityOrder(t *testing.T) {
	var ranks []int
	for _, reason := range []pb.Reason{
		pb.Reason_REASON_UNAVAILABLE, pb.Reason_REASON_LAST_COPY, pb.Reason_REASON_CHANGE, pb.Reason_REASON_APPENDS,
		pb.Reason_REASON_REPAIR, pb.Reason_REASON_LARGE_CHANGE,
		pb.Reason_REASON_DRAIN, pb.Reason_REASON_HOT, pb.Reason_REASON_BULK_CHANGE, pb.Reason_REASON_BALANCE,
	} {
		ranks = append(ranks, nodeprotocol.GetPriority(reason))
	}
	assert.IsIncreasing(t, ranks)
}
