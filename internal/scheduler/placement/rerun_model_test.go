package placement_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// modelChunk is what a key shows. Its zero value is a gap.
type modelChunk struct {
	start, end  int64
	digest, url string
	format      pb.ChunkFormat
}

type modelCatalog [modelKeyCount]modelChunk

// modelRun is one accepted submission of a job.
type modelRun struct {
	jobIndex int
	// before is the catalog that its publication replaced.
	before modelCatalog
}

// rerunModel knows nothing of tombstones. A job is a request, and its index is the order of
// its first run. No job may alter a key that a job with a higher index has altered.
type rerunModel struct {
	rerunFixture
	jobs       []*pb.ChangeRequest
	runs       map[uint64]*modelRun
	lastRunID  uint64
	visibleIDs []uint64
	// versionJobs has the job that submitted version ID at index ID-1.
	versionJobs []int
	// alteredBy and alteredIn are the job and the change that last altered each key.
	alteredBy [modelKeyCount]int
	alteredIn [modelKeyCount]uint64
}

func (m *rerunModel) readCatalog() (modelled modelCatalog, versionIDs [modelKeyCount]uint64) {
	for version := range m.Versions() {
		for key := version.Start; key < version.End && version.Phase == catalog.Visible; key++ {
			modelled[key], versionIDs[key] = modelChunk{version.Start, version.End, version.ToSpec().GetSha256(), version.URL, version.Format}, version.ID
		}
	}
	return modelled, versionIDs
}

// runJob counts a request as a job once it is accepted, or has found nothing to delete. Each forced run is a new job.
func (m *rerunModel) runJob(t *rapid.T, request *pb.ChangeRequest) {
	status, err := m.Submit(request)
	t.Logf("%v: change %d, error %v", request, status.GetId(), err)
	if err != nil && !strings.Contains(err.Error(), "has no chunk in range") {
		return
	}
	jobIndex := slices.IndexFunc(m.jobs, func(job *pb.ChangeRequest) bool { return proto.Equal(job, request) })
	if jobIndex < 0 || request.GetForce() {
		jobIndex, m.jobs = len(m.jobs), append(m.jobs, request)
	}
	m.versionJobs = append(m.versionJobs, slices.Repeat([]int{jobIndex}, int(m.LastVersion())-len(m.versionJobs))...)
	m.runs[status.GetId()], m.lastRunID = &modelRun{jobIndex: jobIndex}, status.GetId()
	if change := m.PendingChange(status.GetId()); change != nil && rapid.Bool().Draw(t, "completes") {
		m.completeChange(t, change)
	}
}

// submitNewJob draws from few contents, URLs and formats, so that requests collide.
func (m *rerunModel) submitNewJob(t *rapid.T) {
	request := &pb.ChangeRequest{}
	start := rapid.Int64Range(0, modelKeyCount-1).Draw(t, "start")
	end := rapid.Int64Range(start+1, modelKeyCount).Draw(t, "end")
	for next := start; next < end; {
		chunk := &pb.ChunkSpec{Start: next, End: rapid.Int64Range(next+1, end).Draw(t, "chunk end"), Size: 1}
		next = chunk.End
		if contents := rapid.IntRange(0, 3).Draw(t, "contents"); contents != 0 {
			chunk.Sha256, chunk.Url = fmt.Sprintf("%064x", contents), fmt.Sprint("http://origin.test/", contents, "/", rapid.IntRange(0, 1).Draw(t, "url"))
			chunk.Format = rapid.SampledFrom([]pb.ChunkFormat{0, 0, jsonLines, opaque}).Draw(t, "format")
			request.Add = append(request.Add, chunk)
		}
	}
	if len(request.Add) == 0 || rapid.Bool().Draw(t, "replaces") {
		request.Replace = []*pb.KeyRange{{Start: start, End: end}}
	}
	switch rapid.SampledFrom([]string{"", "", "expect", "skip", "force"}).Draw(t, "flag") {
	case "expect":
		request.ExpectedVersions = []uint64{0}
		for version := range m.Versions() {
			isRemoved := slices.ContainsFunc(slices.Collect(m.PendingChanges()), func(change *placement.Change) bool { return slices.Contains(change.Removes, version) })
			if version.IsLive() && !isRemoved && version.Start < end && start < version.End {
				request.ExpectedVersions = append(request.ExpectedVersions, version.ID)
			}
		}
	case "skip":
		request.SkipOutdated = len(request.Replace) == 0
	case "force":
		request.Force = true
	}
	m.runJob(t, request)
}

