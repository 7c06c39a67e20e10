package planner_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestMovesBetweenSitesEndUnderSteadyReads(t *testing.T) {
	for seed := range uint64(120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, h := rand.New(rand.NewPCG(seed, 1)), newHarness(t)
			floor, siteCount := 1+random.IntN(2), 2+random.IntN(2)
			h.SetFloor(uint32(floor))
			var workers []placement.Worker
			for index := range 4 + random.IntN(4) {
				capacity := []int64{20, 40, 200}[random.IntN(3)] * chunkSize
				workers = append(workers, h.addCurrentWorkers(1, fmt.Sprint("site-", index%siteCount), capacity, 1000)...)
			}
			var versions []placement.Version
			for index := range 14 {
				holders := []placement.Worker{workers[index%len(workers)], workers[(index+1)%len(workers)]}
				size := []int64{10, 100, 300, 1000}[random.IntN(4)]
				versions = append(versions, h.AddVisible(int64(index), int64(index+1), size, holders[:floor]...))
			}
			// Each site reads each chunk at a constant rate per cycle.
			rates := make([][]float64, siteCount)
			for site := range rates {
				for range versions {
					rates[site] = append(rates[site], []float64{0, 0, 0, 0.15, 0.31, 0.63, 1.27}[random.IntN(7)])
				}
			}
			runReads := func(firstCycle, lastCycle int) {
				for cycle := firstCycle; cycle < lastCycle; cycle++ {
					for site, siteRates := range rates {
						report := &pb.GatewayReport{Name: fmt.Sprint("gateway-", site), Site: fmt.Sprint("site-", site), HotWindow: durationpb.New(time.Second)}
						for index, rate := range siteRates {
							if count := uint32(rate*float64(cycle+1)) - uint32(rate*float64(cycle)); count > 0 {
								report.HotVersions = append(report.HotVersions, &pb.VersionReads{Version: versions[index].ID(), ReadCount: count})
							}
						}
						h.planner.ObserveReads(report, h.now)
					}
					h.runCycles(1)
				}
			}
			runReads(0, 1000)
			number := h.Number()
			runReads(1000, 2000)
			assert.Equal(t, number, h.Number(), "replicas still move at floor %d with %d sites", floor, siteCount)
		})
	}
}
