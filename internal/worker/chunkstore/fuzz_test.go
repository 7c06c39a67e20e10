package chunkstore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeResumeRecord(f *testing.F) {
	f.Add(encodeRecord(resumeRecord{Magic: resumeMagic, Offset: 7}))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, encoded := range [][]byte{data, appendChecksum(data)} {
			var record resumeRecord
			if decodeRecord(encoded, &record) == nil {
				again := encodeRecord(record)
				require.Equal(t, again[:len(again)-checksumSize], encoded[:len(again)-checksumSize])
			}
		}
	})
}
