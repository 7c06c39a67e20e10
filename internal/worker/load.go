package worker

import (
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// measureLoad requires mutex. It returns nil for an idle worker.
func (w *worker) measureLoad() *pb.WorkerLoad {
	totals, uplink := w.queryServer.GetStatistics(), w.queryServer.GetUplink()
	base, seconds := w.loadWindow.Advance(totals, time.Since(w.startedAt))
	if totals == base {
		return nil
	}
	getRate := func(increase uint64) float32 { return float32(float64(increase) / seconds) }
	return &pb.WorkerLoad{
		ReadRate: getRate(totals.Requests - base.Requests), RefusalRate: getRate(totals.Overloads - base.Overloads),
		ByteRate:       getRate(totals.QueryBytes + totals.PeerBytes - base.QueryBytes - base.PeerBytes),
		UplinkCapacity: float32(uplink.Capacity), UplinkSaturated: uplink.IsSaturated,
	}
}
