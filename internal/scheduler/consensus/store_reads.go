package consensus

// Raft calls these methods from its own goroutines, where a fault in Bolt's memory map
// would end the process without the cause.

func (s *store) FirstIndex() (uint64, error) { return readDatabase(s.BoltStore.FirstIndex) }

func (s *store) LastIndex() (uint64, error) { return readDatabase(s.BoltStore.LastIndex) }

func (s *store) Get(key []byte) ([]byte, error) {
	return readDatabase(func() ([]byte, error) { return s.BoltStore.Get(key) })
}

func (s *store) GetUint64(key []byte) (uint64, error) {
	return readDatabase(func() (uint64, error) { return s.BoltStore.GetUint64(key) })
}

func readDatabase[Value any](read func() (Value, error)) (value Value, err error) {
	err = convertPanic(func() error {
		value, err = read()
		return err
	})
	return value, err
}
