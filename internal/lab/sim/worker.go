package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/worker/workercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// workerHost is a worker's machine, which outlives its processes.
type workerHost struct {
	// refusesGateways makes it claim overload to every gateway, while it passes audits. Only tests set it.
	refusesGateways bool
	s               *simulation
	scenario.Worker
	// process is nil while the worker is down.
	process             *workerProcess
	disk                disk
	isDraining, hasLeft bool

	link linkFaults
	// Each fault is active until the given time.
	gatewaysCutUntil, originCutUntil, peersCutUntil time.Duration
	slowUntil, originDeniesUntil, forgesUntil       time.Duration
	speedFactor                                     float64
	// unreachableUntil is the end of the last fault that hid the worker from gateways.
	unreachableUntil time.Duration
	// directCutUntil is the end of a fault that leaves gateways only detours. It excuses no failed read.
	directCutUntil   time.Duration
	downlink, uplink linkQueue

	tunnels tunnelSet
	audit   workerAudit
}

// workerProcess drives a worker core and is its Output.
type workerProcess struct {
	streamClient
	host      *workerHost
	worker    *workercore.Core
	transfers []*transfer
	pools     []pooledConnections
	uploads   []*upload
	// holderCaches is indexed by the version that is being downloaded.
	holderCaches map[uint64]*holderCache
	// resumeAt ends the cycle after the first connection, which a worker leaves to the late bytes of its former process.
	resumeAt time.Duration
	// readCounts holds the number of long reads in flight, by version.
	readCounts    map[uint64]int
	builds        []*build
	isProbingDisk bool
	// receivedAttempts have no answer yet.
	receivedAttempts []*attempt
}

func (s *simulation) addWorker(worker scenario.Worker) *workerHost {
	host := &workerHost{s: s, Worker: worker, disk: disk{scratch: map[uint64]scratchFile{}}, audit: newWorkerAudit()}
	s.workers, s.workersByName[worker.Name] = append(s.workers, host), host
	s.operatorRates = nil
	s.recorder.AddWorker(worker, s.now)
	return host
}

func (h *workerHost) getSpec() *pb.WorkerSpec {
	return &pb.WorkerSpec{
		Address: h.Name + ":1", Capacity: h.Class.Capacity, DownloadBudget: h.Class.DownloadBudget, QueryCapacity: h.Class.QueryCapacity,
		Site: h.s.scenario.Sites[h.Site].Name, Provider: h.Provider,
		UploadLimit: min(h.Class.DownloadBudget, cmp.Or(h.Class.Uplink, h.Class.DownloadBudget)), FeatureLevel: nodeprotocol.FeatureLevel,
	}
}

// getSpeed returns the worker's speed relative to normal.
func (h *workerHost) getSpeed() float64 {
	if h.isSlow() {
		return h.speedFactor
	}
	return 1
}

// isServing reports whether the worker answers gateways now.
func (h *workerHost) isServing() bool { return h.process != nil && h.s.now >= h.unreachableUntil }

// isServingSite reports whether the worker answers the gateways of a site now.
func (h *workerHost) isServingSite(site int) bool {
	return h.isServing() && !h.s.areSitesPartitioned(site, h.Site)
}

func (h *workerHost) isForging() bool { return h.s.now < h.forgesUntil }

// getReadFaultEnd returns the end of the latest fault with which the worker is reachable and serves no read.
func (h *workerHost) getReadFaultEnd() time.Duration {
	return max(h.forgesUntil, h.disk.getReadFaultEnd())
}

// workerStart is a process that has no core yet.
type workerStart struct {
	*workerProcess
	config workercore.Config
	// These are the versions whose files the previous process has unlinked, and the corrupt ones.
	deleted, corrupt []uint64
}

func (h *workerHost) start() {
	starting := h.createProcess()
	starting.loadCore()
	starting.finish()
}

