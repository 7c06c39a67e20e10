package frozen

import (
	"time"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// staging holds the parts of a large change until SubmitChanges names it.
type staging struct {
	parts []*pb.ChangeRequest
	// expiresAt is an elapsed time. Zero selects the end of the term.
	expiresAt time.Duration
}

func (s *State) applyStageChunks(command *pb.StageChunks) {
	entry, _ := s.staged.Get(command.GetStagingId())
	entry.expiresAt = time.Duration(command.GetExpiresAtNanoseconds())
	if entry.expiresAt == 0 || int(command.GetPartIndex()) == len(entry.parts) {
		entry.parts = append(entry.parts, command.GetPart())
		s.staged.Set(command.GetStagingId(), entry)
	}
}

func (s *State) expireStagings(hasTermEnded bool) {
	for _, id := range s.staged.Keys() {
		if entry, _ := s.staged.Get(id); entry.expiresAt <= s.elapsed && (hasTermEnded || entry.expiresAt != 0) {
			s.staged.Delete(id)
		}
	}
}

func (g staging) toRecord(id uint64, index int) *pb.StageChunks {
	record := &pb.StageChunks{StagingId: id, Part: g.parts[index]}
	if g.expiresAt != 0 {
		record.ExpiresAtNanoseconds, record.PartIndex = int64(g.expiresAt), uint32(index)
	}
	return record
}
