package router

import (
	"encoding/hex"
	"math/rand/v2"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
)

// startChallenge asks the schedulers, through relay, to prove a change after the snapshot with number.
func (s *subscription) startChallenge(relay *Worker, clusterID string, number uint64) {
	s.probes.Go(func() {
		// The global generator is ChaCha8, so no relay can obtain the signature in advance.
		nonce, challenge := rand.Uint64(), newProbe(relay)
		challenge.request.URI = workerapi.GetMissedChangePath(number, nonce)
		_, header := (*Router)(s).runProbe(s.runCtx, challenge, workerapi.SignatureHeader)
		signature, err := hex.DecodeString(header)
		if err == nil && s.credentials.VerifyStatement(nodeprotocol.EncodeMissedChange(clusterID, number, nonce), signature) {
			s.handleEvent(func(now time.Duration) { s.core.ObserveMissedChange(relay.ID, number, now) })
		}
	})
}
