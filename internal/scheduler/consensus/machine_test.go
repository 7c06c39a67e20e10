package consensus

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// testHistory is the one sequence of commands that all processes must apply.
type testHistory struct {
	mutex     sync.Mutex
	commands  []string
	conflicts []string
}

func (h *testHistory) record(index int, command string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if index == len(h.commands) {
		h.commands = append(h.commands, command)
	} else if index > len(h.commands) || h.commands[index] != command {
		h.conflicts = append(h.conflicts, fmt.Sprintf("command %q at index %d conflicts with an earlier one", command, index))
	}
}

// testMachine appends each command to a list and returns its index.
type testMachine struct {
	testDivergence
	// history is nil in tests that replace the state.
	history    *testHistory
	applyDelay time.Duration
	// restoreError makes Restore fail on this node alone.
	restoreError error
	// Apply and Config.ProbeProposer wait until these are closed, if they are set.
	applyGate, probeGate atomic.Pointer[chan struct{}]

	mutex        sync.Mutex
	commands     []string
	restoreCount int
}

const maxRecordedCommandSize = 32

func waitForGate(gate *atomic.Pointer[chan struct{}]) {
	if released := gate.Load(); released != nil {
		<-*released
	}
}

func (m *testMachine) Apply(_ uint64, data []byte) any {
	time.Sleep(m.applyDelay)
	waitForGate(&m.applyGate)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	command := string(data[:min(len(data), maxRecordedCommandSize)])
	if m.history != nil {
		m.history.record(len(m.commands), command)
	}
	m.commands = append(m.commands, command)
	return len(m.commands) - 1
}

func (m *testMachine) BeginCheckpoint() (Checkpoint, error) {
	return testCheckpoint(m.getCommands()), nil
}

func (m *testMachine) Restore(reader io.Reader) error {
	if m.restoreError != nil {
		return m.restoreError
	}
	var commands []string
	if err := json.NewDecoder(reader).Decode(&commands); err != nil {
		return fmt.Errorf("%w: %w", ErrRestoreRefused, err)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.commands = commands
	m.restoreCount++
	return nil
}

func (m *testMachine) getCommands() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.commands)
}

func (m *testMachine) getRestoreCount() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.restoreCount
}

type testCheckpoint []string

func (s testCheckpoint) Persist(writer io.Writer) error { return json.NewEncoder(writer).Encode(s) }
func (s testCheckpoint) Release()                       {}
