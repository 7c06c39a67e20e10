package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// minimalText has three lines.
const minimalText = `duration: 1h
workers: [{name: standard, count: 6, capacity: 1GB, download_budget: 1MB/s, operators: 3}]
datasets: [{name: history, chunks: 20, chunk_size: 1MB}]
`

func mustParse(t testing.TB, text string) *Scenario {
	t.Helper()
	s, err := Parse([]byte(text))
	require.NoError(t, err)
	return s
}

func listScenarioFiles(t testing.TB) []string {
	paths, err := filepath.Glob("../../../scenarios/*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	return paths
}

func TestLoadAcceptsEveryScenarioFile(t *testing.T) {
	for _, path := range listScenarioFiles(t) {
		s, err := Load(path)
		require.NoError(t, err)
		assert.Equal(t, strings.TrimSuffix(filepath.Base(path), ".yaml"), s.Name)
	}
}

func TestParseConvertsUnits(t *testing.T) {
	s := mustParse(t, minimalText+`
config: {cycle: 200ms, grace_window: 1m, max_query_duration: 2m}
queries: {rate: 120/m, response_size: 1KiB, newest_first: true}
churn: {joins: 36/h}
events:
  - {at: 90s, action: crash_workers, operators: 1, duration: 1m, disk: old, disk_age: 5s, every: 10m, times: 2}
`)
	assert.Equal(t, 200*time.Millisecond, s.Settings.Cycle)
	assert.Equal(t, 6*time.Minute, s.Settle, "the default is twice the retention")
	assert.Equal(t, []WorkerClass{{Name: "standard", Count: 6, Capacity: 1e9, DownloadBudget: 1e6, DiskRate: 250e6, Operators: 3}}, s.Workers)
	assert.Equal(t, []Dataset{{Name: "history", Chunks: 20, ChunkSize: 1e6, Replicas: 3}}, s.Datasets)
	assert.Equal(
		t,
		Queries{
			Rate:         2,
			ResponseSize: 1024,
			Mix:          []QueryClass{{Share: 1, ResponseSize: 1024, MaxResponseSize: 1024}},
			Timeout:      10 * time.Second,
			NewestFirst:  true,
			LongChunks:   50,
			LongDuration: time.Minute,
		},
		s.Queries,
	)
	assert.InDelta(t, 0.01, s.Churn.Joins, 1e-12)
	assert.Equal(t, []Event{{
		At: 90 * time.Second, Action: CrashWorkers, Operators: 1, Duration: time.Minute, Disk: DiskOld, DiskAge: 5 * time.Second,
		Every: 10 * time.Minute, Times: 2, Select: SelectRandom, ChangedFraction: 1, Line: 9,
		Description: "crash_workers, operators: 1, duration: 1m, disk: old, disk_age: 5s",
	}}, s.Events)
}

func TestParseAcceptsALastOccurrenceAtTheDuration(t *testing.T) {
	s := mustParse(t, strings.Replace(minimalText, "1h", "3m", 1)+"events: [{at: 1.8s, every: 1.8s, times: 100, action: shift_popularity}]")
	assert.Equal(t, s.Duration, s.BuildTimeline()[99].At)
}

func TestParseIgnoresEncodingDetails(t *testing.T) {
	expected := mustParse(t, minimalText)
	assert.Equal(t, expected, mustParse(t, "\ufeff"+strings.ReplaceAll(minimalText, "\n", "\r\n")))
	assert.Equal(t, expected, mustParse(t, "---\n"+minimalText+"events:\nqueries:\n"))
}

func TestParseNamesTheKeyAndLine(t *testing.T) {
	for addition, expected := range map[string]string{
		"gateway: 3":                 `line 4: unknown key "gateway" in the scenario`,
		"duration: 2h":               `line 4: repeated key "duration"`,
		"queries:\n  joins: 1/s":     `line 5: unknown key "joins" in queries`,
		"config: {cycles: 1s}":       `line 4: unknown key "cycles" in config`,
		"config: {repair_delay: 1s}": `line 4: config: repair_delay 1s must be at least`,
		"schedulers: 5":              `line 4: schedulers: invalid value "5"`,
		"gateways: 0":                `line 4: gateways: value "0" is out of range`,
		"warmup: 10":                 `line 4: warmup: invalid value "10": expected a duration`,
		"queries: {rate: 10}":        `line 4: rate: invalid rate "10"`,
		"queries: {zipf: NaN}":       `line 4: zipf: value "NaN" is out of range`,
		"queries: [1]":               `line 4: queries must be a mapping`,
		"events: {at: 1s}":           `line 4: events: expected a list`,
		"corrections: {rate: 1e6/s}": `the limit is 5000000`,
		"---\nname: second":          `line 4: a scenario file holds one YAML document`,

		"queries: {long_fraction: 0.1, long_duration: 1h}": `long_duration 1h0m0s exceeds max_query_duration 30m0s`,
		"events: [{at: 1s}]":                                                 `line 4: missing key "action"`,
		"events: [{at: 1s, action: crash}]":                                  `line 4: action: invalid value "crash"`,
		"events:\n- at: 1s\n  action: drain_workers\n  delay: 1s":            `line 7: unknown key "delay" in a drain_workers event`,
		"events: [{at: 1s, action: lag_workers, count: 1, duration: 1s}]":    `line 4: missing key "delay"`,
		"events: [{at: 1s, action: drain_workers}]":                          `exactly one of the keys count and operators`,
		"events: [{at: 1s, action: shift_popularity, every: 1s}]":            `every and times must be given together`,
		"events: [{at: 1s, action: shift_popularity, every: 1h, times: 2}]":  `line 4: the last occurrence of shift_popularity, at 3601s`,
		"events: [{at: 1s, action: crash_workers, count: 1, disk: empty}]":   `disk: empty needs the key duration`,
		"events: [{at: 1s, action: crash_workers, count: 1, disk: old}]":     `disk_age must be given together`,
		"events: [{at: 1s, action: join_workers, count: 1, class: large}]":   `line 4: class: no worker class is named "large"`,
		"events: [{at: 1s, action: append_chunks, count: 1, dataset: logs}]": `line 4: dataset: no dataset is named "logs"`,

		"events: [{at: 1s, action: revert_change}]":                         `line 4: revert_change needs an earlier correct_chunks event`,
		"events: [{at: 1s, action: partition_site, site: a, duration: 1s}]": `line 4: site: no site is named "a"`,
		"events: [{at: 1s, action: break_disks, count: 1, duration: 1s}]":   `line 4: missing key "mode"`,
		"corrections: {changed_fraction: 2}":                                `line 4: changed_fraction: value "2" is out of range`,
		"sites: [{name: a, share: 0}]":                                      `line 4: sites must list at least one site with a share`,
		"sites: [{name: a, share: 1}, {name: a, share: 1}]":                 `line 4: name: name "a" is already in use`,
		"sites: [{name: a, share: 1, round_trip: {b: 1ms}}]":                `line 4: unknown key "b" in round_trip`,

		"sites:\n- {name: a, share: 1, round_trip: {b: 1ms}}\n- {name: b, share: 1, round_trip: {a: 2ms}}": `line 6: a: the round trip between "b" and "a" is given twice`,
	} {
		_, err := Parse([]byte(minimalText + addition))
		assert.ErrorContains(t, err, expected, addition)
	}
	for text, expected := range map[string]string{
		"":             "the scenario is empty",
		"duration: 1h": `missing key "workers"`,
		strings.Replace(minimalText, "history", "../x", 1): `line 3: name: invalid name "../x"`,
		strings.Repeat("#", maxFileSize+1):                 "exceeds the limit",
	} {
		_, err := Parse([]byte(text))
		assert.ErrorContains(t, err, expected)
	}
}

// FuzzParse checks that the workload of an accepted scenario can be generated.
func FuzzParse(f *testing.F) {
	f.Add([]byte(minimalText + "events: [&e {at: 1s, action: repartition_chunks, count: 2, into: 3}, *e]"))
	for _, path := range listScenarioFiles(f) {
		text, err := os.ReadFile(path)
		require.NoError(f, err)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		s, err := Parse(text)
		if err != nil {
			require.Nil(t, s)
			return
		}
		require.Positive(t, s.Duration)
		const maxWork = 5000
		churn := s.Churn.Joins + s.Churn.Crashes + s.Churn.Drains + s.Churn.Restarts
		work := s.Duration.Seconds() * (churn + s.Corrections.Rate + s.Appends.Rate)
		for _, dataset := range s.Datasets {
			work += float64(dataset.Chunks)
		}
		for _, event := range s.Events {
			work += float64(event.Times) * float64(1+event.Count+event.Into)
		}
		if work > maxWork {
			return
		}
		catalog, fleet := s.NewCatalog(), s.NewFleet()
		for _, event := range s.BuildTimeline() {
			require.LessOrEqual(t, event.At, s.Duration)
			switch event.Action {
			case JoinWorkers:
				require.Len(t, fleet.JoinWorkers(event), event.Count)
			case CorrectChunks, RevertChange, RepartitionChunks, AppendChunks:
				if _, err := catalog.ApplyEvent(event); err != nil {
					require.ErrorContains(t, err, "line ")
				}
			}
		}
	})
}
