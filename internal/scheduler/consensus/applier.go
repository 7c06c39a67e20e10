package consensus

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"

	"github.com/hashicorp/raft"
)

var errRestoreInProgress = errors.New("a restore is in progress")

// applier adapts the StateMachine to raft.FSM. Raft calls it from one goroutine.
type applier struct {
	node    *Node
	machine StateMachine
	// historyID is the data of the first kindBeginPeriod entry. It tells this log from
	// that of an earlier bootstrap, which has the same positions but other entries.
	historyID atomic.Pointer[string]
	// restoreParts is the input of an earlier release's restore, until its last entry.
	restoreParts net.Buffers
	// hasFailed means that the state lacks a committed entry. Raft delivers further ones until it has shut down.
	hasFailed    atomic.Bool
	appliedIndex atomic.Uint64
}

func (a *applier) getHistoryID() string { return *a.historyID.Load() }

func (a *applier) adoptHistoryID(historyID string) {
	if a.getHistoryID() != "" {
		return
	}
	a.historyID.Store(&historyID)
	if err := a.node.store.saveJSON(keyHistoryID, historyID); err != nil {
		a.node.fail(fmt.Errorf("save the history ID: %w", err))
	}
}

func (a *applier) Apply(entry *raft.Log) any {
	node := a.node
	if a.hasFailed.Load() {
		return nil
	}
	defer node.calls.beginCall()()
	defer a.appliedIndex.Store(entry.Index)
	for _, peer := range node.peers {
		peer.progress.recordCommit(getPosition(entry))
	}
	// An entry that was queued in one term and appended in another could overtake a lost one.
	if header := decodeEntryHeader(entry); header.term == entry.Term {
		result, err := a.execute(header.kind, entry)
		if err != nil && !errors.Is(err, ErrRestoreRefused) {
			a.hasFailed.Store(true)
			node.fail(fmt.Errorf("load the backup that log entry %d restores: %w; if a newer release wrote it, upgrade this scheduler", entry.Index, err))
			return nil
		}
		node.path.observeEntry(header.kind, entry)
		node.recordOwnDigest(entry.Index)
		node.recordApplied(getPosition(entry))
		node.proposals.resolve(header, result, err)
	}
	node.compactor.recordEntry(len(entry.Data))
	return nil
}

func (a *applier) execute(kind entryKind, entry *raft.Log) (any, error) {
	switch kind {
	case kindCommand:
		return a.machine.Apply(entry.Term, entry.Data), nil
	case kindBarrier:
	case kindBeginPeriod:
		a.restoreParts = nil
		a.adoptHistoryID(string(entry.Data))
	case kindRestorePart:
		a.restoreParts = append(a.restoreParts, entry.Data)
	case kindRestoreCommit:
		parts := a.restoreParts
		a.restoreParts = nil
		return nil, a.machine.Restore(&parts)
	case kindRestoreAbort:
		a.restoreParts = nil
	default:
		// Skipping the entry would make this replica diverge.
		panic(fmt.Sprintf("log entry %d has the unknown kind %d: upgrade this scheduler", entry.Index, kind))
	}
	return nil, nil
}

func (a *applier) Snapshot() (raft.FSMSnapshot, error) {
	if len(a.restoreParts) > 0 || a.hasFailed.Load() {
		return nil, errRestoreInProgress
	}
	checkpoint, err := a.machine.BeginCheckpoint()
	if err != nil {
		return nil, err
	}
	return framedCheckpoint{Checkpoint: checkpoint, historyID: a.getHistoryID()}, nil
}

// Restore stops the node on failure, because the stored checkpoint has already replaced the log.
func (a *applier) Restore(source io.ReadCloser) error {
	defer a.node.calls.beginCall()()
	a.restoreParts = nil
	if err := a.readCheckpoint(bufio.NewReader(source)); err != nil {
		a.node.fail(describeCorruption(fmt.Errorf("load checkpoint: %w", err)))
		return err
	}
	checkpoint, _ := a.node.store.getCheckpoint()
	a.node.recordOwnDigest(checkpoint.Index)
	a.node.recordApplied(checkpoint)
	return nil
}

func (a *applier) readCheckpoint(reader *bufio.Reader) error {
	historyID, err := readCheckpointHeader(reader)
	if err != nil {
		return err
	}
	a.adoptHistoryID(historyID)
	return a.machine.Restore(reader)
}

func readCheckpointHeader(reader *bufio.Reader) (historyID string, err error) {
	line, err := reader.ReadString('\n')
	if err != nil {
		return "", err
	}
	historyID, isKnownFormat := strings.CutPrefix(strings.TrimSuffix(line, "\n"), checkpointHeaderPrefix)
	if !isKnownFormat {
		return "", fmt.Errorf("header is %.40q, expected the prefix %q", line, checkpointHeaderPrefix)
	}
	return historyID, nil
}

var checkpointHeaderPrefix = fmt.Sprintf("chunksched-consensus %d ", formatVersion)

// framedCheckpoint writes a header line before the StateMachine's bytes.
type framedCheckpoint struct {
	Checkpoint
	historyID string
}

// Persist closes or cancels sink, as raft.FSMSnapshot requires.
func (s framedCheckpoint) Persist(sink raft.SnapshotSink) error {
	_, err := io.WriteString(sink, checkpointHeaderPrefix+s.historyID+"\n")
	if err == nil {
		err = s.Checkpoint.Persist(sink)
	}
	if err != nil {
		return errors.Join(err, sink.Cancel())
	}
	return sink.Close()
}