func (m *rerunModel) completeChange(t *rapid.T, change *placement.Change) {
	before, versionIDs := m.readCatalog()
	var pending []placement.Change
	for other := range m.PendingChanges() {
		pending = append(pending, *other)
	}
	if !m.tryComplete(change) {
		require.NotNil(t, change.FindPendingDependency())
		return
	}
	after, newVersionIDs := m.readCatalog()
	t.Logf("change %d is visible", change.ID)
	m.applySupersededChanges(t, &versionIDs, pending, change.ID)
	run := m.runs[change.ID]
	request := m.jobs[run.jobIndex]
	run.before, m.visibleIDs = before, append(m.visibleIDs, change.ID)
	status, err := m.GetChange(change.ID)
	require.NoError(t, err)
	for key, expected := range m.applyRequest(before, request) {
		if expected.format == 0 {
			expected.format = after[key].format
		}
		// A later change need not wait for one that leaves its keys as they are.
		if before[key] == after[key] && (m.alteredIn[key] > change.ID || status.GetSkippedCount() > 0 || request.GetRevertChange() != 0) {
			continue
		}
		require.Equal(t, expected, after[key], "key %d", key)
		if before[key] == after[key] {
			continue
		}
		require.LessOrEqual(t, m.alteredBy[key], run.jobIndex, "change %d undoes a later change of key %d", change.ID, key)
		require.Less(t, m.alteredIn[key], change.ID)
		jobIndex := run.jobIndex
		if id := newVersionIDs[key]; id != 0 {
			// A job that repeats a pending chunk does not alter it, whichever change then publishes it.
			jobIndex = m.versionJobs[id-1]
		}
		m.alteredBy[key], m.alteredIn[key] = max(m.alteredBy[key], jobIndex), change.ID
		if len(request.GetExpectedVersions()) > 0 {
			require.Contains(t, request.GetExpectedVersions(), versionIDs[key])
		}
	}
}

// applySupersededChanges applies, in order, those of pending that the publication of successorID has superseded.
func (m *rerunModel) applySupersededChanges(t *rapid.T, versionIDs *[modelKeyCount]uint64, pending []placement.Change, successorID uint64) {
	for _, earlier := range pending {
		status, err := m.GetChange(earlier.ID)
		require.NoError(t, err)
		if status.GetSupersededBy() != successorID {
			continue
		}
		for _, version := range earlier.Removes {
			require.Equal(t, version.ID, versionIDs[version.Start])
			clear(versionIDs[version.Start:version.End])
		}
		for _, version := range earlier.Adds {
			for key := version.Start; key < version.End; key++ {
				versionIDs[key] = version.ID
			}
		}
	}
}

func (m *rerunModel) applyRequest(modelled modelCatalog, request *pb.ChangeRequest) modelCatalog {
	if id := request.GetRevertChange(); id != 0 {
		return m.runs[id].before
	}
	for _, keys := range request.GetReplace() {
		clear(modelled[keys.GetStart():keys.GetEnd()])
	}
	for _, chunk := range request.GetAdd() {
		for key := chunk.GetStart(); key < chunk.GetEnd(); key++ {
			modelled[key] = modelChunk{chunk.GetStart(), chunk.GetEnd(), chunk.GetSha256(), chunk.GetUrl(), chunk.GetFormat()}
		}
	}
	return modelled
}

// abortChange also requires that the guards do not simply refuse: the last submission can be retried.
func (m *rerunModel) abortChange(t *rapid.T, change *placement.Change) {
	t.Logf("change %d is aborted", change.ID)
	if rapid.Bool().Draw(t, "is cancelled") {
		m.MustRun(&pb.Command{Command: &pb.Command_CancelChange{CancelChange: &pb.CancelChange{Id: change.ID}}})
	} else {
		m.failChange(change)
	}
	if change.ID == m.lastRunID {
		require.NoError(t, m.ValidateChanges([]*pb.ChangeRequest{m.jobs[m.runs[change.ID].jobIndex]})[0].Err)
	}
	m.lastRunID = 0
}

func (m *rerunModel) completeAllChanges(t *rapid.T) {
	for _, change := range slices.Collect(m.PendingChanges()) {
		m.completeChange(t, change)
	}
	require.Zero(t, m.PendingChangeCount())
}

func drawElement[T any](t *rapid.T, elements []T) T {
	if len(elements) == 0 {
		t.Skip()
	}
	return elements[rapid.IntRange(0, len(elements)-1).Draw(t, "index")]
}

func TestNoRerunUndoesALaterChange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &rerunModel{runs: map[uint64]*modelRun{}}
		m.Fixture = placementtest.New(t, nil)
		m.workers = m.AddWorkers(3, 1_000_000)
		listUnforcedJobs := func() []*pb.ChangeRequest {
			return slices.DeleteFunc(slices.Clone(m.jobs), (*pb.ChangeRequest).GetForce)
		}
		t.Repeat(map[string]func(*rapid.T){
			"submit": m.submitNewJob, "submit second": m.submitNewJob, "submit third": m.submitNewJob,
			"rerun": func(t *rapid.T) { m.runJob(t, drawElement(t, listUnforcedJobs())) },
			"revert": func(t *rapid.T) {
				m.runJob(t, &pb.ChangeRequest{RevertChange: drawElement(t, m.visibleIDs), SkipOutdated: rapid.Bool().Draw(t, "skips")})
			},
			"complete": func(t *rapid.T) { m.completeChange(t, drawElement(t, slices.Collect(m.PendingChanges()))) },
			"abort":    func(t *rapid.T) { m.abortChange(t, drawElement(t, slices.Collect(m.PendingChanges()))) },
			"restart or recreate": func(t *rapid.T) {
				if rapid.Bool().Draw(t, "restarts") {
					m.reloadCheckpoint()
					return
				}
				t.Log("the dataset is deleted and created")
				m.recreateDataset(rapid.SampledFrom([]pb.ChunkFormat{0, jsonLines}).Draw(t, "format"))
				m.alteredBy = [modelKeyCount]int{}
			},
		})
		for _, job := range listUnforcedJobs() {
			m.runJob(t, job)
			m.completeAllChanges(t)
		}
	})
}
