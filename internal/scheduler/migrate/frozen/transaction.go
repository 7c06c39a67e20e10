package frozen

// transaction records what the current command changes. Every mutation is
// preceded by the matching touch method.
type transaction struct {
	// number is the one that the command takes if numbered becomes true, which
	// any change that a worker or gateway can see causes.
	number   uint64
	numbered bool
	// unixMilliseconds is the command's time.
	unixMilliseconds int64
	result           *Result
	versions         []*Version
}

func (s *State) beginTransaction() *Result {
	s.transaction = transaction{number: s.number + 1, result: &Result{}}
	return s.transaction.result
}

func (s *State) touchVersion(version *Version) {
	if version.touched {
		return
	}
	version.touched = true
	for _, checkpoint := range s.checkpoints {
		checkpoint.preserveVersion(version)
	}
	s.transaction.versions = append(s.transaction.versions, version)
}

func (s *State) touchEntry(version *Version) {
	s.touchVersion(version)
	s.takeNumber()
}

func (s *State) takeNumber() { s.transaction.numbered = true }

func (s *State) commitTransaction() {
	if s.transaction.numbered {
		s.number = s.transaction.number
	}
	for _, version := range s.transaction.versions {
		version.touched = false
		if version.Phase == Expired && len(version.Replicas) == 0 {
			s.versions.Delete(version.ID)
			s.former.Delete(version)
		}
	}
	s.transaction = transaction{}
}
