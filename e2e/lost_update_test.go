package e2e

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The jobs of this test pass only what `snapshot` gave them before their read, and any flag that the CLI prints. The
// model has no stamps: each alteration or cancellation of a slot gets an identity, which a job must know to alter that slot.

const (
	adviceSlotCount = 4
	adviceSlotKeys  = 10
)

var (
	printedFlagPattern = regexp.MustCompile(`--(based-on|after) \d+`)
	changeIDPattern    = regexp.MustCompile(`(?m)^(?:change|  it is change|the import is submitted as change) (\d+)`)
)

type slotState struct {
	url, sha256 string
	// decision is zero for a slot that was never written.
	decision int
}

// adviceJob can be run again. It keeps what it has seen in earlier runs.
type adviceJob struct {
	run     func(*adviceJob)
	hasSeen map[int]bool
}

type recordedChange struct {
	id string
	// previousDecisions has, for each decision of the change, the one that it replaced.
	previousDecisions map[int]int
}

type adviceModel struct {
	workspace
	dev          *devCluster
	dataset      string
	random       *rand.Rand
	slots        [adviceSlotCount]slotState
	revisions    map[string]int
	lastIdentity int
	jobs         []*adviceJob
	changes      []recordedChange
	countEvent   func(string)
}

func TestJobsThatFollowTheAdviceLoseNoUpdate(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "1", "--gateways", "1", "--set", "cycle=50ms")
	var mutex sync.Mutex
	var seeds sync.WaitGroup
	counts := map[string]int{}
	for seed := range uint64(6) {
		seeds.Go(func() {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				m := &adviceModel{workspace: w, dev: dev, dataset: fmt.Sprint("events-", seed), random: rand.New(rand.NewPCG(seed, 0)), revisions: map[string]int{}}
				m.t, m.countEvent = t, func(event string) {
					mutex.Lock()
					defer mutex.Unlock()
					counts[event]++
				}
				m.runCommand("dataset create %s --replicas 1", m.dataset)
				for range 40 {
					m.runStep()
				}
			})
		})
	}
	seeds.Wait()
	t.Log(counts)
	for _, event := range []string{"conflict", "cancellation", "creation", "altered by put", "altered by import", "altered by delete", "altered by revert", "put with a printed flag", "revert with a printed flag"} {
		assert.Positive(t, counts[event], event)
	}
}

func (m *adviceModel) runStep() {
	job := &adviceJob{hasSeen: map[int]bool{0: true}}
	switch choice := m.random.IntN(20); {
	case choice < 5 && len(m.jobs) > 0:
		job = m.jobs[max(len(m.jobs)-1-m.random.IntN(6), 0)]
		job.run(job)
		return
	case choice < 9 && len(m.changes) > 1:
		job.run = m.planReverts(job)
	case choice == 9:
		m.cancelCorrection(job)
	case choice == 10 && m.random.IntN(2) == 0:
		job.run = m.planDatasetDeletion(job)
	default:
		job.run = m.planWrites(job)
	}
	// Any other job first runs after later ones.
	if m.jobs = append(m.jobs, job); m.random.IntN(5) > 0 {
		job.run(job)
	}
}

// readBase returns the flag of a job that has read the whole dataset.
func (m *adviceModel) readBase(job *adviceJob) string {
	for _, slot := range m.slots {
		job.hasSeen[slot.decision] = true
	}
	return "--based-on " + m.getBase()
}

func (m *adviceModel) issueIdentity() int {
	m.lastIdentity++
	return m.lastIdentity
}

// planImport stores new objects. With isMove, they have the bytes of the visible chunks.
func (m *adviceModel) planImport(slots []int, isMove bool, flags string) string {
	name, manifest := fmt.Sprint(m.dataset, "-", m.issueIdentity()), manifestHeader
	for _, slot := range slots {
		start, revision := slot*adviceSlotKeys, m.lastIdentity
		if isMove && m.slots[slot].url != "" {
			revision = m.revisions[m.slots[slot].sha256]
		}
		manifest += m.storeObject(m.dev, fmt.Sprint(name, "-", slot), start, start+adviceSlotKeys, m.buildSlotRows(slot, revision))
	}
	m.writeFile(name, manifest)
	return fmt.Sprintf("chunk import %s %s %s", m.dataset, name, flags)
}

func (m *adviceModel) buildSlotRows(slot, revision int) string {
	rows := buildRows(slot*adviceSlotKeys, (slot+1)*adviceSlotKeys, revision)
	m.revisions[fmt.Sprintf("%x", sha256.Sum256([]byte(rows)))] = revision
	return rows
}

func (m *adviceModel) planCommand() string {
	slots := m.random.Perm(adviceSlotCount)
	start := slots[0] * adviceSlotKeys
	switch m.random.IntN(7) {
	case 0:
		return fmt.Sprintf("chunk delete %s --range %d:%d", m.dataset, start, start+2*adviceSlotKeys)
	case 1:
		return m.planImport(slots[:2], true, "--atomic")
	case 2, 3:
		return m.planImport(slots[:2], false, "--atomic")
	case 4:
		return m.planImport(slots, false, "--skip-conflicts")
	}
	name := fmt.Sprint(m.dataset, "-", m.issueIdentity(), ".jsonl")
	m.writeFile(name, m.buildSlotRows(slots[0], m.lastIdentity))
	return fmt.Sprintf("chunk put %s %s --range %d:%d", m.dataset, name, start, start+adviceSlotKeys)
}

