package objectcore

// This file limits the running checks by their bytes. See journal/holder-checks.md.

// checkKind selects the queue of a check.
type checkKind int

const (
	checkSize checkKind = iota
	// checkShortContents keeps an object of up to maxShortReadBytes from waiting behind large ones.
	checkShortContents
	checkPendingContents
	checkBulkContents
	checkVisibleContents
	// checkUnsuspectedContents can take days after a migration or an upgrade, so no other check queues behind it.
	checkUnsuspectedContents
	// checkSlowContents has no queue; see Slots.Demote.
	checkSlowContents
	checkNothing
)

const (
	maxShortReadBytes = 16 << 20
	// ReadWindowBytes is the most that one check of the contents has requested and not yet hashed.
	ReadWindowBytes = 32 << 20
)

// checkLimit admits a check while the running ones of its kind are charged less than totalBytes. Each
// is charged its object's size, but at least minBytes, which bounds the requests, and at most maxBytes.
type checkLimit struct{ totalBytes, minBytes, maxBytes int64 }

// checkLimits is by kind. The driver also limits the bandwidth of background checks.
var checkLimits = [checkNothing]checkLimit{
	checkSize:                {64 << 20, 1 << 20, 1 << 20},
	checkShortContents:       {256 << 20, 256 << 10, maxShortReadBytes},
	checkPendingContents:     {9 * ReadWindowBytes, ReadWindowBytes, ReadWindowBytes},
	checkBulkContents:        {8 * ReadWindowBytes, 4 << 20, ReadWindowBytes},
	checkVisibleContents:     {4 * ReadWindowBytes, ReadWindowBytes, ReadWindowBytes},
	checkUnsuspectedContents: {4 * ReadWindowBytes, ReadWindowBytes, ReadWindowBytes},
	checkSlowContents:        {64 * ReadWindowBytes, 4 << 20, ReadWindowBytes},
}

// Slots holds the checks that the driver has not answered, across terms. The zero value is empty.
type Slots struct {
	byVersion map[uint64]slot
	// chargedBytes and objectBytes are sums by kind.
	chargedBytes, objectBytes [checkNothing]int64
}

type slot struct {
	kind       checkKind
	objectSize int64
}

func (s *Slots) hasRoom(kind checkKind) bool {
	return s.chargedBytes[kind] < checkLimits[kind].totalBytes
}

func (s *Slots) isRunning(version uint64) bool {
	_, isRunning := s.byVersion[version]
	return isRunning
}

func (s *Slots) account(held slot, sign int64) {
	limit := checkLimits[held.kind]
	s.chargedBytes[held.kind] += sign * min(max(held.objectSize, limit.minBytes), limit.maxBytes)
	s.objectBytes[held.kind] += sign * held.objectSize
}

func (s *Slots) acquire(version uint64, kind checkKind, objectSize int64) {
	if s.byVersion == nil {
		s.byVersion = map[uint64]slot{}
	}
	s.byVersion[version] = slot{kind, objectSize}
	s.account(s.byVersion[version], +1)
}

// Release ends the check of version.
func (s *Slots) Release(version uint64) {
	if held, isRunning := s.byVersion[version]; isRunning {
		s.account(held, -1)
		delete(s.byVersion, version)
	}
}

// Demote frees the slot of a running check whose object arrives slowly. If too many
// are slow, it reports false, and the driver must end the check.
func (s *Slots) Demote(version uint64) bool {
	objectSize := s.byVersion[version].objectSize
	s.Release(version)
	hasRoom := s.hasRoom(checkSlowContents)
	s.acquire(version, checkSlowContents, objectSize)
	return hasRoom
}
