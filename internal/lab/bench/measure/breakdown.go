package measure

import (
	"slices"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/report"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// breakdownVersion is the version of the JSON form of a Breakdown.
const breakdownVersion = 1

// Breakdown splits the figures of the measured period by kind of change, by site and
// by step. Durations are in seconds.
type Breakdown struct {
	Version int `json:"chunksched_breakdown"`
	// MeasuredFrom is the start of the measured period, on the clock of the history.
	MeasuredFrom float64                 `json:"measured_from"`
	Kinds        map[string]*KindFigures `json:"kinds"`
	Sites        map[string]*SiteFigures `json:"sites"`
	Changes      []*ChangeTrace          `json:"changes"`
}

// KindFigures has the times until the gateways serve changes of one kind: edit,
// rewrite, or the name of another action.
type KindFigures struct {
	Unfinished     int                            `json:"unfinished"`
	FromSubmission report.Distribution            `json:"from_submission"`
	FromCommand    report.Distribution            `json:"from_command,omitzero"`
	BySite         map[string]report.Distribution `json:"from_submission_by_site"`
}

// SiteFigures describes the workers and the gateways of one site.
type SiteFigures struct {
	// Downloads are those of whole objects from the origin, from the first request to the last byte sent.
	Downloads report.Distribution `json:"downloads"`
	// The remaining fields are of short queries.
	QueryLatency  report.Distribution `json:"query_latency"`
	FailedQueries int64               `json:"failed_queries"`
	RemoteReads   int64               `json:"remote_reads"`

	downloads, latencies []float64
}

// ChangeTrace has the steps of one change. Each counts from its submission.
type ChangeTrace struct {
	Kind    string `json:"kind"`
	Dataset string `json:"dataset"`
	// Submitted is on the clock of the history.
	Submitted float64 `json:"submitted"`
	// CommandStarted is negative for a change of `chunk put`.
	CommandStarted float64 `json:"command_started,omitempty"`
	Acknowledged   float64 `json:"acknowledged"`
	FirstVersion   uint64  `json:"first_version"`
	// Downloads has the workers' reads from the origin.
	Downloads []*DownloadTrace `json:"downloads"`
	Visible   float64          `json:"visible"`
	// Replicas are those of the last addition when it became visible.
	Replicas []string `json:"replicas"`
	// ServedBySite is the time of each site's last gateway.
	ServedBySite map[string]float64 `json:"served_by_site"`
	// ServedTimes has the time of each gateway, in ascending order.
	ServedTimes []float64 `json:"served_times"`
	// Served is zero for an unfinished change.
	Served float64 `json:"served"`
}

// DownloadTrace is one worker's download of an object or of its patch.
type DownloadTrace struct {
	Worker       string  `json:"worker"`
	Site         string  `json:"site"`
	Object       uint64  `json:"object"`
	IsPatch      bool    `json:"patch"`
	Bytes        int64   `json:"bytes"`
	FirstRequest float64 `json:"first_request"`
	LastByte     float64 `json:"last_byte"`
}

func newChangeTrace(change *scenario.Change) *ChangeTrace {
	trace := &ChangeTrace{Kind: string(change.Action), Dataset: change.Dataset, ServedBySite: map[string]float64{}}
	if change.IsEdit() {
		trace.Kind = "edit"
	} else if change.Action == scenario.CorrectChunks {
		trace.Kind = "rewrite"
	}
	return trace
}

// getAge returns the seconds from the change's submission to a time of the history.
func (t *ChangeTrace) getAge(now time.Duration) float64 { return now.Seconds() - t.Submitted }

// Tracer collects the downloads and the queries of a Breakdown. It is safe for concurrent use.
type Tracer struct {
	mutex sync.Mutex
	sites map[string]*SiteFigures
	// downloads is by object.
	downloads map[uint64][]*DownloadTrace
}

// NewTracer returns an empty tracer.
func NewTracer() *Tracer {
	return &Tracer{sites: map[string]*SiteFigures{}, downloads: map[uint64][]*DownloadTrace{}}
}

func (t *Tracer) getSite(name string) *SiteFigures {
	if t.sites[name] == nil {
		t.sites[name] = new(SiteFigures)
	}
	return t.sites[name]
}

// AddQuery counts a short query at a gateway of site.
func (t *Tracer) AddQuery(site string, latency time.Duration, hasFailed, isRemote bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	figures := t.getSite(site)
	figures.latencies = append(figures.latencies, latency.Seconds())
	if hasFailed {
		figures.FailedQueries++
	}
	if isRemote {
		figures.RemoteReads++
	}
}

// AddResponse adds one response of the origin, with times of the history, to its download.
// A response that follows objectSize bytes starts another download.
func (t *Tracer) AddResponse(response DownloadTrace, objectSize int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	downloads := t.downloads[response.Object]
	index := slices.IndexFunc(downloads, func(other *DownloadTrace) bool {
		return other.Worker == response.Worker && other.IsPatch == response.IsPatch && other.Bytes < objectSize
	})
	if index < 0 {
		t.downloads[response.Object] = append(downloads, &response)
		return
	}
	download := downloads[index]
	download.Bytes += response.Bytes
	download.FirstRequest, download.LastByte = min(download.FirstRequest, response.FirstRequest), max(download.LastByte, response.LastByte)
}

// Finish returns the breakdown of the measured changes. Call it once, after the run has stopped.
func (t *Tracer) Finish(changes *Changes) *Breakdown {
	breakdown := &Breakdown{Version: breakdownVersion, Kinds: map[string]*KindFigures{}, Sites: t.sites}
	tracesByKind := map[string][]*ChangeTrace{}
	for _, progress := range changes.measured {
		trace := progress.trace
		for _, chunk := range progress.Add {
			t.attachDownloads(trace, chunk)
		}
		breakdown.Changes, tracesByKind[trace.Kind] = append(breakdown.Changes, trace), append(tracesByKind[trace.Kind], trace)
	}
	for kind, traces := range tracesByKind {
		breakdown.Kinds[kind] = summarizeChanges(traces)
	}
	for _, site := range t.sites {
		site.Downloads, site.QueryLatency = report.Summarize(site.downloads), report.Summarize(site.latencies)
	}
	return breakdown
}

func (t *Tracer) attachDownloads(trace *ChangeTrace, chunk scenario.Chunk) {
	for _, download := range t.downloads[chunk.Object] {
		download.FirstRequest -= trace.Submitted
		download.LastByte -= trace.Submitted
		trace.Downloads = append(trace.Downloads, download)
		if !download.IsPatch && download.Bytes >= chunk.Size {
			site := t.getSite(download.Site)
			site.downloads = append(site.downloads, download.LastByte-download.FirstRequest)
		}
	}
}

func summarizeChanges(traces []*ChangeTrace) *KindFigures {
	figures := &KindFigures{BySite: map[string]report.Distribution{}}
	var fromSubmission, fromCommand []float64
	bySite := map[string][]float64{}
	for _, trace := range traces {
		for site, seconds := range trace.ServedBySite {
			bySite[site] = append(bySite[site], seconds)
		}
		if trace.Served == 0 {
			figures.Unfinished++
			continue
		}
		fromSubmission = append(fromSubmission, trace.Served)
		if trace.CommandStarted != 0 {
			fromCommand = append(fromCommand, trace.Served-trace.CommandStarted)
		}
	}
	figures.FromSubmission, figures.FromCommand = report.Summarize(fromSubmission), report.Summarize(fromCommand)
	for site, samples := range bySite {
		figures.BySite[site] = report.Summarize(samples)
	}
	return figures
}
