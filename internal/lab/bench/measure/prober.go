package measure

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/lab/bench/chunkdata"
	"github.com/fathom-archive/chunksched/internal/lab/bench/eventlog"
	"github.com/fathom-archive/chunksched/internal/lab/bench/observer"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

const (
	// probeAge is the share of the grace window after which a snapshot is probed.
	probeAge  = 0.9
	probeSize = 4096
	// maxProbesPerSnapshot bounds the load that a large commit causes.
	maxProbesPerSnapshot = 16
	probeQueueLength     = 1 << 16
)

type scheduledProbe struct {
	observer.Replica
	snapshot uint64
	due      checker.Time
}

// Prober reads from workers as a gateway would whose snapshot is almost one grace
// window old. It reads the replicas that the next snapshot retired, because only
// those can have been deleted.
type Prober struct {
	scenario    *scenario.Scenario
	credentials *pki.Credentials
	store       *chunkdata.Store
	observer    *observer.Observer
	log         *eventlog.Log
	queue       chan scheduledProbe
	random      *rand.Rand
}

// NewProber returns a prober that uses a gateway's credentials.
func NewProber(s *scenario.Scenario, credentials *pki.Credentials, store *chunkdata.Store, snapshots *observer.Observer, log *eventlog.Log) *Prober {
	return &Prober{s, credentials, store, snapshots, log, make(chan scheduledProbe, probeQueueLength), s.NewRandom("probes")}
}

// ObserveUpdate schedules the probes of the previous snapshot. Calls must be sequential.
func (p *Prober) ObserveUpdate(update observer.Update) {
	due := update.After + checker.Time(probeAge*float64(checker.FromDuration(p.scenario.Settings.GraceWindow)))
	for _, index := range p.random.Perm(len(update.Unlisted))[:min(len(update.Unlisted), maxProbesPerSnapshot)] {
		select {
		case p.queue <- scheduledProbe{update.Unlisted[index], update.Previous, due}:
		default:
		}
	}
}

// Run sends the probes until ctx ends.
func (p *Prober) Run(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	for {
		var next scheduledProbe
		select {
		case next = <-p.queue:
		case <-ctx.Done():
			return nil
		}
		if !ctxtime.Sleep(ctx, (next.due - p.log.Now()).Duration()) {
			return nil
		}
		if content := p.openVersion(next.Version); content != nil {
			group.Go(func() {
				probe := &checker.Probe{Worker: next.Worker, Version: next.Version, Snapshot: next.snapshot, Sent: p.log.Now()}
				probe.Result = p.readReplica(ctx, next.Replica, content)
				p.log.Record(checker.Event{Probe: probe})
			})
		}
	}
}

// openVersion returns the bytes of a chunk or a part, or nil if its change is not acknowledged.
func (p *Prober) openVersion(version uint64) *io.SectionReader {
	if object := p.store.GetByVersion(version); object != nil {
		return object.NewReader()
	}
	if part := p.observer.GetPart(version); part != nil {
		if whole := p.openVersion(part.Parent); whole != nil {
			return io.NewSectionReader(whole, part.Offset, part.Size)
		}
	}
	return nil
}

func (p *Prober) readReplica(ctx context.Context, replica observer.Replica, content *io.SectionReader) string {
	ctx, cancel := context.WithTimeout(ctx, p.scenario.Queries.Timeout)
	defer cancel()
	url := "https://" + p.observer.GetWorker(replica.Worker).GetAddress() + workerapi.GetVersionPath(replica.Version)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return checker.ProbeUnavailable
	}
	expected := make([]byte, min(probeSize, content.Size()))
	offset := content.Size() - int64(len(expected))
	_, _ = content.ReadAt(expected, offset) // The range is within the object.
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, content.Size()-1))
	transport := &http.Transport{TLSClientConfig: p.credentials.ClientTLS(pki.RoleWorker, replica.Worker), DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return checker.ProbeUnavailable
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	switch {
	case response.StatusCode == workerapi.StatusNotHeld:
		return checker.ProbeMissing
	case err != nil || response.StatusCode != http.StatusPartialContent:
		return checker.ProbeUnavailable
	case !bytes.Equal(body, expected):
		return checker.ProbeWrongBytes
	}
	return checker.ProbeFound
}
