package consensus

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
)

// The first three keys are all that hashicorp/raft passes to its StableStore.
const (
	keyCurrentTerm       = "CurrentTerm"
	keyLastVoteTerm      = "LastVoteTerm"
	keyLastVoteCandidate = "LastVoteCand"
	keyHistoryID         = "chunksched/history"
	keyHeartbeatInterval = "chunksched/heartbeat-interval"
	keyPeerAddressPrefix = "chunksched/peer/"
)

// vote is kept only in memory, because every start abstains in the stored term.
type vote struct {
	term      uint64
	candidate []byte
}

func (s *store) saveValue(key string, value []byte) error {
	return s.disk.runWrite("writing "+key, func() error { return s.writeValue(key, value) })
}

func (s *store) loadTerm() error {
	encoded, err := s.readValue(keyCurrentTerm)
	if err == nil && encoded != nil {
		_, err = binary.Decode(encoded, binary.BigEndian, &s.term)
	}
	return err
}

func (s *store) getTerm() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.term
}

func (s *store) setTerm(term uint64) error {
	if term == s.getTerm() {
		return nil
	}
	if err := s.saveValue(keyCurrentTerm, encodeUint64(term)); err != nil {
		return err
	}
	s.mutex.Lock()
	s.term = term
	s.mutex.Unlock()
	return s.updateMark()
}

func (s *store) Get(key []byte) ([]byte, error) {
	if string(key) != keyLastVoteCandidate {
		return nil, fmt.Errorf("unknown key %q", key)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.vote.candidate, nil
}

func (s *store) Set(key, value []byte) error {
	if string(key) != keyLastVoteCandidate {
		return fmt.Errorf("unknown key %q", key)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.vote.candidate = value
	return nil
}

func (s *store) GetUint64(key []byte) (uint64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch string(key) {
	case keyCurrentTerm:
		return s.term, nil
	case keyLastVoteTerm:
		return s.vote.term, nil
	}
	return 0, fmt.Errorf("unknown key %q", key)
}

func (s *store) SetUint64(key []byte, value uint64) error {
	switch string(key) {
	case keyCurrentTerm:
		return s.setTerm(value)
	case keyLastVoteTerm:
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.vote.term = value
		return nil
	}
	return fmt.Errorf("unknown key %q", key)
}

// abstainThrough makes Raft reject leaders below term and grant no vote in it.
func (s *store) abstainThrough(term uint64) error {
	const noCandidate = "\x00"
	s.mutex.Lock()
	s.vote = vote{term: term, candidate: []byte(noCandidate)}
	s.mutex.Unlock()
	return s.setTerm(term)
}

// loadJSON leaves value unchanged if key is absent.
func (s *store) loadJSON(key string, value any) error {
	content, err := s.readValue(key)
	if err != nil || content == nil {
		return err
	}
	return json.Unmarshal(content, value)
}

func (s *store) saveJSON(key string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return s.saveValue(key, content)
}
