package workercore

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSuccessiveUrgentDownloadsDoNotStarveAnUpload(t *testing.T) {
	h := startIdleWorker(t)
	for version := range uint64(30) {
		h.assignVersion(1+version, 3*testRate, reasonChange)
	}
	var uploaded int64
	for range 400 {
		uploaded += h.uploadBytes(testRate)
		h.advanceTime(h.settings.Cycle / 10)
	}
	assert.Greater(t, uploaded, int64(12*testRate))
	h.advanceTime(3 * h.settings.Cycle)
	assert.Zero(t, h.uploadBytes(testRate), "a later upload is preempted again")
}
