package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestClusterOfAnOldCAStartsItsChangeIDsFromTheClock(t *testing.T) {
	for age, expected := range map[time.Duration]time.Duration{30 * time.Minute: 0, 2 * time.Hour: 2 * time.Hour} {
		base := changeIDBase{credentialsDirectory: t.TempDir(), caCreatedAt: time.Now().Add(-age)}
		base.observeCluster("cluster")
		assert.InDelta(t, expected.Milliseconds(), base.getOffset(), float64(time.Minute.Milliseconds()))
	}
}
