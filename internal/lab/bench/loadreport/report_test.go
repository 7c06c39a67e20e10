package loadreport_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/bench/loadreport"
)

var plan = loadreport.Plan{StartUnix: 100, Rates: []int{500, 600}, StepSeconds: 1, ShareCount: 2}

func TestMergedSharesEqualOneReport(t *testing.T) {
	whole, shares := loadreport.New(plan, 1, 2), []*loadreport.Report{loadreport.New(plan, 2), loadreport.New(plan, 1)}
	addQuery := func(share int, scheduled, latency time.Duration, failureCause string) {
		whole.AddQuery(scheduled, latency, failureCause)
		shares[share].AddQuery(scheduled, latency, failureCause)
	}
	// One share has only the slowest answers, so a mean of the shares' quantiles would be wrong.
	for index := range 1000 {
		addQuery(index/900, 0, time.Duration(index+1)*time.Millisecond, "")
	}
	addQuery(0, time.Second, time.Second, "timeout")
	addQuery(1, 2*time.Second, time.Second, "timeout")
	merged, err := loadreport.Merge(shares)
	require.NoError(t, err)
	assert.Equal(t, whole, merged)
	assert.InEpsilon(t, 500*time.Millisecond, merged.Seconds[0].GetQuantile(0.5), 0.02)
	assert.InEpsilon(t, time.Second, merged.Seconds[0].GetQuantile(1), 0.02)
	var text strings.Builder
	require.NoError(t, merged.WriteText(&text, false))
	assert.Regexp(t, `\n0 +500 +1000 .* 0\n1 +600 +0 .* 2; timeout: 2\n`, text.String())
}

func TestMergeRefusesReportsOfNoWholeLoad(t *testing.T) {
	laterPlan := plan
	laterPlan.StartUnix++
	first := loadreport.New(plan, 1)
	for expected, reports := range map[string][]*loadreport.Report{
		"shares [1]:":    {first},
		"shares [1 1]:":  {first, first},
		"have the plan":  {first, loadreport.New(laterPlan, 2)},
		"have 0 seconds": {{}},
	} {
		_, err := loadreport.Merge(reports)
		assert.ErrorContains(t, err, expected)
	}
}
