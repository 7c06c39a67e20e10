package measure

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSubtractHistogramsBoundsNewSamples(t *testing.T) {
	histogram := prometheus.NewHistogram(prometheus.HistogramOpts{Name: "h", Buckets: []float64{1, 2, 4, 8}})
	observe := func(values ...float64) *dto.Histogram {
		for _, value := range values {
			histogram.Observe(value)
		}
		var metric dto.Metric
		require.NoError(t, histogram.Write(&metric))
		return metric.Histogram
	}
	first, second, third := observe(0.5), observe(2.5), observe(1.5, 5)
	assert.Equal(t, []float64{2.5}, SubtractHistograms(second, first))
	assert.Equal(t, []float64{2, 6.5}, SubtractHistograms(third, second))
	assert.Empty(t, SubtractHistograms(first, third), "after a restart")
}
