package consensus

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/fathom-archive/chunksched/internal/base/fsync"
)

// This file replaces the history in a data directory. One file commits the replacement, and
// each Open repeats its remaining steps until it has removed that file.

const (
	nextHistoryFileName = "next-history.json"
	// stagedPrefix and a history ID name the directory with the first checkpoint of that history, if this node made or received it.
	stagedPrefix = "staged-"
	// supersededDirectoryName holds the log and the checkpoint of the previous history.
	supersededDirectoryName = "superseded"
)

// sealPosition is that of the first checkpoint of a sealed history. It follows the membership entry of an empty log.
var sealPosition = position{Term: 1, Index: 2}

// getFirstPosition returns the position that every leader of historyID must have.
func getFirstPosition(historyID string) position {
	if getHistoryEpoch(historyID) == 0 {
		return position{}
	}
	return sealPosition
}

type nextHistory struct {
	ID string `json:"id"`
	// Values holds the stored values that outlast a history.
	Values map[string][]byte `json:"values"`
}

func (s *store) getStagedDirectory(historyID string) string {
	return filepath.Join(s.directory, stagedPrefix+historyID)
}

func (s *store) removeStagedHistories() error {
	entries, err := os.ReadDir(s.directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), stagedPrefix) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(s.directory, entry.Name())))
		}
	}
	return err
}

func (s *store) stageHistory(historyID string, first Checkpoint) error {
	if err := s.removeStagedHistories(); err != nil {
		return err
	}
	return writeCheckpoint(s.getStagedDirectory(historyID), s.members, sealPosition, framedCheckpoint{Checkpoint: first, historyID: historyID})
}

// commitHistory makes the next Open start historyID, from its staged checkpoint or else empty.
func (s *store) commitHistory(historyID string) (err error) {
	next, keys := nextHistory{ID: historyID, Values: map[string][]byte{}}, []string{keyHeartbeatInterval}
	for _, name := range s.members {
		keys = append(keys, keyPeerAddressPrefix+name)
	}
	for _, key := range keys {
		if next.Values[key], err = s.readValue(key); err != nil {
			return err
		}
	}
	content, err := json.Marshal(next)
	staged := s.getStagedDirectory(historyID)
	err = errors.Join(err, os.MkdirAll(filepath.Join(staged, checkpointDirectoryName), 0o700), fsync.SyncPath(staged), fsync.SyncPath(s.directory))
	if err != nil {
		return err
	}
	return fsync.WriteFile(filepath.Join(s.directory, nextHistoryFileName), content, 0o600)
}

// moveHistoryFiles precedes the opening of the log. It returns nil if no replacement is committed.
func (s *store) moveHistoryFiles() (*nextHistory, error) {
	content, err := os.ReadFile(filepath.Join(s.directory, nextHistoryFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var next nextHistory
	if err := errors.Join(err, json.Unmarshal(content, &next)); err != nil {
		return nil, fmt.Errorf("%s: %w", nextHistoryFileName, err)
	}
	staged, superseded := filepath.Join(s.getStagedDirectory(next.ID), checkpointDirectoryName), filepath.Join(s.directory, supersededDirectoryName)
	if _, err := os.Stat(staged); errors.Is(err, fs.ErrNotExist) {
		return &next, nil
	}
	if _, err := os.Stat(filepath.Join(s.directory, logFileName)); err == nil {
		if err := errors.Join(os.RemoveAll(superseded), os.Mkdir(superseded, 0o700)); err != nil {
			return nil, err
		}
	}
	for _, name := range []string{logFileName, checkpointDirectoryName} {
		if err := os.Rename(filepath.Join(s.directory, name), filepath.Join(superseded, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	if err := errors.Join(fsync.SyncPath(superseded), s.recordDataLoss()); err != nil {
		return nil, err
	}
	return &next, errors.Join(os.Rename(staged, filepath.Join(s.directory, checkpointDirectoryName)), fsync.SyncPath(s.directory))
}

// finishHistoryChange fills the new log.
func (s *store) finishHistoryChange(next *nextHistory) error {
	err := errors.Join(s.saveJSON(keyHistoryID, next.ID), s.removeStagedHistories())
	for key, value := range next.Values {
		if value != nil {
			err = errors.Join(err, s.saveValue(key, value))
		}
	}
	if err := errors.Join(err, fsync.SyncPath(s.directory)); err != nil {
		return err
	}
	return os.Remove(filepath.Join(s.directory, nextHistoryFileName))
}
