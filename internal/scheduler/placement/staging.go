package placement

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file bounds the size of a log entry: a larger effect is staged in fragments.

const (
	maxEntryBytes = 256 << 10
	// stagingTimeout removes the fragments of a proposer that has given up or crashed.
	stagingTimeout = 10 * time.Minute
)

// NewEffectCommand returns one command with the effects, which must be small.
func NewEffectCommand(effects ...*pb.CatalogEffect) *pb.Command {
	return &pb.Command{Command: &pb.Command_Effects{Effects: &pb.CatalogEffects{Effects: effects}}}
}

// BuildEffectCommands packs effects into log entries of bounded size, which must be proposed in
// order. The Effects of their results, concatenated, are the outcomes of the effects.
// stagingID must be unique.
func BuildEffectCommands(effects []*pb.CatalogEffect, stagingID uint64) (commands []*pb.Command) {
	const framingBytes = 4
	var batch *pb.CatalogEffects
	batchBytes := 0
	for _, effect := range effects {
		size := proto.Size(effect) + framingBytes
		if size > maxEntryBytes {
			commands, batch = append(commands, buildStagedCommands(effect, stagingID)...), nil
			continue
		}
		if batch == nil || batchBytes+size > maxEntryBytes {
			commands = append(commands, NewEffectCommand())
			batch, batchBytes = commands[len(commands)-1].GetEffects(), 0
		}
		batch.Effects, batchBytes = append(batch.Effects, effect), batchBytes+size
	}
	return commands
}

func buildStagedCommands(effect *pb.CatalogEffect, stagingID uint64) (commands []*pb.Command) {
	encoded, _ := proto.Marshal(effect) // Its strings come from decoded messages.
	for data := range slices.Chunk(encoded, maxEntryBytes) {
		fragment := &pb.EffectFragment{StagingId: stagingID, Index: uint32(len(commands)), Data: data}
		commands = append(commands, &pb.Command{Command: &pb.Command_StageEffect{StageEffect: fragment}})
	}
	commands[len(commands)-1].GetStageEffect().Last = true
	return commands
}

func (s *State) applyFragment(fragment *pb.EffectFragment) {
	staged, _ := s.staged.Get(fragment.GetStagingId())
	isConsecutive := int(fragment.GetIndex()) == len(staged.GetFragments())
	fragments := append(slices.Clip(staged.GetFragments()), fragment.GetData())
	if fragment.GetLast() {
		s.staged.Delete(fragment.GetStagingId())
	}
	effect, result := &pb.CatalogEffect{}, s.transaction.result
	switch {
	case !fragment.GetLast():
		if isConsecutive {
			s.staged.Set(fragment.GetStagingId(), &pb.StagedEffect{StagingId: fragment.GetStagingId(), Fragments: fragments, StagedAtNanoseconds: int64(s.elapsed)})
		}
	case !isConsecutive:
		result.Effects = []catalog.Outcome{{Err: catalog.Errorf(catalog.Unavailable, "the staged fragments of the change have expired, or were already applied")}}
	case proto.Unmarshal(slices.Concat(fragments...), effect) != nil:
		result.Effects = []catalog.Outcome{{Err: catalog.Errorf(catalog.Invalid, "the fragments of staging %d are no effect", fragment.GetStagingId())}}
	default:
		s.applyProposedEffect(effect)
	}
}

func (s *State) expireStagings() {
	for _, staged := range s.staged.Values() {
		if s.elapsed-time.Duration(staged.GetStagedAtNanoseconds()) > stagingTimeout {
			s.staged.Delete(staged.GetStagingId())
		}
	}
}
