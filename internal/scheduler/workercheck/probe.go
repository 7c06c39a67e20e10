package workercheck

import (
	"context"
	"fmt"
	"net/http"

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
	maxProbeHeaderBytes = 4 << 10
)

// Probe implements schedulercore.Output. A probe that is still queued at the end of
// its period of leadership is dropped, as is the core's record of it.
func (i *Inspector) Probe(probe schedulercore.Probe) {
	view := i.driver.GetLockedView()
	period, slots := view.Leadership, i.probeSlots
	if probe.IsBackground {
		slots = i.backgroundProbeSlots
	}
	// The first failure of an incarnation is committed at once, so that the worker learns of a wrong address.
	worker := view.State.WorkerByName(probe.Target.GetName())
	isRepeated := worker.IsReachable() || worker.ProbeError() != ""
	i.process.Go(func() {
		if slots.Acquire(i.process.Context, 1) != nil {
			return
		}
		var isCurrent bool
		i.driver.WorkerQueue.RunEvent(func(view driver.View) { isCurrent = view.Leadership == period })
		if !isCurrent || i.handshakes.WaitForWorkerDial(i.process.Context) != nil {
			slots.Release(1)
			return
		}
		err := i.probeWorker(probe.Target)
		if err != nil && isRepeated && i.passesOnPeer(probe.Target, i.process.GetTimeout()) {
			err = nil
		}
		slots.Release(1)
		if i.process.Context.Err() == nil {
			i.driver.WorkerQueue.RunEvent(func(view driver.View) { view.Core.ProbeFinished(probe, err, view.Now) })
		}
	})
}

func (i *Inspector) probeWorker(request *pb.InspectWorkerRequest) error {
	ctx, cancel := context.WithTimeout(i.process.Context, i.process.GetTimeout())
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
