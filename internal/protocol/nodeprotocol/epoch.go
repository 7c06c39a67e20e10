package nodeprotocol

// EpochShift is the bit position of the epoch in commit numbers, version IDs and change IDs. Each
// recovery takes the next epoch, so its numbers exceed those of every earlier one.
const EpochShift = 40

// GetEpoch returns the epoch of a commit number, version ID or change ID.
func GetEpoch(number uint64) uint64 { return number >> EpochShift }
