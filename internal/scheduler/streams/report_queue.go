package streams

// maxUnacknowledged limits the reports that a stream remembers while there is no leader.
const maxUnacknowledged = 16

// ReportQueue holds the reports of a stream that no barrier has acknowledged, oldest first.
type ReportQueue struct {
	reports []forwardedReport
	// Acknowledged identifies the newest acknowledged report.
	Acknowledged uint64
}

type forwardedReport struct{ batch, id uint64 }

// AddReport replaces the newest report of a full queue, because the oldest is acknowledged first.
func (q *ReportQueue) AddReport(batch, id uint64) {
	q.reports = append(q.reports[:min(len(q.reports), maxUnacknowledged-1)], forwardedReport{batch, id})
}

// AcknowledgeBatch reports whether the batches up to batch had a queued report.
func (q *ReportQueue) AcknowledgeBatch(batch uint64) bool {
	count := 0
	for ; count < len(q.reports) && q.reports[count].batch <= batch; count++ {
		q.Acknowledged = q.reports[count].id
	}
	q.reports = append(q.reports[:0], q.reports[count:]...)
	return count > 0
}
