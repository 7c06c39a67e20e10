package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// The model has no stamps and compares no numbers. It gives each decision of a key an identity,
// and records which decisions a job had seen when it began.

const modelKeyCount = 8

type modelKey struct {
	// content is empty for a key without a chunk. decision is zero for one that was never decided.
	content  string
	decision int
}

type modelJob struct {
	request *pb.ChangeRequest
	// contents has the requested keys.
	contents map[int]string
	seen     [modelKeyCount]modelKey
	// baseDataset identifies the dataset that the job read. It is zero without a base.
	baseDataset int
	hasLostBase bool
}

type modelChange struct {
	id        uint64
	job       *modelJob
	confirmed map[int]bool
}

type modelState struct {
	keys    [modelKeyCount]modelKey
	dataset int
}

type modelBackup struct {
	modelState
	catalog *Catalog
	records []*pb.CatalogRecord
	number  uint64
}

type model struct {
	*fixture
	modelState
	random       *rand.Rand
	jobs         []*modelJob
	pending      []*modelChange
	delayed      []func()
	backup       *modelBackup
	lastIdentity int
	// mergesStamps permits refusals without a conflict, and withheld confirmations of empty keys.
	mergesStamps bool
	counts       map[string]int
}

func TestNoLostUpdateAndNoRefusalWithoutAConflict(t *testing.T) {
	t.Parallel()
	t.Run("newest command version", func(t *testing.T) { runModels(t, MaxCommandVersion, MaxCommandVersion) })
	t.Run("command version 4", func(t *testing.T) { runModels(t, BaseCommandVersion, BaseCommandVersion) })
	t.Run("across the raise", func(t *testing.T) { runModels(t, BaseCommandVersion, MaxCommandVersion) })
}

// runModels starts each model at firstVersion, and raises it to lastVersion at a step that the seed selects.
func runModels(t *testing.T, firstVersion, lastVersion uint32) {
	t.Parallel()
	counts := map[string]int{}
	for seed := range uint64(400) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := &model{fixture: newFixtureAtVersion(t, firstVersion), modelState: modelState{dataset: -1}, random: rand.New(rand.NewPCG(seed, 0)), mergesStamps: seed%4 == 0, counts: counts}
			m.limits.endedChanges, m.limits.unchangedChanges = 3, 1
			if m.mergesStamps {
				m.limits.deletedRanges = 2
			}
			for step := range uint64(300) {
				// The restore of an earlier backup lowers the version again.
				if step >= seed%300 && m.CommandVersion() < lastVersion {
					m.mustApply(NewRaiseEffect(lastVersion))
				}
				m.runStep()
				m.compareContents()
			}
		})
	}
	for _, event := range []string{"refused", "unchanged", "joined", "accepted", "published", "stale", "delayed"} {
		assert.Greater(t, counts[event], 100, event)
	}
}

func (m *model) runStep() {
	switch choice := m.random.IntN(100); {
	case choice < 22 || len(m.jobs) == 0:
		m.beginJob()
	case choice < 50:
		m.submitJob(m.jobs[max(len(m.jobs)-1-m.random.IntN(3), 0)])
	case choice < 58:
		m.submitJob(m.jobs[m.random.IntN(len(m.jobs))])
	case choice < 65:
		m.delayJob(m.jobs[len(m.jobs)-1])
	case choice < 73 && len(m.delayed) > 0:
		m.delayed[0]()
		m.delayed = m.delayed[1:]
	case choice < 93 && len(m.pending) > 0:
		m.advanceChange(m.pending[m.random.IntN(len(m.pending))])
	case choice == 93 || choice == 94:
		m.Catalog = m.copyCatalog()
	case choice == 95:
		m.beginEpoch(0)
		m.observeEndedChanges()
	case choice == 96:
		m.deleteDataset()
		m.createDataset(&pb.Dataset{Name: datasetName})
		m.lastIdentity++
		m.modelState, m.pending = modelState{dataset: m.lastIdentity}, nil
	case choice > 96 && len(m.pending) == 0:
		m.backUpOrRestore()
	}
}

func (m *model) backUpOrRestore() {
	backup := m.backup
	if backup == nil {
		m.backup = &modelBackup{m.modelState, m.copyCatalog(), slices.Clone(m.records), m.number}
		return
	}
	m.modelState, m.Catalog, m.records, m.delayed, m.backup = backup.modelState, backup.catalog, backup.records, nil, nil
	m.beginEpoch(backup.number)
	for _, job := range m.jobs {
		job.hasLostBase = job.hasLostBase || job.request.GetBasedOn() > backup.number
	}
}

func (m *model) beginJob() {
	job := &modelJob{request: &pb.ChangeRequest{Dataset: datasetName, AllowShrink: true}, contents: map[int]string{}}
	if m.random.IntN(4) > 0 {
		// A cancellation is answered once its generation is published, which follows the earlier decisions.
		if unpublished, _ := m.Dataset(datasetName).listStampsAbove(keySet{allKeys}, m.number); len(unpublished) > 0 {
			m.publishDecisionsUpTo(m.Sequence(), 0)
			m.observeEndedChanges()
		}
		job.request.BasedOn, job.seen, job.baseDataset = new(m.number), m.keys, m.dataset
	}
	for _, key := range m.random.Perm(modelKeyCount)[:1+m.random.IntN(3)] {
		content := []string{"", "A", "B"}[m.random.IntN(3)]
		job.contents[key] = content
		if content != "" {
			job.request.Add = append(job.request.Add, newChunk(content, int64(key), int64(key+1)))
		}
		if content == "" || m.random.IntN(2) == 0 {
			job.request.Replace = append(job.request.Replace, &pb.KeyRange{Start: int64(key), End: int64(key + 1)})
		}
	}
	m.jobs = append(m.jobs, job)
}

