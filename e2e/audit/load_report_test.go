package audit

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// loadWindow counts the queries that started in a period, and those that ended in it. It omits abandoned ones.
type loadWindow struct{ startedCount, completeCount, completeBytes, shedCount, failedCount float64 }

func splitLoad(h *history, length time.Duration) []loadWindow {
	getIndex := func(at time.Duration) int { return int((at - h.Load.Start) / length) }
	end := h.Load.End
	for _, r := range h.Reads {
		end = max(end, r.End)
	}
	windows := make([]loadWindow, getIndex(end)+1)
	for _, r := range h.Reads {
		if r.IsAbandoned || r.Start < h.Load.Start {
			continue
		}
		windows[getIndex(r.Start)].startedCount++
		switch window := &windows[getIndex(r.End)]; {
		case r.IsComplete:
			window.completeCount++
			window.completeBytes += float64(r.Length)
		case r.isShed():
			window.shedCount++
		default:
			window.failedCount++
		}
	}
	return windows
}

func describeOutcome(r *read) string {
	kind := r.Kind
	if kind == readRows && r.To-r.From >= slotKeys {
		kind = "scan"
	}
	switch {
	case r.IsAbandoned:
		return "abandoned\t"
	case r.IsComplete:
		return "200 complete\t" + kind
	case r.Status == 0:
		return "no response\t" + kind
	case r.Code == "":
		return "200 aborted\t" + kind
	}
	return fmt.Sprintf("%d %s\t%s", r.Status, r.Code, kind)
}

// formatLoadReport gives the rates of each window, and the count and latency of each outcome.
func formatLoadReport(h *history) string {
	const windowSeconds = 2
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "the load started at %s\nsecond\tstarted/s\tcomplete/s\tMB/s\tshed/s\tfailed/s\t\n", h.Load.Start)
	for index, w := range splitLoad(h, windowSeconds*time.Second) {
		fmt.Fprintf(table, "%d\t", index*windowSeconds)
		for _, total := range []float64{w.startedCount, w.completeCount, w.completeBytes / 1e6, w.shedCount, w.failedCount} {
			fmt.Fprintf(table, "%.0f\t", total/windowSeconds)
		}
		fmt.Fprintln(table)
	}
	latencies := map[string][]time.Duration{}
	for _, r := range h.Reads {
		outcome := describeOutcome(r)
		latencies[outcome] = append(latencies[outcome], r.End-r.Start)
	}
	for _, s := range h.Submissions {
		if s.ServedSnapshot != 0 {
			latencies["served\tchange"] = append(latencies["served\tchange"], s.Wait.End-s.Wait.Start)
		}
	}
	fmt.Fprint(table, "\noutcome\tkind\tcount\tp50 ms\tp99 ms\tmax ms\t\n")
	for _, outcome := range slices.Sorted(maps.Keys(latencies)) {
		sorted := slices.Sorted(slices.Values(latencies[outcome]))
		fmt.Fprintf(table, "%s\t%d\t", outcome, len(sorted))
		for _, percentile := range []int{50, 99, 100} {
			fmt.Fprintf(table, "%.1f\t", sorted[(len(sorted)-1)*percentile/100].Seconds()*1000)
		}
		fmt.Fprintln(table)
	}
	table.Flush()
	return text.String()
}
