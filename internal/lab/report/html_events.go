package report

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

const (
	// maxMarkersPerEvent keeps a frequently repeated event from hiding the plots. One
	// with more occurrences gets one marker that spans them all.
	maxMarkersPerEvent = 12
	// minLabelDistance is the width of a marker's number, in the units of the plot area.
	minLabelDistance = 18
)

// eventRow describes one event of the scenario file.
type eventRow struct {
	Number            int
	Time, Description string
}

// marker is one occurrence of an event on the time axis.
type marker struct {
	eventRow
	Position, Width float64
	// HasLabel is false where the number would overlap another.
	HasLabel bool
}

// buildEvents describes the scenario's events in time order, and the end of its duration.
func (r *Report) buildEvents(axis timeAxis) (rows []eventRow, markers []marker) {
	addMarker := func(start, end time.Duration) {
		position := axis.getPosition(start.Seconds())
		overlapsLabel := func(other marker) bool { return other.HasLabel && math.Abs(other.Position-position) < minLabelDistance }
		markers = append(markers, marker{rows[len(rows)-1], position, axis.getPosition(end.Seconds()) - position, !slices.ContainsFunc(markers, overlapsLabel)})
	}
	for _, event := range slices.SortedStableFunc(slices.Values(r.events), scenario.CompareEventTimes) {
		row := eventRow{len(rows) + 1, formatSeconds(event.At.Seconds()), event.Description}
		if event.Times > 1 {
			row.Time += fmt.Sprintf(", %d times, every %s", event.Times, formatSeconds(event.Every.Seconds()))
		}
		rows = append(rows, row)
		if event.Times > maxMarkersPerEvent {
			addMarker(event.At, event.At+time.Duration(event.Times-1)*event.Every+event.Duration)
			continue
		}
		for occurrence := range event.Times {
			start := event.At + time.Duration(occurrence)*event.Every
			addMarker(start, start+event.Duration)
		}
	}
	rows = append(rows, eventRow{len(rows) + 1, formatSeconds(r.duration.Seconds()), "end of changes and faults"})
	addMarker(r.duration, r.duration)
	return rows, markers
}
