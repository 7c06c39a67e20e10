package report

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestTimeTicksAreRound(t *testing.T) {
	for seconds, expected := range map[timeAxis]string{
		0.65:  "0 s, 0.1 s, 0.2 s, 0.3 s, 0.4 s, 0.5 s, 0.6 s",
		90:    "0 s, 20 s, 40 s, 60 s, 80 s",
		2995:  "0 min, 10 min, 20 min, 30 min, 40 min",
		18000: "0 h, 1 h, 2 h, 3 h, 4 h, 5 h",
	} {
		var labels []string
		for _, tick := range seconds.listTicks() {
			labels = append(labels, tick.Label)
		}
		assert.Equal(t, expected, strings.Join(labels, ", "))
	}
}

func TestEachPromiseHasASummary(t *testing.T) {
	assert.ElementsMatch(t, Promises, slices.Collect(maps.Keys(promiseSummaries)))
}
