package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// editedDataset takes arbitrary changes, which may overlap, leave gaps, have bad
	// objects or be cancelled. It has few keys, so that most of them overlap.
	editedDataset  = "edited"
	editedKeyCount = 8
	// firstEditObject is above the objects of the scenario's catalog.
	firstEditObject = 1 << 24
)

// editModel is the oracle of editedDataset: each key shows what the last change
// that covers it, among those that have taken effect, put there.
type editModel struct {
	byKey map[string]*edit
	// accepted is in the order of acceptance.
	accepted   []*edit
	lastObject uint64
	// contentCount, if not zero, limits the distinct contents. A correction is then a move to a new URL.
	contentCount int64
}

type edit struct {
	id           uint64
	request      *pb.ChangeRequest
	chunks       []scenario.Chunk
	hasBadObject bool
}

// drawSubmission returns an addition, a correction, a deletion or an N-to-M change. The command is empty if the leader refuses it.
func (m *editModel) drawSubmission(random *rand.Rand, current *placement.State) *pb.Command {
	start := drawBetween[int64](random, 0, editedKeyCount-1)
	end := drawBetween(random, start+1, editedKeyCount)
	change := &scenario.Change{Dataset: editedDataset, IdempotencyKey: "edit-" + strconv.Itoa(len(m.byKey))}
	isDeletion, maxWidth := random.IntN(5) == 0, drawItem[int64](random, 1, 1, 3)
	for key := start; key < end && !isDeletion; {
		next := min(end, key+drawBetween(random, 1, maxWidth))
		if random.IntN(4) > 0 {
			m.lastObject++
			size := drawItem(random, 0, meanChunkSize, drawBetween[int64](random, 1, meanChunkSize))
			object := firstEditObject + m.lastObject
			content := object
			if m.contentCount > 0 {
				content, size = firstEditObject+uint64(key%m.contentCount), meanChunkSize
			}
			change.Add = append(change.Add, scenario.Chunk{Object: object, Content: content, Start: key, End: next, Size: size})
		}
		key = next
	}
	submitted := &edit{request: change.BuildRequest(describeObject), chunks: change.Add}
	if m.contentCount > 0 {
		for _, spec := range submitted.request.Add {
			// findObject ignores leading zeros, so each submission has URLs of its own.
			spec.Url = objectURLPrefix + strings.Repeat("0", 1+len(m.byKey)) + strings.TrimPrefix(spec.Url, objectURLPrefix)
		}
	}
	if random.IntN(4) == 0 {
		submitted.request.Priority = pb.ChangePriority_CHANGE_PRIORITY_BULK
	}
	if isDeletion || random.IntN(3) > 0 {
		submitted.request.Replace = []*pb.KeyRange{{Start: start, End: end}}
	}
	if len(change.Add) > 0 && random.IntN(8) == 0 {
		// An empty chunk is never fetched, so only its hash can be wrong.
		if spec := drawItem(random, submitted.request.Add...); spec.Size > 0 && random.IntN(2) == 0 {
			spec.Url += "-missing"
		} else {
			// Equal hashes would declare equal contents, which share a charge.
			spec.Sha256 = "f" + spec.Sha256[1:]
		}
		submitted.hasBadObject = true
	}
	if m.byKey == nil {
		m.byKey = map[string]*edit{}
	}
	m.byKey[change.IdempotencyKey] = submitted
	submitted.request.BasedOn = new(current.Number())
	for pending := range current.Dataset(editedDataset).IteratePendingChanges(start, end) {
		submitted.request.Supersede = pending.ID()
	}
	// The author identifies the edit in its outcome.
	resolution, err := current.Catalog().ResolveChange(submitted.request, change.IdempotencyKey, current.Number())
	if err != nil {
		return placement.NewEffectCommand()
	}
	return placement.NewEffectCommand(resolution.Effect)
}

func (m *editModel) checkCommit(commit *schedulercore.Commit, c *checker) error {
	for _, submission := range commit.Effects {
		if submitted := m.byKey[submission.Change.GetAuthor()]; submitted != nil && submitted.id == 0 && submission.Err == nil {
			submitted.id, m.accepted = submission.Change.Id, append(m.accepted, submitted)
			c.addVersions(submission.Change.FirstVersion, submitted.chunks)
		}
	}
	if commit.Command == nil {
		// A recovery loses unarchived changes. Nobody waits for their answers.
		m.accepted = slices.DeleteFunc(m.accepted, func(accepted *edit) bool {
			_, err := c.newestState.Catalog().GetChange(accepted.id)
			return err != nil
		})
	} else if !slices.ContainsFunc(commit.Changes, func(change placement.Change) bool { return change.Dataset().Name() == editedDataset }) {
		return nil
	}
	expected, err := m.computeObjects(c.newestState)
	if err != nil {
		return err
	}
	for key, expectedObject := range expected {
		var object uint64
		if shown := c.newest.Lookup(editedDataset, int64(key)); shown != nil {
			object = uint64(c.getVersion(shown.Version).object)
		}
		if object != expectedObject {
			return fmt.Errorf("snapshot %d shows object %d at key %d, expected object %d (0 is none)", c.newest.Number(), object, key, expectedObject)
		}
	}
	return nil
}

// computeObjects returns the object that each key must show.
func (m *editModel) computeObjects(current *placement.State) (objects [editedKeyCount]uint64, err error) {
	setObject := func(start, end int64, object uint64) {
		for key := start; key < end; key++ {
			objects[key] = object
		}
	}
	for _, accepted := range m.accepted {
		status, err := current.Catalog().GetChange(accepted.id)
		if err == nil && status.State == pb.ChangeState_CHANGE_STATE_VISIBLE && accepted.hasBadObject {
			return objects, fmt.Errorf("change %d is visible with a bad object", accepted.id)
		}
		if status.GetState() == pb.ChangeState_CHANGE_STATE_FAILED && !accepted.hasBadObject {
			return objects, fmt.Errorf("change %d failed without a cause: %s", accepted.id, status.Error)
		}
		if err != nil {
			return objects, err
		}
		if status.State != pb.ChangeState_CHANGE_STATE_VISIBLE {
			continue
		}
		for _, keys := range accepted.request.Replace {
			setObject(keys.Start, keys.End, 0)
		}
		for _, chunk := range accepted.chunks {
			setObject(chunk.Start, chunk.End, chunk.Object)
		}
	}
	return objects, nil
}
