package gatewaycore

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// predictWorkers takes a latency and a throughput for each worker. Their IDs are the indexes.
func predictWorkers(links ...[2]float64) (predictions []prediction) {
	for index, link := range links {
		predictions = append(predictions, prediction{workerID: uint32(index), latency: link[0], throughput: link[1]})
	}
	return predictions
}

func TestSharesFinishTogether(t *testing.T) {
	const size = 8e6
	links := [][2]float64{{0.02, 2.5e6}, {0.2, 10e6}, {0.1, 5e6}, {0.1, 1e4}}
	shares := divideSize(predictWorkers(links...), size, minSpreadGain)
	require.Len(t, shares, 3, "the trickling worker gets no share")
	assert.EqualValues(t, 1, shares[0].WorkerID)
	sum := 0.0
	for _, share := range shares {
		sum += share.Fraction
		assert.InDelta(t, 0.603, predictWorkers(links...)[share.WorkerID].getFinishTime(share.Fraction*size), 0.001)
	}
	assert.InDelta(t, 1, sum, 1e-9)
}

func TestReadIsNotDividedWithoutGain(t *testing.T) {
	for _, links := range [][][2]float64{{{0.001, 1e9}, {0.001, 1e9}}, {{0.02, 60e6}, {0.2, 2.5e6}}, {{0.02, 1e6}}} {
		assert.Nil(t, divideSize(predictWorkers(links...), 8e6, minSpreadGain))
	}
}
