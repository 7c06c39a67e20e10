package queryserver

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
)

// This file detects hot blocks, which no single gateway can (journal/hot-blocks.md).

const (
	// redirectWindow is the time for which a proof that one gateway has requested is sent to no other that has an owner.
	redirectWindow = 2 * time.Second
	// A collision in the table only causes another copy to be sent.
	recentProofCount = 4096
)

var (
	errRedirected = newStatusError(workerapi.StatusRedirected, "another gateway has just requested this proof")
	proofSeed     = maphash.MakeSeed()
)

// proofKey has no end, because each gateway chooses its own for the first segment of a large read.
type proofKey struct {
	kind    workerapi.RequestKind
	version uint64
	from    int64
}

type recentProof struct {
	key       proofKey
	gateway   uint64
	expiresAt time.Duration
}

// recentProofs is a direct-mapped table of the latest requests. The zero value is empty.
type recentProofs struct {
	mutex   sync.Mutex
	entries [recentProofCount]recentProof
}

// mustRedirect records the request unless it returns true. A gateway's own repetitions are never redirected.
func (p *recentProofs) mustRedirect(request workerapi.Request, gateway gatewayID, now time.Duration) bool {
	if !request.MayRedirect {
		return false
	}
	key := proofKey{request.Kind, request.Version, request.From}
	entry := &p.entries[maphash.Comparable(proofSeed, key)%recentProofCount]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if entry.key == key && entry.gateway != gateway.keyHash && now < entry.expiresAt {
		return true
	}
	*entry = recentProof{key, gateway.keyHash, now + redirectWindow}
	return false
}
