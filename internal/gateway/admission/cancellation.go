package admission

const (
	// The score grows while over one in cancellationWeight of the queued queries is cancelled.
	cancellationWeight   = 7
	maxCancellationScore = 32 * cancellationWeight
)

// cancellationMeter detects client timeouts below the wait limit. Without a shorter
// queue, every query would start just as its client gave up.
type cancellationMeter struct {
	score           int
	hasShortTimeout bool
}

func (m *cancellationMeter) recordArrival() { m.score = max(m.score-1, 0) }

func (m *cancellationMeter) recordCancellation() {
	m.score += cancellationWeight
	m.hasShortTimeout = m.hasShortTimeout || m.score >= maxCancellationScore
}
