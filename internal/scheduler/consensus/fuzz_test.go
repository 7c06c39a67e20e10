package consensus

import (
	"testing"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"
)

func FuzzEntryHeader(f *testing.F) {
	seed := encodeEntry(entryHeader{kind: kindCommand, term: 2, sequence: 3}, []byte("command"))
	f.Add(seed.Extensions, seed.Data)
	f.Fuzz(func(t *testing.T, extensions, data []byte) {
		entry := &raft.Log{Type: raft.LogCommand, Extensions: extensions, Data: data}
		if verifyEntry(entry) == nil {
			require.Equal(t, extensions, encodeEntry(decodeEntryHeader(entry), data).Extensions)
		}
	})
}
