package gatewaycore

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSharesFinishTogether(t *testing.T) {
	const size = 8e6
	candidates := map[uint32]shareCandidate{1: {1, 0.02, 2.5e6}, 2: {2, 0.2, 10e6}, 3: {3, 0.1, 5e6}, 4: {4, 0.1, 1e4}}
	shares := divideSize([]shareCandidate{candidates[1], candidates[2], candidates[3], candidates[4]}, size)
	require.Len(t, shares, 3, "the trickling worker gets no share")
	assert.EqualValues(t, 2, shares[0].WorkerID)
	sum := 0.0
	for _, share := range shares {
		sum += share.Fraction
		assert.InDelta(t, 0.603, candidates[share.WorkerID].getFinishTime(share.Fraction*size), 0.001)
	}
	assert.InDelta(t, 1, sum, 1e-9)
}

func TestReadIsNotDividedWithoutGain(t *testing.T) {
	assert.Nil(t, divideSize([]shareCandidate{{1, 0.001, 1e9}, {2, 0.001, 1e9}}, 24e6))
	assert.Nil(t, divideSize([]shareCandidate{{1, 0.02, 60e6}, {2, 0.2, 2.5e6}}, 8e6))
	assert.Nil(t, divideSize([]shareCandidate{{1, 0.02, 1e6}}, 8e6))
}
