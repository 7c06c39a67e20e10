package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/bench/loadreport"
	"github.com/fathom-archive/chunksched/internal/lab/bench/measure"
	"github.com/fathom-archive/chunksched/internal/lab/report"
)

// period counts from the start of the measured period.
type period struct{ from, to time.Duration }

func (p period) contains(at time.Duration) bool { return at >= p.from && at <= p.to }

func parsePeriod(text string) (p period, err error) {
	from, to, _ := strings.Cut(text, "-")
	if p.from, err = time.ParseDuration(from); err == nil {
		p.to, err = time.ParseDuration(to)
	}
	if err != nil || p.to <= p.from {
		return p, fmt.Errorf("invalid period %q: expected FROM-TO, such as 30s-4m", text)
	}
	return p, nil
}

// readResults returns the JSON values of each host's file of that name. At least one host must have it.
func readResults[T any](directory, name string) (valuesByHost [][]*T, _ error) {
	paths, _ := filepath.Glob(filepath.Join(directory, "*", name)) // An invalid pattern has no match.
	if len(paths) == 0 {
		return nil, fmt.Errorf("no directory in %s has the file %s", directory, name)
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		var values []*T
		for decoder := json.NewDecoder(strings.NewReader(string(text))); err == nil && decoder.More(); {
			values = append(values, new(T))
			err = decoder.Decode(values[len(values)-1])
		}
		if err != nil || len(values) == 0 {
			return nil, errors.Join(fmt.Errorf("%s is empty or invalid", path), err)
		}
		valuesByHost = append(valuesByHost, values)
	}
	return valuesByHost, nil
}

// summarizeResults returns an error after a violation, a wrong answer or an unsent query.
func summarizeResults(output io.Writer, directory string, periodTexts []string) error {
	reports, reportErr := readResults[report.Report](directory, reportFile)
	breakdowns, breakdownErr := readResults[measure.Breakdown](directory, breakdownFile)
	samples, samplesErr := readResults[sample](directory, samplesFile)
	shares, sharesErr := readResults[loadreport.Report](directory, loadFile)
	if err := errors.Join(reportErr, breakdownErr, samplesErr, sharesErr); err != nil {
		return err
	}
	load, err := loadreport.Merge(slices.Concat(shares...))
	if err != nil {
		return err
	}
	figures, start := reports[0][0], time.Unix(load.Plan.StartUnix, 0)
	if len(periodTexts) == 0 {
		periodTexts = []string{fmt.Sprint("0s-", time.Duration(len(load.Seconds))*time.Second)}
	}
	for _, text := range periodTexts {
		p, err := parsePeriod(text)
		if err != nil {
			return err
		}
		fmt.Fprintln(output, "period", text)
		printChanges(output, breakdowns[0][0], p)
		printResources(output, samples, start, p)
	}
	err = errors.Join(load.WriteText(output, false), figures.WriteText(output), load.Err(), figures.Queries.CheckSent())
	if count := figures.CountViolations(); count > 0 {
		err = errors.Join(err, fmt.Errorf("the bench host saw %d violations of the promises", count))
	}
	return err
}

// phase has, for each change, the seconds at which each of its downloads or gateways finished the phase.
type phase struct {
	name     string
	getTimes func(*measure.ChangeTrace) []float64
}

var phases = []phase{
	{"acknowledged", func(change *measure.ChangeTrace) []float64 { return []float64{change.Acknowledged} }},
	{"last byte from the origin", func(change *measure.ChangeTrace) (times []float64) {
		for _, download := range change.Downloads {
			times = append(times, download.LastByte)
		}
		return times
	}},
	{"served by gateways", func(change *measure.ChangeTrace) []float64 { return change.ServedTimes }},
}

func printChanges(output io.Writer, breakdown *measure.Breakdown, p period) {
	groups := map[string][]*measure.ChangeTrace{}
	for _, change := range breakdown.Changes {
		if name := change.Kind + " of " + change.Dataset; p.contains(
			time.Duration((change.Submitted - breakdown.MeasuredFrom) * float64(time.Second)),
		) {
			groups[name] = append(groups[name], change)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		var served []float64
		for _, change := range groups[name] {
			if change.Served != 0 {
				served = append(served, change.Served)
			}
		}
		fmt.Fprintf(output, "  %s: %s, %d unfinished\n", name, report.Summarize(served), len(groups[name])-len(served))
		for _, phase := range phases {
			var medians []string
			for _, share := range []float64{0, 0.5, 0.9, 1} {
				var quantiles []float64
				for _, change := range groups[name] {
					if times := slices.Sorted(slices.Values(phase.getTimes(change))); len(times) > 0 {
						quantiles = append(quantiles, times[min(len(times)-1, int(share*float64(len(times))))])
					}
				}
				medians = append(medians, fmt.Sprintf("%.2f", report.Summarize(quantiles).P50))
			}
			fmt.Fprintf(
				output,
				"    %s, median s of the first, half, 90%% and last: %s\n",
				phase.name,
				strings.Join(medians, ", "),
			)
		}
	}
}

func printResources(output io.Writer, samplesByHost [][]*sample, start time.Time, p period) {
	// values is by the hosts' roles, and then by the figure's name.
	values := map[string]map[string][]float64{}
	for _, samples := range samplesByHost {
		samples = slices.DeleteFunc(
			slices.Clone(samples),
			func(s *sample) bool { return !p.contains(s.Time.Sub(start)) },
		)
		if len(samples) < 2 {
			continue
		}
		first, last := samples[0], samples[len(samples)-1]
		if values[last.Roles] == nil {
			values[last.Roles] = map[string][]float64{}
		}
		figures := maps.Clone(last.Gauges)
		for index, s := range samples[1:] {
			for name, value := range s.Counters {
				figures[name] += max(0, value-samples[index].Counters[name]) / last.Time.Sub(first.Time).Seconds()
			}
		}
		for name, value := range figures {
			values[last.Roles][name] = append(values[last.Roles][name], value)
		}
	}
	for _, roles := range slices.Sorted(maps.Keys(values)) {
		fmt.Fprintf(output, "  %s hosts, median and maximum:\n", roles)
		for _, name := range slices.Sorted(maps.Keys(values[roles])) {
			distribution := report.Summarize(values[roles][name])
			fmt.Fprintf(output, "    %s: %.2f, %.2f\n", name, distribution.P50, distribution.Max)
		}
	}
}
