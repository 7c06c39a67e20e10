package objectcheck

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
)

func TestCountNeedsTwoAgreeingOperators(t *testing.T) {
	honest, lying := rowCounts{".jsonl": 100}, rowCounts{".jsonl": 1}
	for name, test := range map[string]struct {
		answers  []rowCounts
		expected rowCounts
	}{
		"one holder":        {[]rowCounts{honest}, nil},
		"one liar of three": {[]rowCounts{lying, honest, honest}, honest},
		"one liar of two":   {[]rowCounts{lying, honest}, nil},
		"two failures":      {[]rowCounts{nil, nil, lying}, nil},
	} {
		holders, answers := make([]objectcore.Holder, len(test.answers)), make(chan rowCounts, len(test.answers))
		for _, answer := range test.answers {
			answers <- answer
		}
		assert.Equal(
			t,
			test.expected,
			findAgreedCounts(t.Context(), holders, func(objectcore.Holder) rowCounts { return <-answers }),
			name,
		)
	}
}

func TestLargeReadsAreSpreadOverTheSchedulers(t *testing.T) {
	var readers readerTable
	selectOffset := func(size int64) int {
		offset, _ := readers.selectReader(3, size)
		return offset
	}
	assert.Equal(
		t,
		[]int{0, 1, 0, 2, 1},
		[]int{selectOffset(5e8), selectOffset(1e8), selectOffset(1e3), selectOffset(5e8), selectOffset(5e8)},
	)
	readers.releaseReader(2, 5e8)
	assert.Equal(t, 2, selectOffset(5e8))
	readers.preferReader(1)
	assert.Equal(t, 1, selectOffset(1e3))
}
