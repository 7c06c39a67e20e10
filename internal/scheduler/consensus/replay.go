package consensus

import (
	"bufio"
	"errors"
	"fmt"

	"github.com/hashicorp/raft"
)

// ReplayDisk loads this node's checkpoint into machine, which must be new, and applies the
// rest of the log, committed or not.
func (r *Recovery) ReplayDisk(machine StateMachine) error {
	s := r.node.store
	meta, last, term := s.getCheckpointMeta(), s.getLastPosition(), s.getTerm()
	replayer := &applier{machine: machine}
	// With an ID, the applier stores none.
	replayer.historyID.Store(new("replay"))
	if meta.ID != "" {
		_, content, err := s.Open(meta.ID)
		if err != nil {
			return err
		}
		defer content.Close()
		if err := replayer.readCheckpoint(bufio.NewReader(content)); err != nil {
			return err
		}
	}
	for index := meta.Index + 1; index <= last.Index; index++ {
		var entry raft.Log
		err := s.GetLog(index, &entry)
		if s.getTerm() != term {
			return fmt.Errorf("a leader after term %d may have replaced entries during the replay", term)
		}
		if err == nil && entry.Type == raft.LogCommand && decodeEntryHeader(&entry).term == entry.Term {
			_, err = replayer.execute(decodeEntryHeader(&entry).kind, &entry)
		}
		if err != nil && !errors.Is(err, ErrRestoreRefused) {
			return fmt.Errorf("replay log entry %d: %w", index, err)
		}
	}
	return nil
}
