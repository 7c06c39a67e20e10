package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// The leader reads each of these objects. With eight reads at a time, it would finish about 150 a second.
func TestSmallAppendsWithoutRootsDoNotQueueForTheirChecks(t *testing.T) {
	t.Parallel()
	text := `
name: rootless-appends
duration: 3s
settle: 5s
origin_first_byte: 50ms
gateways: 1
workers:
  - {name: standard, count: 300, capacity: 4GB, download_budget: 50GB/h}
appends: {rate: 2000/s}
queries: {rate: 10/s}
datasets:
  - {name: head, chunks: 1, chunk_size: 1kB, replicas: 3}
`
	result := runScenario(t, parseText(t, text), Options{Scale: ScaleSmall, OmitsRoots: true})
	assertPromisesKept(t, result)
	assert.Greater(t, result.AppendSeconds.Count, 5000)
	assert.Less(t, result.AppendSeconds.Max, 1.0)
}
