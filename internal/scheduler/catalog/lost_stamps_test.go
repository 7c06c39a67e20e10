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
				s.RecordEpochEnd(1<<40, false)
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

func TestRollbackReturnsTheURLOfALostMove(t *testing.T) {
	t.Parallel()
	for name, isMissing := range map[string]bool{"object present": false, "object missing": true} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.runStatements(`a = A@0:10 B@10:20 C@20:30 -> visible`)
			archived, lastNumber := s.copyCatalog(), s.LastNumber()
			s.runStatements(`move = A-moved@0:10 based -> visible; b = B-first@10:20 based -> visible
				replacement = D@20:30 based -> visible; back = C-moved@20:30 based -> visible`)
			backup := s.copyCatalog()
			s.Catalog, s.records = archived, s.records[:archived.Sequence()]
			s.beginEpoch(lastNumber)
			s.runStatements(`later = B-second@10:20 based -> visible`)
			s.requests["move"].BasedOn, s.requests["replacement"].BasedOn = new(lastNumber), new(lastNumber)

			rollback := Rollback{Backup: backup, Base: s.number, MissingVersions: map[uint64]bool{s.changes["move"].GetFirstVersion(): isMissing}}
			assert.Len(t, s.ListRestoredVersions(rollback, datasetName), 2, "the versions whose objects a restore checks")
			s.publishRollback(rollback)
			if isMissing {
				s.runStatements(`shows A@0:10 B-second@10:20 C-moved@20:30; move -> visible`)
			}
			s.runStatements(`shows A-moved@0:10 B-second@10:20 C-moved@20:30; move -> unchanged; replacement -> decided`)
			assert.Empty(t, s.submitRollback(Rollback{Backup: backup, Base: s.number}))
		})
	}
}
