package worker

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
)

// BenchmarkDistantParts measures the time from an order to its confirmation over an emulated link, on new connections:
// for one part of 500 MB from the origin, and for the join of all parts, each from its own holder.
//
//	go test -exec 'unshare -rn' -run '^$' -bench DistantParts ./internal/worker
func BenchmarkDistantParts(b *testing.B) {
	partCount := parts.GetCount(distantChunkSize, parts.DefaultSize)
	for _, roundTrip := range []time.Duration{2, 90, 180} {
		for name, version := range map[string]uint64{"join": 1, "part": 2} {
			b.Run(fmt.Sprintf("%s/rtt=%d", name, roundTrip), func(b *testing.B) {
				link, f := startLink(b, roundTrip*time.Millisecond, 9*distantBudget), newFixture(b)
				if name == "part" {
					f.startDistantOrigin(50 * time.Millisecond)
				}
				f.addParts(1, f.addObject(1, distantChunkSize), partCount)
				for index := 0; index < partCount && name == "join"; index++ {
					f.startDistantHolder(uint64(2 + index))
				}
				f.takeRequests()
				f.scheduler.commitChange(func() { f.scheduler.settings = settings.Default() })
				w := f.createWorker("alpha")
				w.config.Capacity, w.config.DownloadBudget = 2*distantChunkSize, distantBudget
				w.startProcess()
				time.Sleep(2 * settings.Default().Cycle)
				b.ReportMetric(w.measureAssignment(version).Seconds(), "download-s")
				b.ReportMetric(float64(link.findPeakBytes(time.Second))/distantBudget, "peak/budget")
				b.ReportMetric(float64(len(f.takeRequests())), "origin-requests")
			})
		}
	}
}

func (f *fixture) startDistantHolder(version uint64) {
	holder := f.createWorker(fmt.Sprint("holder-", version))
	holder.config.Capacity, holder.config.DownloadBudget, holder.config.ListenAddress = distantChunkSize, distantBudget, fmt.Sprint(localAddress, ":", maxServerPort-version)
	holder.startProcess().placeReplica(version)
	f.scheduler.commitChange(func() {
		spec := f.scheduler.getRecord(holder.name).spec
		spec.Address = strings.Replace(spec.Address, localAddress, remoteAddress, 1)
	})
}
