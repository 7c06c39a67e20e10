package loadreport

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
)

// maxPrintedExamples keeps the text short. The report's file has every example.
const maxPrintedExamples = 8

// WriteText prints a row for each step, or for each second if isBySecond is set, and then the verdict.
func (r *Report) WriteText(output io.Writer, isBySecond bool) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "second\toffered/s\tanswered/s\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\tfailures")
	secondCount := r.Plan.StepSeconds
	if isBySecond {
		secondCount = 1
	}
	for first := 0; first < len(r.Seconds); first += secondCount {
		sum := newInterval()
		for _, second := range r.Seconds[first : first+secondCount] {
			sum.addInterval(second)
		}
		offeredRate := r.Plan.Rates[first/r.Plan.StepSeconds] * len(r.Shares) / r.Plan.ShareCount
		fmt.Fprintf(table, "%d\t%d\t%d\t", first, offeredRate, sumCounts(sum.Latencies)/int64(secondCount))
		for _, quantile := range []float64{0.5, 0.99, 0.999, 1} {
			fmt.Fprintf(table, "%.1f\t", 1000*sum.GetQuantile(quantile).Seconds())
		}
		fmt.Fprint(table, sumCounts(sum.Failures))
		for _, cause := range slices.Sorted(maps.Keys(sum.Failures)) {
			fmt.Fprintf(table, "; %s: %d", cause, sum.Failures[cause])
		}
		fmt.Fprintln(table)
	}
	fmt.Fprintf(
		table,
		"%d of %d shares: %d queries, %d wrong, %d failed (%d avoidable), %d unsent, %d violations\n",
		len(
			r.Shares,
		),
		r.Plan.ShareCount,
		r.CheckedCount,
		r.WrongCount,
		r.FailedCount,
		r.AvoidableCount,
		r.UnsentCount,
		sumCounts(r.Violations),
	)
	for _, example := range r.Examples[:min(len(r.Examples), maxPrintedExamples)] {
		fmt.Fprintln(table, example)
	}
	return table.Flush()
}