// planWrites plans a command and further ones, which get what the first has printed.
func (m *adviceModel) planWrites(job *adviceJob) func(*adviceJob) {
	first, following := m.planCommand(), []string{m.planCommand(), m.planCommand()}
	if m.random.IntN(4) > 0 {
		first += " " + m.readBase(job)
	}
	return func(job *adviceJob) {
		if flag := printedFlagPattern.FindString(m.runJobCommand(job, first)); flag != "" {
			for _, command := range following {
				m.runJobCommand(job, command+" "+flag)
			}
		}
	}
}

// planReverts undoes two recent changes. The second revert may alter what the first has restored only if the older change wrote it.
func (m *adviceModel) planReverts(job *adviceJob) func(*adviceJob) {
	newerIndex := max(len(m.changes)-1-m.random.IntN(2), 1)
	changes := []recordedChange{m.changes[newerIndex], m.changes[max(newerIndex-1-m.random.IntN(2), 0)]}
	for _, change := range changes {
		for decision := range change.previousDecisions {
			job.hasSeen[decision] = true
		}
	}
	flags := []string{"", "--skip-conflicts"}[m.random.IntN(2)]
	return func(job *adviceJob) {
		before := m.slots
		output := m.runJobCommand(job, fmt.Sprint("change revert ", changes[0].id, " ", flags))
		for slot, state := range m.slots {
			if state != before[slot] {
				_, job.hasSeen[state.decision] = changes[1].previousDecisions[changes[0].previousDecisions[before[slot].decision]]
			}
		}
		m.runJobCommand(job, fmt.Sprint("change revert ", changes[1].id, " ", flags, " ", printedFlagPattern.FindString(output)))
	}
}

// cancelCorrection leaves job as the retry of a cancelled change.
func (m *adviceModel) cancelCorrection(job *adviceJob) {
	slot := m.random.IntN(adviceSlotCount)
	command := m.planImport([]int{slot}, false, m.readBase(job))
	m.runCommand("dataset set %s --replicas 2", m.dataset)
	output := m.runCommand("change cancel %s", changeIDPattern.FindStringSubmatch(m.runCommand("%s", command))[1])
	m.runCommand("dataset set %s --replicas 1", m.dataset)
	m.slots[slot].decision = m.issueIdentity()
	m.countEvent("cancellation")
	job.run = func(job *adviceJob) { m.runJobCommand(job, command+" "+printedFlagPattern.FindString(output)) }
}

func (m *adviceModel) planDatasetDeletion(job *adviceJob) func(*adviceJob) {
	command := "dataset delete " + m.dataset
	if m.random.IntN(3) > 0 {
		command += " " + m.readBase(job)
	}
	isFirstRun := true
	return func(job *adviceJob) {
		_, stderr, err := m.tryCommand("%s --wait", command)
		if err != nil {
			require.EqualError(m.t, err, "exit status 3", stderr)
			return
		}
		require.True(m.t, isFirstRun, "the rerun of %q has deleted the next dataset", command)
		for slot, state := range m.slots {
			require.True(m.t, job.hasSeen[state.decision] || !strings.Contains(command, "--based-on"), "%q has deleted slot %d, which it has not seen", command, slot)
		}
		m.runCommand("dataset create %s --replicas 1", m.dataset)
		isFirstRun, m.slots, m.changes = false, [adviceSlotCount]slotState{}, nil
		m.countEvent("creation")
	}
}

// runJobCommand follows the advice of a conflict too, and returns the output of a success.
func (m *adviceModel) runJobCommand(job *adviceJob, command string) string {
	stdout, stderr, err := m.tryCommand("%s --wait", command)
	if advice := printedFlagPattern.FindString(stderr); err != nil && advice != "" {
		stdout, stderr, err = m.tryCommand("%s --wait %s", command, advice)
	}
	if err != nil && !strings.Contains(stderr, "has been deleted since") {
		require.EqualError(m.t, err, "exit status 3", "%s\n%s", command, stderr)
		m.countEvent("conflict")
	}
	chunks := runJSONCommand[struct{ Chunks []chunk }](m.workspace, "chunk list %s", m.dataset).Chunks
	change, action := recordedChange{previousDecisions: map[int]int{}}, strings.Fields(command)[1]
	for slot, before := range m.slots {
		var current chunk
		if index := slices.IndexFunc(chunks, func(listed chunk) bool { return listed.Start == slot*adviceSlotKeys }); index >= 0 {
			current = chunks[index]
		}
		if current.URL == before.url {
			continue
		}
		require.NoError(m.t, err, "%q has failed, and altered slot %d", command, slot)
		require.True(m.t, job.hasSeen[before.decision], "%q has overwritten slot %d, which its job has not seen", command, slot)
		m.slots[slot] = slotState{current.URL, current.SHA256, m.issueIdentity()}
		job.hasSeen[m.lastIdentity], change.previousDecisions[m.lastIdentity] = true, before.decision
		if m.countEvent("altered by " + action); strings.Contains(command, "--after") {
			m.countEvent(action + " with a printed flag")
		}
	}
	if match := changeIDPattern.FindStringSubmatch(stdout); match != nil && len(change.previousDecisions) > 0 {
		change.id = match[1]
		m.changes = append(m.changes, change)
	}
	return stdout
}
