package checker

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"pgregory.net/rapid"
)

func TestDensestWindowMatchesExhaustiveSearch(t *testing.T) {
	const cycle = windowPhases // Every start time is then a phase.
	rapid.Check(t, func(t *rapid.T) {
		var transfers []transfer
		var at Time
		for range rapid.IntRange(0, 30).Draw(t, "count") {
			at += Time(rapid.IntRange(0, 3*cycle).Draw(t, "gap"))
			end := at + Time(rapid.IntRange(0, 4*cycle).Draw(t, "duration"))
			transfers = append(transfers, transfer{at, end, rapid.Int64Range(0, 100).Draw(t, "bytes")})
		}
		var expected float64
		for _, first := range transfers {
			for _, last := range transfers {
				var bytes int64
				for _, contained := range transfers {
					if contained.start >= first.start && contained.end <= last.end {
						bytes += contained.bytes
					}
				}
				expected = max(expected, float64(bytes)/float64(max(0, last.end-first.start)/cycle+1))
			}
		}
		assert.InDelta(t, expected, findDensestWindow(transfers, cycle).getRate(), 1e-9)
	})
}

// computeRequestRate returns the most bytes requested in any n cycles, divided by n.
// The requests are in time order.
func computeRequestRate(requests []transfer) (rate float64) {
	for offset := Time(0); offset < second; offset += second / windowPhases {
		for index, first := range requests {
			var bytes int64
			for _, last := range requests[index:] {
				bytes += last.bytes
				cycleCount := (last.start+offset)/second - (first.start+offset)/second + 1
				rate = max(rate, float64(bytes)/float64(cycleCount))
			}
		}
	}
	return rate
}

func TestEveryDownloadCountsAtItsRequest(t *testing.T) {
	const budget = 100
	rapid.Check(t, func(random *rapid.T) {
		drawTime := func(label string, limit Time) Time {
			return Time(rapid.Int64Range(1, int64(limit)).Draw(random, label))
		}
		history := testHistory{"w1": {Worker: &Worker{Name: "w1", DownloadBudget: budget}}}
		var requests []transfer
		var at Time
		for index := range rapid.IntRange(1, 30).Draw(random, "count") {
			at += drawTime("gap", 2*second)
			bytes, arrival := rapid.Int64Range(1, budget).Draw(random, "bytes"), at+drawTime("duration", 10*second)
			events := map[string]*Event{
				"origin": {Time: at, Origin: &OriginRequest{Worker: "w1", Bytes: bytes}},
				"patch":  {Time: at, Origin: &OriginRequest{Worker: "w1", Bytes: bytes, Patch: true}},
				"peer":   {Time: arrival, Peer: &PeerTransfer{Worker: "w1", Source: "w2", Requested: at, Bytes: bytes}},
				"upload": {Time: arrival, Peer: &PeerTransfer{Worker: "w2", Source: "w1", Requested: at, Bytes: 1}},
			}
			kind := rapid.SampledFrom([]string{"origin", "patch", "peer", "upload"}).Draw(random, "kind")
			history[fmt.Sprint(index)] = events[kind]
			if kind != "upload" {
				requests = append(requests, transfer{at, at, bytes})
			}
		}
		result := history.check(t)
		assert.GreaterOrEqual(random, result.MaxBudgetUse, computeRequestRate(requests)/budget)
		assert.Equal(random, result.MaxBudgetUse > 1, *result.Violations["P5"] > 0)
	})
}