func (m *model) hasSeen(job *modelJob, key int) bool {
	return job.seen[key].decision == m.keys[key].decision
}

// predictOutcome also returns the identical pending change, if there is one.
func (m *model) predictOutcome(job *modelJob) (string, *modelChange) {
	if job.hasLostBase || job.baseDataset != 0 && job.baseDataset != m.dataset {
		return "refused", nil
	}
	if index := slices.IndexFunc(m.pending, func(other *modelChange) bool { return assert.ObjectsAreEqual(other.job.contents, job.contents) }); index >= 0 {
		return "joined", m.pending[index]
	}
	outcome := "unchanged"
	for key, content := range job.contents {
		isLocked := slices.ContainsFunc(m.pending, func(other *modelChange) bool { _, found := other.job.contents[key]; return found })
		if isLocked || content != m.keys[key].content && !m.hasSeen(job, key) {
			return "refused", nil
		}
		if content != m.keys[key].content {
			outcome = "accepted"
		}
	}
	return outcome, nil
}

func (m *model) submitJob(job *modelJob) {
	status, err := m.submitRequest(job.request)
	m.checkAnswer(job, status, err)
}

// delayJob applies an effect some steps after its resolution. Unless it is refused as stale, it must have the outcome of a new request.
func (m *model) delayJob(job *modelJob) {
	if resolution, err := m.ResolveChange(job.request, "pipeline", m.number); err == nil {
		m.delayed = append(m.delayed, func() {
			if outcome := m.applyEffect(resolution.Effect); getErrorCode(outcome.Err) == Stale {
				m.counts["stale"]++
			} else {
				m.counts["delayed"]++
				m.checkAnswer(job, outcome.Change, outcome.Err)
			}
		})
	}
}

func (m *model) checkAnswer(job *modelJob, status *pb.Change, err error) {
	expected, change := m.predictOutcome(job)
	m.counts[expected]++
	if expected == "refused" || m.mergesStamps && expected == "accepted" && err != nil {
		require.Equal(m.t, KeyConflict, getErrorCode(err), "request %v, answer %v, error %v", job.request, status, err)
		return
	}
	require.NoError(m.t, err, "a refusal without a conflict")
	require.Equal(m.t, expected == "unchanged", status.GetUnchanged())
	require.Equal(m.t, expected == "unchanged", status.GetState() == pb.ChangeState_CHANGE_STATE_VISIBLE)
	if change == nil {
		change = &modelChange{m.LastChange(), job, map[int]bool{}}
		m.pending = append(m.pending, change)
	}
	require.Equal(m.t, change.id, status.GetId())
	for key, content := range job.contents {
		mayBeWithheld := m.mergesStamps && content == "" && m.keys[key].content == ""
		change.confirmed[key] = change.confirmed[key] || m.hasSeen(job, key) && !mayBeWithheld
	}
	m.observeEndedChanges()
}

func (m *model) advanceChange(change *modelChange) {
	effect := []*pb.CatalogEffect{NewFailEffect(change.id, "failed"), NewCancelEffect(change.id, "admin"), NewDecideEffect(change.id), nil, nil}[m.random.IntN(5)]
	switch {
	case effect == nil:
		m.completeChange(change.id)
	case m.PendingChange(change.id).IsDecided():
		require.Error(m.t, m.applyEffect(effect).Err)
	default:
		m.mustApply(effect)
	}
	m.observeEndedChanges()
}

func (m *model) observeEndedChanges() {
	m.pending = slices.DeleteFunc(m.pending, func(change *modelChange) bool {
		// Only a recovery ends more changes at once than the history holds, and it publishes them.
		state := pb.ChangeState_CHANGE_STATE_VISIBLE
		if status, err := m.GetChange(change.id); err == nil {
			state = status.GetState()
		}
		if state == pb.ChangeState_CHANGE_STATE_PENDING || state == pb.ChangeState_CHANGE_STATE_FAILED {
			return state == pb.ChangeState_CHANGE_STATE_FAILED
		}
		m.lastIdentity++
		for key, content := range change.job.contents {
			if state == pb.ChangeState_CHANGE_STATE_VISIBLE && content != m.keys[key].content {
				require.True(m.t, m.hasSeen(change.job, key), "change %d alters key %d, whose last decision it has not seen", change.id, key)
				m.keys[key].content = content
				m.counts["published"]++
			}
			if change.confirmed[key] {
				m.keys[key].decision = m.lastIdentity
			}
		}
		return true
	})
}

func (m *model) compareContents() {
	var expected []string
	for key, entry := range m.keys {
		if entry.content != "" {
			expected = append(expected, fmt.Sprintf("%s@%d:%d", entry.content, key, key+1))
		}
	}
	require.Equal(m.t, strings.Join(expected, " "), m.describeVisible())
}
