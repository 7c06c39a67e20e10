package assignment

// EpochShift is the bit position of the restore epoch in commit numbers and IDs.
const EpochShift = 40
