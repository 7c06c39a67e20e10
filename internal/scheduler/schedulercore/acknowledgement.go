package schedulercore

import pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"

// maxUnacknowledged limits the reports that a stream remembers while there is no leader.
const maxUnacknowledged = 16

// reportQueue holds the reports of a stream that no barrier has acknowledged, oldest first.
type reportQueue struct {
	reports []forwardedReport
	// acknowledged identifies the newest acknowledged report.
	acknowledged uint64
}

type forwardedReport struct{ batch, id uint64 }

// addReport replaces the newest report of a full queue, because the oldest is acknowledged first.
func (q *reportQueue) addReport(batch, id uint64) {
	q.reports = append(q.reports[:min(len(q.reports), maxUnacknowledged-1)], forwardedReport{batch, id})
}

// acknowledgeBatch reports whether the batches up to batch had a queued report.
func (q *reportQueue) acknowledgeBatch(batch uint64) bool {
	count := 0
	for ; count < len(q.reports) && q.reports[count].batch <= batch; count++ {
		q.acknowledged = q.reports[count].id
	}
	q.reports = append(q.reports[:0], q.reports[count:]...)
	return count > 0
}

// findAcknowledgedBatch returns this scheduler's batch that the barrier names, or zero.
func (c *Core) findAcknowledgedBatch(barrier *pb.Barrier) uint64 {
	for _, id := range barrier.GetBatches() {
		if id.GetSession() == c.config.Session {
			return id.GetSequence()
		}
	}
	return 0
}
