package workercheck

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fathom-archive/chunksched/internal/base/hedge"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	"github.com/fathom-archive/chunksched/internal/transport/workerdial"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	maxConcurrentProbes = 128
	// Background probes mostly wait for their timeouts, so they have slots of their own.
	maxBackgroundProbes = 32
	// So have awaited ones: the start of a mass repair queues a probe of every worker. A chunk in parts needs up to 192.
	maxAwaitedProbes    = 256
	maxProbeHeaderBytes = 4 << 10
	// peerProbeDelay exceeds the probe of a worker at this scheduler's site.
	peerProbeDelay = 25 * time.Millisecond
)

// Probe implements schedulercore.Output. A probe that is still queued at the end of
// its period of leadership is dropped, as is the core's record of it.
func (i *Inspector) Probe(probe schedulercore.Probe) {
	view := i.driver.GetLockedView()
	period, slots := view.Leadership, i.selectProbeSlots(probe)
	// The first failure of an incarnation is committed at once, so that the worker learns of a wrong address.
	worker := view.State.WorkerByName(probe.Target.GetName())
	isRepeated := worker.IsReachable() || worker.ProbeError() != ""
	i.process.Go(func() {
		if slots.Acquire(i.process.Context, 1) != nil {
			return
		}
		var isCurrent bool
		i.driver.WorkerQueue.RunEvent(func(view driver.View) { isCurrent = view.Leadership == period })
		if !isCurrent || !probe.IsAwaited && i.handshakes.WaitForWorkerDial(i.process.Context) != nil {
			slots.Release(1)
			return
		}
		err := i.raceProbes(probe)
		if err != nil && isRepeated && i.passesOnPeer(probe.Target, i.process.GetTimeout()) {
			err = nil
		}
		slots.Release(1)
		if i.process.Context.Err() == nil {
			i.driver.WorkerQueue.RunEvent(func(view driver.View) { view.Core.ProbeFinished(probe, err, view.Now) })
		}
	})
}

func (i *Inspector) selectProbeSlots(probe schedulercore.Probe) *semaphore.Weighted {
	switch {
	case probe.IsBackground:
		return i.backgroundProbeSlots
	case probe.IsAwaited:
		return i.awaitedProbeSlots
	}
	return i.probeSlots
}

// raceProbes returns this scheduler's error, unless another one reaches the worker of an awaited probe. A probe
// takes three round trips, so one beside the worker saves two of them.
func (i *Inspector) raceProbes(probe schedulercore.Probe) (err error) {
	if !probe.IsAwaited {
		return i.probeWorker(i.process.Context, probe.Target)
	}
	ctx, cancel := context.WithTimeout(i.process.Context, i.process.GetTimeout())
	defer cancel()
	links := i.peers.ListLinks()
	_, failures := hedge.Race(ctx, 1+len(links), peerProbeDelay, func(ctx context.Context, index int, startNext func()) (any, error) {
		if index == 0 {
			err = i.probeWorker(ctx, probe.Target)
			return nil, err
		}
		startNext()
		return links[index-1].GetService().InspectWorker(ctx, probe.Target)
	}, nil)
	if failures == nil {
		return nil
	}
	return err
}

func (i *Inspector) probeWorker(ctx context.Context, request *pb.InspectWorkerRequest) error {
	ctx, cancel := context.WithTimeout(ctx, i.process.GetTimeout())
	defer cancel()
	client := i.newWorkerClient(workerdial.Target{Name: request.GetName(), Address: request.GetAddress(), Relays: request.GetRelays(), Forwarders: request.GetForwarders()})
	client.transport.DisableKeepAlives = true
	response, err := client.sendRequest(ctx, workerapi.ProbePath)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered with status %d", response.Request.URL, response.StatusCode)
	}
	return nil
}
