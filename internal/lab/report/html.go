package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"strings"

	"github.com/fathom-archive/chunksched/internal/base/units"
)

//go:embed page.html
var pageSource string

// The plot area within each SVG image, which page.html sizes.
const (
	plotLeft, plotWidth = 70.0, 450.0
	plotTop, plotHeight = 10.0, 170.0
	tickCount           = 4
)

type plot struct {
	Title          string
	Lines          []plotLine
	XTicks, YTicks []tick
}

type plotLine struct{ Name, Points string }

type tick struct {
	Position float64
	Label    string
}

// metric extracts one line of a plot. NaN omits the sample.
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
		r.buildPlot("Correction time", formatSeconds, getPercentileMetrics(func(s Sample) Distribution { return s.Corrections })...),
		r.buildPlot("Query latency", formatSeconds, getPercentileMetrics(func(s Sample) Distribution { return s.QueryLatency })...),
		r.buildPlot("Worker fill", formatShare,
			metric{"mean", func(s Sample) float64 { return s.MeanFill }},
			metric{"max", func(s Sample) float64 { return s.MaxFill }},
			metric{"min", func(s Sample) float64 { return s.MinFill }}),
		r.buildPlot("Bytes", formatBytes,
			metric{"moved", func(s Sample) float64 { return float64(s.BytesMoved) }},
			metric{"required", func(s Sample) float64 { return float64(s.BytesRequired) }},
			metric{"retired", func(s Sample) float64 { return float64(s.RetiredBytes) }}),
		r.buildPlot("Chunks below floor", formatCount, metric{"chunks", func(s Sample) float64 { return float64(s.ChunksBelowFloor) }}),
		r.buildPlot("Watermark lag", formatCount, metric{"commits", func(s Sample) float64 { return float64(s.WatermarkLag) }}),
	}
	return page.Execute(w, map[string]any{"Scenario": r.Scenario, "Rows": r.formatRows(), "Plots": plots})
}

func getPercentileMetrics(getDistribution func(Sample) Distribution) []metric {
	newMetric := func(name string, getPercentile func(Distribution) float64) metric {
		return metric{name, func(sample Sample) float64 {
			if distribution := getDistribution(sample); distribution.Count > 0 {
				return getPercentile(distribution)
			}
			return math.NaN()
		}}
	}
	return []metric{
		newMetric("p50", func(d Distribution) float64 { return d.P50 }),
		newMetric("p99", func(d Distribution) float64 { return d.P99 }),
	}
}

func (r *Report) buildPlot(title string, formatValue func(float64) string, metrics ...metric) plot {
	maxSeconds, maxValue := 1.0, 0.0
	for _, sample := range r.Series {
		maxSeconds = max(maxSeconds, sample.Seconds)
		for _, metric := range metrics {
			if value := metric.getValue(sample); value > maxValue {
				maxValue = value
			}
		}
	}
	maxValue = tickCount * roundUpStep(maxValue/tickCount)
	result := plot{Title: title}
	for _, metric := range metrics {
		var points strings.Builder
		for _, sample := range r.Series {
			if value := metric.getValue(sample); !math.IsNaN(value) {
				fmt.Fprintf(&points, "%.1f,%.1f ", plotLeft+plotWidth*sample.Seconds/maxSeconds, plotTop+plotHeight*(1-value/maxValue))
			}
		}
		result.Lines = append(result.Lines, plotLine{metric.name, points.String()})
	}
	for index := range tickCount + 1 {
		share := float64(index) / tickCount
		result.XTicks = append(result.XTicks, tick{plotLeft + plotWidth*share, formatSeconds(maxSeconds * share)})
		result.YTicks = append(result.YTicks, tick{plotTop + plotHeight*(1-share), formatValue(maxValue * share)})
	}
	return result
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
