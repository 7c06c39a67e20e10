package sim

import (
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file has a scheduler's reads of the origin.

const (
	// A scheduler reads one object at these bytes per second, if its link allows.
	hashRate, backgroundHashRate = 300e6, 31e6
	// objectPieceSize is the unit in which object checks share the link.
	objectPieceSize = 4 << 20
)

func (p *schedulerProcess) CheckObject(check objectcore.Check) {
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
		result.State, result.Format = catalog.ObjectPresent, format.JSONLines
	case formatDigest(object) != check.Spec.Sha256:
		result.State, result.Error, result.ContentsWrong = catalog.ObjectWrong, errWrongHash.Error(), true
	default:
		result.State, result.Root, result.Format = catalog.ObjectVerified, encodeRoot(object), format.JSONLines
		result.Sha256Valid = check.NeedsSHA256 || !isShared && !s.isAttested(check)
		if !s.isAttested(check) {
			byteCount = check.Spec.Size
		}
	}
	rate := hashRate
	if check.IsBackground {
		rate = backgroundHashRate
	}
	var counted []*pb.ChunkSpec
	if result.FootersValid = check.Tables != nil && result.Error == ""; result.FootersValid {
		counted = listCountedChunks(check.Tables)
	}
	p.runAfter(delay, func() {
		p.countRows(counted, func() {
			p.readObject(byteCount, rate, isShared, func() { p.scheduler.ObjectChecked(result, p.readClock()) })
		})
	})
}

// isAttested reports whether one request for the origin's checksum replaces the hashing of an object.
func (s *simulation) isAttested(check objectcore.Check) bool {
	switch s.scenario.OriginChecksums {
	case scenario.ChecksumsSHA256:
		return check.Spec.OriginChecksum != 0 || check.AcceptsOriginSHA256
	case scenario.ChecksumsCRC:
		return check.Spec.OriginChecksum != 0
	}
	return false
}

// listCountedChunks returns the chunks whose rows the guard against shrinking compares.
func listCountedChunks(tables *objectcore.TableCheck) (chunks []*pb.ChunkSpec) {
	for _, reference := range tables.RemovedChunks {
		chunks = append(chunks, reference.Spec)
	}
	return append(chunks, tables.AddedChunks...)
}

// countRows reads the chunks in parallel, except those with known counts, and then calls onFinished.
func (p *schedulerProcess) countRows(chunks []*pb.ChunkSpec, onFinished func()) {
	if p.countedObjects == nil {
		p.countedObjects = map[string]bool{}
	}
	runningCount := 1
	finishCount := func() {
		if runningCount--; runningCount == 0 {
			onFinished()
		}
	}
	for _, chunk := range chunks {
		if len(chunk.Tables) == 0 && !p.countedObjects[chunk.Url] {
			p.countedObjects[chunk.Url] = true
			runningCount++
			p.readObject(chunk.Size, hashRate, false, finishCount)
		}
	}
	finishCount()
}

// readObject calls onFinished once byteCount bytes have passed the links, at no more than rate bytes per second on each.
// If isShared is set, each voter reads a share. Otherwise the one with the fewest unread bytes reads them all.
func (p *schedulerProcess) readObject(byteCount int64, rate float64, isShared bool, onFinished func()) {
	readers := []*schedulerProcess{p}
	if byteCount > objectPieceSize && p.s.log.isVoting(p.host) {
		for _, voter := range p.s.log.listVoters() {
			if voter != p.host && isShared {
				readers = append(readers, voter.process)
			} else if !isShared && p.unreadBytes[voter.process] < p.unreadBytes[readers[0]] {
				readers[0] = voter.process
			}
		}
	}
	if p.unreadBytes == nil {
		p.unreadBytes = map[*schedulerProcess]int64{}
	}
	p.unreadBytes[readers[0]] += byteCount
	p.readPieces(byteCount, rate, readers, onFinished)
}

func (p *schedulerProcess) readPieces(byteCount int64, rate float64, readers []*schedulerProcess, onFinished func()) {
	if byteCount == 0 {
		onFinished()
		return
	}
	piece := min(byteCount, objectPieceSize)
	p.s.recorder.AddOriginCheckBytes(piece)
	p.unreadBytes[readers[0]] -= piece
	share := piece / int64(len(readers))
	delay := convertSeconds(float64(share) / rate)
	for _, reader := range readers {
		delay = max(delay, reader.downlink.reserveBulk(share, p.s.now))
	}
	p.runAfter(delay, func() { p.readPieces(byteCount-piece, rate, readers, onFinished) })
}
