package consensus

import (
	"bufio"
	"errors"
	"fmt"
	"slices"

	"github.com/hashicorp/raft"
)

// verifyLog reads the checkpoint and every entry, and compares them with the stored term
// and history ID, so that damage stops the node before it reports a position.
func (s *store) verifyLog() error {
	var storedHistoryID string
	first, firstErr := s.FirstIndex()
	last, lastErr := s.LastIndex()
	historyID, historyErr := s.readCheckpointHistoryID()
	if err := errors.Join(firstErr, lastErr, historyErr, s.loadJSON(keyHistoryID, &storedHistoryID)); err != nil {
		return err
	}
	checkpoint, _ := s.getCheckpoint()
	var previous position
	for index := min(first, checkpoint.Index+1); last > 0 && index <= last; index++ {
		var entry raft.Log
		if err := s.GetLog(index, &entry); err != nil {
			return fmt.Errorf("read log entry %d: %w", index, err)
		}
		if err := s.verifySuccessor(previous, &entry); err != nil {
			return err
		}
		if historyID == "" && entry.Type == raft.LogCommand {
			if header := decodeEntryHeader(&entry); header.kind == kindBeginPeriod && header.term == entry.Term {
				historyID = string(entry.Data)
			}
		}
		if s.onCommand != nil && entry.Type == raft.LogCommand && index > checkpoint.Index {
			if header := decodeEntryHeader(&entry); header.kind == kindCommand && header.term == entry.Term {
				s.onCommand(entry.Term, entry.Data)
			}
		}
		previous = getPosition(&entry)
		s.entrySizes.addEntries(&entry)
	}
	// The membership entry has term 1 before any term is stored.
	if lastTerm := max(previous.Term, checkpoint.Term); lastTerm > max(s.term, 1) {
		return fmt.Errorf("the log ends in term %d, expected at most the stored term %d", lastTerm, s.term)
	}
	awaitsFirstCheckpoint := getHistoryEpoch(storedHistoryID) > 0 && max(last, checkpoint.Index) < sealPosition.Index
	if storedHistoryID != "" && !awaitsFirstCheckpoint && storedHistoryID != historyID {
		return fmt.Errorf("the stored history ID is %q, but that of the checkpoint and the log is %q", storedHistoryID, historyID)
	}
	return nil
}

// verifySuccessor also covers the entries that older releases stored without a checksum
// of every field. previous is zero for the first entry of the log.
func (s *store) verifySuccessor(previous position, entry *raft.Log) error {
	var hasValidTerm bool
	switch {
	case entry.Type == raft.LogConfiguration:
		if err := s.verifyConfiguration(raft.DecodeConfiguration(entry.Data)); err != nil {
			return fmt.Errorf("log entry %d: %w", entry.Index, err)
		}
		hasValidTerm = entry.Term == 1
	case entry.Type == raft.LogNoop:
		// Each term begins with its only no-op.
		hasValidTerm = entry.Term > previous.Term
	case previous == position{}:
		hasValidTerm = entry.Term == s.checkpoint.Term || entry.Term == decodeEntryHeader(entry).term || entry.Index < s.checkpoint.Index || hasStoredChecksum(entry)
	default:
		hasValidTerm = entry.Term == previous.Term
	}
	if !hasValidTerm {
		return fmt.Errorf("log entry %d of type %s has the invalid term %d", entry.Index, entry.Type, entry.Term)
	}
	return nil
}

func (s *store) verifyConfiguration(configuration raft.Configuration) error {
	if expected := buildConfiguration(s.members); !slices.Equal(configuration.Servers, expected.Servers) {
		return fmt.Errorf("the members are %v, expected %v", configuration.Servers, expected.Servers)
	}
	return nil
}

// readCheckpointHistoryID returns "" if there is no checkpoint.
func (s *store) readCheckpointHistoryID() (string, error) {
	if s.checkpoint.ID == "" {
		return "", nil
	}
	_, content, err := s.Open(s.checkpoint.ID)
	if err != nil {
		return "", err
	}
	defer content.Close()
	return readCheckpointHeader(bufio.NewReader(content))
}
