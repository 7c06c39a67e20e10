package planner

import (
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/planning"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// readRates sums the reads that gateways report.
type readRates struct {
	*planning.Context
	// samples holds each gateway's latest report, by name.
	samples btree.Map[string, readSample]
	// rates holds the reads per second by version ID, as of the last sumReadRates.
	rates map[uint64]float64
	// hitRates and byteLoads are as of the same time. byteLoads has no parts.
	hitRates  map[uint64]float64
	byteLoads map[uint64]byteLoad
	// unservedAt holds when a gateway last reported each version as unserved.
	unservedAt map[uint64]time.Duration
	// readReplacedIDs holds the replaced versions of rates and unservedAt, as of the last updateReplacedIDs.
	readReplacedIDs map[uint64]bool
}

type readSample struct {
	site       string
	rates      []readRate
	receivedAt time.Duration
}

type readRate struct {
	version   uint64
	perSecond float64
	// whole is the version, or that of which it is a part.
	whole                          uint64
	hitRate, byteRate, refusalRate float64
}

func newReadRates(context *planning.Context) *readRates {
	return &readRates{Context: context, rates: map[uint64]float64{}, unservedAt: map[uint64]time.Duration{}, readReplacedIDs: map[uint64]bool{}}
}

// addSample keeps a gateway's report, and returns the reads of it that count.
func (r *readRates) addSample(report *pb.GatewayReport, now time.Duration) (reads []*pb.VersionReads, hasWindow bool) {
	r.observeUnservedVersions(report.GetUnservedVersions(), now)
	window, reads := report.GetHotWindow().AsDuration(), report.GetHotVersions()
	if window <= 0 {
		return nil, false
	}
	previous, _ := r.samples.Get(report.GetName())
	rates := previous.rates[:0]
	reads = reads[:min(len(reads), maxReportedVersions)]
	for _, entry := range reads {
		whole, seconds := entry.GetVersion(), window.Seconds()
		if version := r.State.Version(whole); !version.IsZero() && version.IsPart() && version.IsLive() {
			whole = version.Parent().ID()
		}
		rates = append(rates, readRate{
			version: entry.GetVersion(), whole: whole, perSecond: float64(entry.GetReadCount()) / seconds,
			hitRate: float64(entry.GetHitCount()) / seconds, byteRate: float64(entry.GetByteCount()) / seconds,
			refusalRate: float64(entry.GetRefusalCount()) / seconds,
		})
	}
	r.samples.Set(report.GetName(), readSample{report.GetSite(), rates, now})
	return reads, true
}

func (r *readRates) sumReadRates() {
	clear(r.rates)
	r.hitRates, r.byteLoads = map[uint64]float64{}, map[uint64]byteLoad{}
	gatewayByteRates := map[uint64]float64{}
	var silent []string
	r.samples.Scan(func(name string, sample readSample) bool {
		if r.Now-sample.receivedAt > 2*r.Settings.SilenceTimeout() {
			silent = append(silent, name)
			return true
		}
		clear(gatewayByteRates)
		for _, rate := range sample.rates {
			r.rates[rate.version] += rate.perSecond
			if rate.hitRate > 0 {
				r.hitRates[rate.version] += rate.hitRate
			}
			if rate.byteRate > 0 || rate.refusalRate > 0 {
				gatewayByteRates[rate.whole] += rate.byteRate
				load := r.byteLoads[rate.whole]
				r.byteLoads[rate.whole] = byteLoad{
					load.byteRate + rate.byteRate, max(load.maxGatewayByteRate, gatewayByteRates[rate.whole]),
					load.refusalRate + rate.refusalRate,
				}
			}
		}
		return true
	})
	for _, name := range silent {
		r.samples.Delete(name)
	}
}

// getDemandRate includes the hits of caches, because any of those reads may need a replica next.
func (r *readRates) getDemandRate(id uint64) float64 { return r.rates[id] + r.hitRates[id] }

// observeUnservedVersions takes the replaced versions whose reads have tried every replica.
func (r *readRates) observeUnservedVersions(versionIDs []uint64, now time.Duration) {
	for _, id := range versionIDs[:min(len(versionIDs), nodeprotocol.MaxReportEntries)] {
		if version := r.State.Version(id); !version.IsZero() && version.Phase() == catalog.Replaced {
			r.unservedAt[id] = now
		}
	}
}

// updateReplacedIDs follows sumReadRates, and returns readReplacedIDs in order.
func (r *readRates) updateReplacedIDs() []uint64 {
	maps.DeleteFunc(r.unservedAt, func(_ uint64, reportedAt time.Duration) bool {
		return r.Now-reportedAt > 2*r.Settings.SilenceTimeout()
	})
	clear(r.readReplacedIDs)
	for _, versionIDs := range []iter.Seq[uint64]{maps.Keys(r.rates), maps.Keys(r.unservedAt)} {
		for id := range versionIDs {
			if version := r.State.Version(id); !version.IsZero() && version.Phase() == catalog.Replaced {
				r.readReplacedIDs[id] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(r.readReplacedIDs))
}

// sumSiteRates returns the reads per second at the site for each of the sorted IDs.
func (r *readRates) sumSiteRates(current *fleet.Site, versionIDs []uint64) []float64 {
	rates := make([]float64, len(versionIDs))
	r.samples.Scan(func(_ string, sample readSample) bool {
		if sample.site != current.Name {
			return true
		}
		for _, rate := range sample.rates {
			if index, found := slices.BinarySearch(versionIDs, rate.version); found {
				rates[index] += rate.perSecond
			}
		}
		return true
	})
	return rates
}
