package nodeprotocol

// EpochShift is the bit position of the restore epoch in commit numbers and IDs.
const EpochShift = 40

// GetEpoch returns the restore epoch of a commit number, version ID or change ID.
func GetEpoch(number uint64) uint64 { return number >> EpochShift }