func (h *workerHost) createProcess() *workerStart {
	s := h.s
	config := workercore.Config{
		Seed: s.random.Uint64(), Spec: h.getSpec(), ClusterID: h.disk.clusterID, Number: h.disk.number, Leaving: h.isDraining,
		Position: h.disk.position,
	}
	if s.options.ConfigureWorker != nil {
		s.options.ConfigureWorker(h.Name, &config)
	}
	p := &workerProcess{
		streamClient: streamClient{process: s.newProcess(h.Name, h.Site), operator: h.Operator, faults: &h.link},
		host:         h, readCounts: map[uint64]int{}, holderCaches: map[uint64]*holderCache{},
	}
	p.scheduleConnection(p)
	return &workerStart{workerProcess: p, config: config}
}

// loadCore changes nothing outside its process, so those of several workers can run in parallel.
func (p *workerStart) loadCore() {
	config, files := p.config, &p.host.disk.files
	config.Copies = make([]workercore.Copy, 0, files.length)
	for version, content := range files.all() {
		switch content.state {
		case fileComplete:
			config.Copies = append(config.Copies, workercore.Copy{Version: version, Size: content.size, SHA256: formatDigest(content.object)})
			if content.isCorrupt {
				p.corrupt = append(p.corrupt, version)
			}
		case filePartial:
			config.Partials = append(config.Partials, workercore.Partial{Version: version, Received: content.size})
			p.resumeAt = timeline.Never
		default:
			p.deleted = append(p.deleted, version)
		}
	}
	slices.SortFunc(config.Copies, func(a, b workercore.Copy) int { return cmp.Compare(a.Version, b.Version) })
	slices.SortFunc(config.Partials, func(a, b workercore.Partial) int { return cmp.Compare(a.Version, b.Version) })
	p.worker = workercore.New(config, p.workerProcess, p.readClock())
}

func (p *workerStart) finish() {
	h, s := p.host, p.s
	// The crash closed the last descriptors of the unlinked files.
	for _, version := range p.deleted {
		h.writeFile(version, file{})
	}
	h.process, h.unreachableUntil, p.core = p.workerProcess, max(h.unreachableUntil, s.now), p.worker
	p.armTimer()
	if h.tunnels.open = nil; h.Class.IsBehindNAT {
		p.runAfter(0, p.refreshTunnels)
	}
	if s.now < h.disk.getBreakdownEnd() {
		p.startDiskProbes()
	}
	slices.Sort(p.corrupt)
	for _, version := range p.corrupt {
		p.scheduleScrub(version)
	}
}

func (h *workerHost) crash() {
	h.process.crash()
	h.process.resetConnections()
	h.process = nil
	for version := range h.disk.scratch {
		h.removeScratch(version)
	}
}

// leave ends a worker permanently.
func (h *workerHost) leave() {
	if h.process != nil {
		h.crash()
	}
	h.hasLeft, h.s.operatorRates = true, nil
	h.s.recorder.LoseWorker(h.Index, h.s.now)
}

func (p *workerProcess) receiveUpdate(message any) {
	update := message.(*pb.WorkerUpdate)
	if assignment := update.GetAssignment(); assignment != nil {
		p.s.checker.checkAssignment(p.name, assignment)
	}
	p.worker.Receive(update, p.readClock())
	p.host.disk.position = p.worker.GetPosition()
	p.worker.SetStoredPosition(p.host.disk.position)
	p.observeRelays(update)
}

func (p *workerProcess) handleStreamOpened() { p.worker.StreamOpened(p.readClock()) }

func (p *workerProcess) handleStreamClosed() { p.worker.StreamClosed() }

func (p *workerProcess) SendHello(hello *pb.Hello) { p.send(hello) }

func (p *workerProcess) SendReport(report *pb.WorkerReport) {
	report.Tunnels = p.host.listTunnelAddresses()
	p.send(report)
}

func (p *workerProcess) Reconnect(error) { p.reconnect() }

func (p *workerProcess) SaveCluster(clusterID string, number uint64) {
	p.host.disk.clusterID, p.host.disk.number = clusterID, number
}
