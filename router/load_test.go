package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestLoadDescribesOnlyRecentQueries(t *testing.T) {
	r := &Router{}
	for index := range 1000 {
		r.RecordQuery(time.Duration(index+1)*time.Millisecond, 2000, index%10 == 0)
	}
	load := r.load.measureLoad(nil, 5*time.Second)
	assert.InDelta(t, 200, load.GetQueryRate(), 0.01)
	assert.InDelta(t, 20, load.GetFailureRate(), 0.01)
	assert.InDelta(t, 400_000, load.GetByteRate(), 1)
	assert.InEpsilon(t, 0.5, load.GetMedianSeconds(), 0.1)
	assert.InEpsilon(t, 0.99, load.GetP99Seconds(), 0.1)
	assert.Nil(t, load.CacheHitRatio)

	r.RecordQuery(0, 0, false)
	r.RecordQuery(100*time.Hour, 0, false)
	load = r.load.measureLoad(nil, 10*time.Second)
	assert.InDelta(t, 0.4, load.GetQueryRate(), 0.01)
	assert.Zero(t, load.GetFailureRate())
	assert.Greater(t, load.GetP99Seconds(), float32(3600))
	assert.Zero(t, r.load.measureLoad(nil, 15*time.Second).GetP99Seconds())
}
