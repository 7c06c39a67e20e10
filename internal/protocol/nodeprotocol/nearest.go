package nodeprotocol

import "time"

// MinRoundTripGain is how much nearer another scheduler must be for a node to move its stream there.
const MinRoundTripGain = 30 * time.Millisecond

// GetNearestSearchDelay returns the longest time for which a node at a distant scheduler waits before it
// looks for a nearer one, after searchCount searches: from 2 s to 4 min by default.
func GetNearestSearchDelay(heartbeatInterval time.Duration, searchCount int) time.Duration {
	const maxDoublings = 7
	return heartbeatInterval << min(searchCount, maxDoublings)
}
