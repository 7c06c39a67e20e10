package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestBackupLacksACommitThatFollowsTheEndOfItsEpoch(t *testing.T) {
	const first, second = 1 << 40, 2 << 40
	header := &pb.CatalogHeader{LastNumber: second + 5, EpochEnds: []*pb.EpochEnd{
		{NextStart: first, LastNumber: 10}, {EpochStart: first, NextStart: second, LastNumber: first + 20},
	}}
	for number, expected := range map[uint64]bool{10: true, 11: false, first: true, first + 20: true, first + 21: false, second + 5: true, second + 6: false} {
		assert.Equal(t, expected, containsCommit(header, number), number)
	}
}
