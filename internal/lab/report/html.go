package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/fathom-archive/chunksched/internal/base/units"
)

//go:embed page.html
var pageSource string

// The plot area within each SVG image, which page.html sizes.
const (
	plotLeft, plotWidth = 70.0, 450.0
	plotTop, plotHeight = 20.0, 170.0
	tickCount           = 4
)

// promiseSummaries has the keys of Promises.
var promiseSummaries = map[string]string{
	"P1":  "A snapshot of the last grace window finds each chunk, unless all its workers crashed.",
	"P2":  "A snapshot shows one version of each chunk, and gateways never go backward.",
	"P3":  "A version becomes visible only at its full floor.",
	"P4":  "A published assignment survives, and a stale scheduler cannot publish.",
	"P5":  "A worker stays within its budget.",
	"P6":  "An answer is complete and from one snapshot, or an error.",
	"P7":  "No worker is assigned more than its capacity.",
	"P8":  "An acknowledged change is applied once, and survives the loss of every scheduler disk.",
	"P9":  "The promises hold with wrong clocks, and with empty or old disks.",
	"P10": "No worker can falsify a read, or fail one that another can serve.",
	"P11": "Partial failures and churn postpone no work without limit.",
	"P13": "Unless it opted out, a query starts on a snapshot of the last grace window.",
	"P14": "A follower's mirror equals the snapshot that its marker names.",
}

type plot struct {
	Title  string
	Lines  []plotLine
	YTicks []tick
}

type plotLine struct {
	Name, Path string
	ColorIndex int
	IsScatter  bool
}

// timeAxis spans the plot area with this many seconds.
type timeAxis float64

func (a timeAxis) getPosition(seconds float64) float64 {
	return plotLeft + plotWidth*min(1, seconds/float64(a))
}

func (a timeAxis) listTicks() (ticks []tick) {
	unitSeconds, unitName := 1.0, "s"
	switch {
	case a >= 3*3600:
		unitSeconds, unitName = 3600, "h"
	case a >= 5*60:
		unitSeconds, unitName = 60, "min"
	}
	step := roundUpStep(float64(a) / unitSeconds / (2 * tickCount))
	for index := 0.0; index*step*unitSeconds <= float64(a); index++ {
		ticks = append(
			ticks,
			tick{a.getPosition(index * step * unitSeconds), fmt.Sprintf("%.4g %s", index*step, unitName)},
		)
	}
	return ticks
}

type tick struct {
	Position float64
	Label    string
}

// metric extracts one line of a plot. NaN omits the sample, and a line with
// omissions is drawn as points.
type metric struct {
	name     string
	getValue func(Sample) float64
}

