package sim

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// injectEvent applies one event of the timeline.
func (s *simulation) injectEvent(event scenario.Event) {
	until := s.now + event.Duration
	if event.Disk == scenario.DiskEmpty || event.Disk == scenario.DiskOld {
		s.checker.isP9Active = true
	}
	switch event.Action {
	case scenario.JoinWorkers:
		for _, worker := range s.fleet.JoinWorkers(event) {
			s.addWorker(worker).start()
		}
	case scenario.CorruptReplicas:
		s.corruptReplicas(event)
	case scenario.LagGateways, scenario.PartitionGateways, scenario.CrashGateways:
		s.injectGatewayFault(event, until)
	case scenario.CrashSchedulers, scenario.PauseSchedulers, scenario.PartitionSchedulers, scenario.HangSchedulerDisks:
		s.injectSchedulerFault(event, until)
	case scenario.PartitionSite:
		s.isolateSite(s.scenario.FindSite(event.Site), until)
	case scenario.ArchiveOutage:
		s.archiveDownUntil = max(s.archiveDownUntil, until)
	case scenario.OriginOutage:
		s.originDownUntil = max(s.originDownUntil, until)
	case scenario.CorrectChunks, scenario.ReorganizeHead, scenario.RevertChange, scenario.RepartitionChunks, scenario.AppendChunks:
		s.publisher.publishEvent(event)
	case scenario.SetQueryRate:
		s.load.setRate(event.Rate)
	case scenario.ShiftPopularity:
		s.load.shiftPopularity(event)
	case scenario.StepClocks:
		// No core has the wall clock as an input, so a step changes nothing. Their
		// monotonic clocks disagree in every run: see process.clockOffset.
		s.checker.isP9Active = true
	default:
		for _, index := range s.fleet.SelectWorkers(event, s.catalog, fleetObserver{s}) {
			s.workers[index].injectFault(event, until)
		}
	}
}

func (h *workerHost) injectFault(event scenario.Event, until time.Duration) {
	switch event.Action {
	case scenario.CrashWorkers:
		h.injectCrash(event)
	case scenario.DrainWorkers:
		h.isDraining = true
		h.s.recorder.DrainWorker(h.Index)
		p := h.process
		p.runAfter(0, func() { p.worker.SetLeaving(true, p.readClock()) })
	case scenario.PauseWorkers:
		h.process.pausedUntil, h.unreachableUntil = max(h.process.pausedUntil, until), max(h.unreachableUntil, until)
	case scenario.LagWorkers:
		h.link.addLag(event.Delay, h.s.now, until)
		h.process.noteFault()
	case scenario.SlowWorkers:
		h.speedFactor, h.slowUntil = min(h.getSpeed(), event.Factor), max(h.slowUntil, until)
	case scenario.FillDisks:
		h.disk.fullUntil = max(h.disk.fullUntil, until)
	case scenario.BreakDisks:
		h.breakDisk(event.Mode, until)
	case scenario.DenyOrigin:
		h.originDeniesUntil = max(h.originDeniesUntil, until)
	case scenario.ForgeAnswers:
		h.forgesUntil = max(h.forgesUntil, until)
	case scenario.PartitionWorkers:
		for _, end := range map[string][]*time.Duration{
			scenario.FromSchedulers:   {&h.link.partitionedUntil},
			scenario.FromGateways:     {&h.gatewaysCutUntil, &h.unreachableUntil},
			scenario.FromGatewaysOnly: {&h.directCutUntil},
			scenario.FromOrigin:       {&h.originCutUntil},
			scenario.FromAll:          {&h.link.partitionedUntil, &h.gatewaysCutUntil, &h.unreachableUntil, &h.originCutUntil, &h.peersCutUntil},
		}[event.From] {
			*end = max(*end, until)
		}
		h.process.noteFault()
	}
}

