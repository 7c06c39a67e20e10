package pipeline

import (
	"bytes"
	"crypto/rand"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func appendTo(received *[]byte) Stage {
	return func(block []byte) error {
		*received = append(*received, block...)
		return nil
	}
}

func TestEveryStageReceivesEveryByte(t *testing.T) {
	data := make([]byte, (blockCount+1)*blockSize+5)
	_, _ = rand.Read(data)
	for _, maxSize := range []int{0, 5, blockSize, 2 * len(data)} {
		var first, second []byte
		size, err := Run(t.Context(), bytes.NewReader(data), int64(maxSize), appendTo(&first), appendTo(&second))
		require.NoError(t, err)
		require.EqualValues(t, min(maxSize, len(data)), size)
		assert.True(t, bytes.Equal(data[:size], first) && bytes.Equal(data[:size], second))
	}
}

func TestErrorOfSourceOrAnyStageIsReturned(t *testing.T) {
	succeed, fail := func([]byte) error { return nil }, func([]byte) error { return io.ErrShortWrite }
	for _, stages := range [][]Stage{{fail, succeed}, {succeed, fail}} {
		_, err := Run(t.Context(), rand.Reader, 1<<60, stages...)
		assert.ErrorIs(t, err, io.ErrShortWrite)
	}
	_, err := Run(t.Context(), iotest.ErrReader(io.ErrUnexpectedEOF), 10, succeed)
	assert.ErrorIs(t, err, io.ErrUnexpectedEOF)
}