// WriteHTML writes one self-contained page with the figures and plots of the run.
func (r *Report) WriteHTML(w io.Writer) error {
	page, err := template.New("page").Parse(pageSource)
	if err != nil {
		return err
	}
	formatBytes := func(value float64) string { return units.FormatSize(int64(value)) }
	formatShare := func(value float64) string { return fmt.Sprintf("%.3g%%", 100*value) }
	formatCount := func(value float64) string { return fmt.Sprintf("%.6g", value) }
	plots := []plot{
		r.buildPlot("Change time", formatSeconds,
			metric{"correction p50", func(s Sample) float64 { return s.Corrections.omitIfEmpty().P50 }},
			metric{"correction max", func(s Sample) float64 { return s.Corrections.omitIfEmpty().Max }},
			metric{"event max", func(s Sample) float64 { return s.Bursts.omitIfEmpty().Max }}),
		r.buildPlot("Query latency", formatSeconds,
			metric{"p50", func(s Sample) float64 { return s.QueryLatency.omitIfEmpty().P50 }},
			metric{"p99", func(s Sample) float64 { return s.QueryLatency.omitIfEmpty().P99 }}),
		r.buildPlot("Worker fill by listed replicas", formatShare,
			metric{"mean", func(s Sample) float64 { return s.MeanFill }},
			metric{"max", func(s Sample) float64 { return s.MaxFill }},
			metric{"min", func(s Sample) float64 { return s.MinFill }}),
		r.buildPlot("Bytes", formatBytes,
			metric{"moved", func(s Sample) float64 { return float64(s.BytesMoved) }},
			metric{"required", func(s Sample) float64 { return float64(s.BytesRequired) }},
			metric{"retired", func(s Sample) float64 { return float64(s.RetiredBytes) }}),
		r.buildPlot("Chunks below floor", formatCount, metric{"chunks", func(s Sample) float64 { return float64(s.ChunksBelowFloor) }}),
		r.buildPlot("Watermark age", formatSeconds, metric{"age", func(s Sample) float64 { return s.WatermarkAgeSeconds }}),
	}
	plots = slices.DeleteFunc(plots, func(p plot) bool { return len(p.Lines) == 0 })
	events, markers := r.buildEvents(r.getTimeAxis())
	return page.Execute(w, map[string]any{
		"Scenario": r.Scenario, "Rows": r.formatRows(), "Plots": plots,
		"XTicks": r.getTimeAxis().listTicks(), "Events": events, "Markers": markers,
		"Promises": Promises, "PromiseSummaries": promiseSummaries,
	})
}

// omitIfEmpty returns NaN percentiles for a distribution without samples.
func (d Distribution) omitIfEmpty() Distribution {
	if d.Count == 0 {
		return Distribution{P50: math.NaN(), P99: math.NaN(), P999: math.NaN(), Max: math.NaN()}
	}
	return d
}

func (r *Report) getTimeAxis() timeAxis {
	seconds := r.duration.Seconds()
	for _, sample := range r.Series {
		seconds = max(seconds, sample.Seconds)
	}
	return timeAxis(seconds)
}

// buildPlot omits each metric without a value.
func (r *Report) buildPlot(title string, formatValue func(float64) string, metrics ...metric) plot {
	maxValue := 0.0
	for _, sample := range r.Series {
		for _, metric := range metrics {
			if value := metric.getValue(sample); value > maxValue {
				maxValue = value
			}
		}
	}
	maxValue = tickCount * roundUpStep(maxValue/tickCount)
	result := plot{Title: title}
	for index, metric := range metrics {
		line := r.buildLine(metric, maxValue)
		line.ColorIndex = index
		if line.Path != "" {
			result.Lines = append(result.Lines, line)
		}
	}
	for index := range tickCount + 1 {
		share := float64(index) / tickCount
		result.YTicks = append(result.YTicks, tick{plotTop + plotHeight*(1-share), formatValue(maxValue * share)})
	}
	return result
}

func (r *Report) buildLine(source metric, maxValue float64) plotLine {
	var points []string
	axis := r.getTimeAxis()
	for _, sample := range r.Series {
		if value := source.getValue(sample); !math.IsNaN(value) {
			points = append(points, fmt.Sprintf("%.1f,%.1f", axis.getPosition(sample.Seconds), plotTop+plotHeight*(1-value/maxValue)))
		}
	}
	line := plotLine{Name: source.name, IsScatter: len(points) < max(2, len(r.Series))}
	switch {
	case len(points) == 0:
	case line.IsScatter:
		// A segment without length is drawn as its round cap.
		line.Path = "M" + strings.Join(points, "h0M") + "h0"
	default:
		line.Path = "M" + strings.Join(points, " ")
	}
	return line
}

// roundUpStep returns the least of 1, 2, 2.5 or 5 times a power of ten that is
// at least step.
func roundUpStep(step float64) float64 {
	if step <= 0 {
		return 1
	}
	power := math.Pow(10, math.Floor(math.Log10(step)))
	for _, factor := range []float64{1, 2, 2.5, 5} {
		if factor*power >= step {
			return factor * power
		}
	}
	return 10 * power
}