func (h *workerHost) injectCrash(event scenario.Event) {
	s := h.s
	if event.Duration == 0 {
		h.leave()
		return
	}
	h.crash()
	// A pause ends with its process.
	h.unreachableUntil = h.gatewaysCutUntil
	s.recorder.SetWorkerDown(h.Index, true, s.now)
	switch event.Disk {
	case scenario.DiskEmpty:
		h.emptyDisk()
	case scenario.DiskOld:
		h.rollBackDisk(event.DiskAge)
	}
	s.runAfter(event.Duration, func() {
		if !h.hasLeft {
			h.start()
			s.recorder.SetWorkerDown(h.Index, false, s.now)
		}
	})
}

// corruptReplicas damages one listed copy on each target in turn, until it has
// damaged event.Count or the targets have no more.
func (s *simulation) corruptReplicas(event scenario.Event) {
	listIntactVersions := func(worker int) []uint64 {
		return slices.DeleteFunc(s.recorder.ListVersions(worker), func(version uint64) bool { return !s.workers[worker].disk.files.get(version).isIntact() })
	}
	for _, replica := range scenario.SelectReplicas(event, s.fleet.SelectWorkers(event, s.catalog, fleetObserver{s}), listIntactVersions) {
		host := s.workers[replica.Worker]
		intact := host.disk.files.get(replica.Version)
		damaged := intact
		damaged.isCorrupt = true
		for _, version := range host.disk.files.listVersions() {
			if host.disk.files.get(version) == intact {
				host.writeFile(version, damaged)
				s.checker.recordLostCopy(host, version, false)
				s.checker.reportLostCopies(host)
				host.process.scheduleScrub(version)
			}
		}
	}
}

func (s *simulation) injectGatewayFault(event scenario.Event, until time.Duration) {
	for _, index := range scenario.SelectNodes(event, len(s.gateways), func(index int) bool { return s.gateways[index].process != nil }) {
		host := s.gateways[index]
		host.process.noteFault()
		switch event.Action {
		case scenario.LagGateways:
			host.link.addLag(event.Delay, s.now, until)
		case scenario.PartitionGateways:
			host.link.partitionedUntil = max(host.link.partitionedUntil, until)
		default:
			host.crash()
			s.runAfter(event.Duration, host.start)
		}
	}
	s.checker.finishServedChanges()
}

func (s *simulation) injectSchedulerFault(event scenario.Event, until time.Duration) {
	log := s.log
	for _, index := range scenario.SelectSchedulers(event, log.getLeaderIndex(), func(index int) bool { return s.now >= log.hosts[index].downUntil }) {
		switch host := log.hosts[index]; {
		case event.Action == scenario.CrashSchedulers:
			log.crashScheduler(host, event)
		case event.Action == scenario.HangSchedulerDisks:
			log.hangDisk(host, until)
		case event.Action == scenario.PauseSchedulers && host.process != nil:
			host.process.pausedUntil = max(host.process.pausedUntil, until)
		default:
			// A recovering scheduler talks only to its peers, so its pause is a partition.
			host.partitionedUntil = max(host.partitionedUntil, until)
		}
	}
	log.updateMembership()
	s.runAfter(event.Duration, log.updateMembership)
}

// fleetObserver implements scenario.FleetObserver.
type fleetObserver struct{ s *simulation }

func (o fleetObserver) IsEligible(worker int) bool {
	host := o.s.workers[worker]
	return host.process != nil && !host.isDraining
}

func (o fleetObserver) IsDownloading(worker int) bool {
	for _, content := range o.s.workers[worker].disk.files.all() {
		if content.state == filePartial {
			return true
		}
	}
	return false
}

func (o fleetObserver) ListHolders(chunk scenario.Chunk) (holders []int) {
	if visible := o.s.findVisibleChunk(chunk); visible != nil {
		for _, id := range o.s.listServedVersions(visible)[0].Replicas {
			holders = append(holders, o.s.checker.workersByID[id].Index)
		}
	}
	return holders
}
