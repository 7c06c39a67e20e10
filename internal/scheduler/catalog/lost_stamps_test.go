package catalog

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRollbackReturnsTheStampsOfALostHistory(t *testing.T) {
	t.Parallel()
	for name, isAccepted := range map[string]bool{"accepted": true, "unnoticed": false} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.runStatements(`a = A@0:10 -> visible; b = B@10:20 -> visible; old = -10:20 based -> visible; k = K@50:60 -> visible`)
			archived, lastNumber := s.copyCatalog(), s.LastNumber()
			s.runStatements(`c = C@20:30 -> visible; d = -20:30 based -> visible
				e = E@10:20 based -> visible; f = -10:20 based -> visible
				g = G@0:10 based -> visible; back = A@0:10 based -> visible; untouched = L@50:60 based`)
			backup := s.copyCatalog()
			s.Catalog, s.records = archived, s.records[:archived.Sequence()]
			if isAccepted {
				s.beginEpoch(lastNumber)
			} else {
				s.RecordEpochEnd(1<<40, 0, false)
				s.beginEpoch(0)
			}
			s.requests["untouched"].BasedOn = new(lastNumber)
			s.submitRollback(Rollback{Backup: backup, Base: s.number})
			sequence := s.Sequence()
			assert.Empty(t, s.submitRollback(Rollback{Backup: backup, Base: s.number}))
			assert.Equal(t, sequence, s.Sequence())
			for _, job := range []string{"e", "g"} {
				s.requests[job].BasedOn = new(lastNumber)
			}
			s.runStatements(`c -> decided; e -> decided; g -> decided; untouched -> visible; shows A@0:10 L@50:60`)
			// Replay lacks the epoch's end, which has no record.
			s.epochEnds = nil
		})
	}
}
