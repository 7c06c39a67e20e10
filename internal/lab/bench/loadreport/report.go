// Package loadreport holds the results of a load that several processes send. Every
// figure is a count, so the results of the processes merge exactly.
package loadreport

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/checker"
)

// bucketRatio is the ratio of consecutive bucket bounds, and so bounds a quantile's relative error.
const bucketRatio = 1.02

// Plan is the same in every process of one load.
type Plan struct {
	Scenario  string `json:"scenario"`
	Seed      uint64 `json:"seed"`
	StartUnix int64  `json:"start_unix"`
	// Rates has the queries per second of all shares together, for each step.
	Rates       []int `json:"rates"`
	StepSeconds int   `json:"step_seconds"`
	ShareCount  int   `json:"share_count"`
}

// Interval counts the short queries that were scheduled in one period.
type Interval struct {
	// Latencies counts the answers by bucket. Bucket n ends at bucketRatio^n microseconds.
	Latencies map[int]int64 `json:"latencies"`
	// Failures counts the other queries by cause.
	Failures map[string]int64 `json:"failures"`
}

// Report is the result of one share of a load, or of several.
type Report struct {
	Plan Plan `json:"plan"`
	// Shares count from 1.
	Shares  []int      `json:"shares"`
	Seconds []Interval `json:"seconds"`
	// The checker's counts include long scans.
	CheckedCount   int64            `json:"checked"`
	WrongCount     int64            `json:"wrong"`
	FailedCount    int64            `json:"failed"`
	AvoidableCount int64            `json:"failed_avoidable"`
	UnsentCount    int64            `json:"unsent"`
	Violations     map[string]int64 `json:"violations"`
	Examples       []string         `json:"examples"`
}

func newInterval() Interval {
	return Interval{Latencies: map[int]int64{}, Failures: map[string]int64{}}
}

// New returns a report without queries.
func New(plan Plan, shares ...int) *Report {
	report := &Report{Plan: plan, Shares: shares, Violations: map[string]int64{}}
	for range len(plan.Rates) * plan.StepSeconds {
		report.Seconds = append(report.Seconds, newInterval())
	}
	return report
}

// AddQuery counts a query by its scheduled time since the start. failureCause is empty for an answer.
func (r *Report) AddQuery(scheduled, latency time.Duration, failureCause string) {
	// A query can be scheduled between the end of the last step and the generator's stop.
	second := r.Seconds[min(max(0, int(scheduled/time.Second)), len(r.Seconds)-1)]
	if failureCause != "" {
		second.Failures[failureCause]++
		return
	}
	second.Latencies[int(math.Ceil(math.Log(float64(max(1, latency.Microseconds())))/math.Log(bucketRatio)))]++
}

// Merge returns the sum of reports, which must have every share of one plan exactly once.
func Merge(reports []*Report) (*Report, error) {
	if len(reports) == 0 {
		return nil, errors.New("there is no report to merge")
	}
	merged := New(reports[0].Plan)
	for _, report := range reports {
		if expected, actual := fmt.Sprintf("%+v", merged.Plan), fmt.Sprintf("%+v", report.Plan); actual != expected {
			return nil, fmt.Errorf("shares %v have the plan %s: expected %s", report.Shares, actual, expected)
		}
		if len(report.Seconds) != len(merged.Seconds) || len(report.Seconds) == 0 {
			return nil, fmt.Errorf("shares %v have %d seconds, which does not match the plan %+v", report.Shares, len(report.Seconds), report.Plan)
		}
		for index, second := range report.Seconds {
			merged.Seconds[index].addInterval(second)
		}
		merged.Shares, merged.Examples = append(merged.Shares, report.Shares...), append(merged.Examples, report.Examples...)
		merged.CheckedCount += report.CheckedCount
		merged.WrongCount += report.WrongCount
		merged.FailedCount += report.FailedCount
		merged.AvoidableCount += report.AvoidableCount
		merged.UnsentCount += report.UnsentCount
		addCounts(merged.Violations, report.Violations)
	}
	slices.Sort(merged.Shares)
	if count := merged.Plan.ShareCount; len(merged.Shares) != count || len(slices.Compact(slices.Clone(merged.Shares))) != count {
		return nil, fmt.Errorf("the reports have the shares %v: expected each of 1 to %d once", merged.Shares, count)
	}
	return merged, nil
}

// Err returns an error after a wrong answer, another violation or an unsent query. A failed query is none of these.
func (r *Report) Err() error {
	if r.WrongCount > 0 || sumCounts(r.Violations) > 0 {
		return fmt.Errorf("%d wrong answers; violations by promise: %v", r.WrongCount, r.Violations)
	}
	return checker.QueryCounts{Unsent: r.UnsentCount}.CheckSent()
}

func (i Interval) addInterval(other Interval) {
	addCounts(i.Latencies, other.Latencies)
	addCounts(i.Failures, other.Failures)
}

// GetQuantile returns the upper bound of the bucket that holds a quantile of the answers, or zero without answers.
func (i Interval) GetQuantile(quantile float64) time.Duration {
	rank := int64(math.Ceil(quantile * float64(sumCounts(i.Latencies))))
	for _, bucket := range slices.Sorted(maps.Keys(i.Latencies)) {
		if rank -= i.Latencies[bucket]; rank <= 0 {
			return time.Duration(math.Pow(bucketRatio, float64(bucket)) * float64(time.Microsecond))
		}
	}
	return 0
}

func addCounts[Key comparable](sums, counts map[Key]int64) {
	for key, count := range counts {
		sums[key] += count
	}
}

func sumCounts[Key comparable](counts map[Key]int64) (sum int64) {
	for _, count := range counts {
		sum += count
	}
	return sum
}
