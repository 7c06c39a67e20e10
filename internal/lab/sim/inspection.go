package sim

import (
	"errors"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file has a scheduler's own requests to workers and to the origin.

const (
	roundTripsPerRequest = handshakeRoundTrips + 1
	// A scheduler hashes one object at these bytes per second, if its link allows.
	objectHashRate, backgroundHashRate = 300e6, 31e6
	// objectPieceSize is the unit in which object checks share the link.
	objectPieceSize = 4 << 20
)

var (
	errNoAnswer    = errors.New("the advertised address does not answer")
	errInvalidRead = errors.New("the read was refused, or its proof is invalid")
)

// askWorker calls answer on the scheduler once a request to the worker has ended.
func (p *schedulerProcess) askWorker(host *workerHost, relays []*pb.Relay, answer func(err error)) {
	found, hasPath := host.findPath(p.site, func() []*pb.Relay { return relays })
	delay, err := roundTripsPerRequest*(p.s.getRoundTrip(p.site, host.Site)+2*found.extraDelay), error(nil)
	if host.process == nil || !hasPath {
		err = errNoAnswer
	} else if host.process.isPaused() || host.process.isPartitionedFrom(p.host) || p.s.now < host.gatewaysCutUntil {
		delay, err = p.s.settings.SilenceTimeout(), errNoAnswer
	}
	p.runAfter(delay, func() { answer(err) })
}

func (p *schedulerProcess) Probe(probe schedulercore.Probe) {
	p.askWorker(p.s.workersByName[probe.Target.GetName()], probe.Target.GetRelays(), func(err error) { p.scheduler.ProbeFinished(probe, err, p.readClock()) })
}

func (p *schedulerProcess) AuditWorker(audit schedulercore.Audit) {
	host := p.s.workersByName[audit.Name]
	p.askWorker(host, audit.Relays, func(err error) {
		result := schedulercore.AuditResult{Outcome: schedulercore.AuditInconclusive, Err: errNoAnswer}
		if err == nil && host.process != nil && !host.isDiskHanging() {
			result = host.process.answerAudit(audit)
		}
		p.scheduler.AuditFinished(audit, result, p.readClock())
	})
}

func (p *workerProcess) answerAudit(audit schedulercore.Audit) schedulercore.AuditResult {
	defer p.armTimer()
	for _, stored := range audit.Copies {
		_, isIntact := p.readFile(stored.Version)
		if p.host.isForging() {
			return schedulercore.AuditResult{Outcome: schedulercore.AuditFailed, Version: stored.Version, Err: errInvalidRead}
		}
		if !isIntact {
			return schedulercore.AuditResult{Outcome: schedulercore.AuditInconclusive, Version: stored.Version, Err: errInvalidRead}
		}
	}
	return schedulercore.AuditResult{Outcome: schedulercore.AuditPassed}
}

func (p *schedulerProcess) CheckObject(check schedulercore.ObjectCheck) {
	s := p.s
	result := &pb.ObjectReport{Version: check.Version, State: catalog.ObjectUnchecked}
	delay := s.drawRoundTrip(p.site, scenario.OriginSite) + s.scenario.OriginFirstByte
	object, exists := findObject(check.Spec.Url)
	var byteCount int64
	isShared := check.Spec.Root != "" && !check.NeedsSHA256
	switch {
	case s.areSitesPartitioned(p.site, scenario.OriginSite):
		result.Error, delay = "the origin does not answer", s.settings.SilenceTimeout()
	case s.now < s.originDownUntil:
		result.Error = "the origin answered 503"
	case !exists:
		result.State, result.Error = catalog.ObjectWrong, "the origin answered 404"
	case !check.ReadsContents:
		result.State, result.Format = catalog.ObjectPresent, pb.ChunkFormat_CHUNK_FORMAT_OPAQUE
	case formatDigest(object) != check.Spec.Sha256:
		result.State, result.Error, result.ContentsWrong = catalog.ObjectWrong, errWrongHash.Error(), true
	default:
		result.State, result.Root, result.Format = catalog.ObjectVerified, encodeRoot(object), pb.ChunkFormat_CHUNK_FORMAT_OPAQUE
		result.Sha256Valid = s.isAttested(check) || !isShared
		if !s.isAttested(check) {
			byteCount = check.Spec.Size
		}
	}
	rate := objectHashRate
	if check.IsBackground {
		rate = backgroundHashRate
	}
	p.runAfter(delay, func() {
		p.hashObject(byteCount, rate, isShared, func() { p.scheduler.ObjectChecked(result, p.readClock()) })
	})
}

// isAttested reports whether one request for the origin's checksum replaces the hashing of an object.
func (s *simulation) isAttested(check schedulercore.ObjectCheck) bool {
	return s.scenario.OriginChecksums && (check.Spec.OriginChecksum != 0 || check.AcceptsOriginSHA256)
}

// hashObject calls onFinished once byteCount bytes have passed the link, at no more than rate bytes per second.
// If isShared is set, each voter reads a share.
func (p *schedulerProcess) hashObject(byteCount int64, rate float64, isShared bool, onFinished func()) {
	if byteCount == 0 {
		onFinished()
		return
	}
	piece := min(byteCount, objectPieceSize)
	p.s.recorder.AddOriginCheckBytes(piece)
	readers := []*schedulerHost{p.host}
	if isShared && p.s.log.isVoting(p.host) {
		readers = p.s.log.listVoters()
	}
	share := piece / int64(len(readers))
	delay := convertSeconds(float64(share) / rate)
	for _, reader := range readers {
		delay = max(delay, reader.process.downlink.reserveBulk(share, p.s.now))
	}
	p.runAfter(delay, func() { p.hashObject(byteCount-piece, rate, isShared, onFinished) })
}
