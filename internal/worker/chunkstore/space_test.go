package chunkstore

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestComputeSpace(t *testing.T) {
	for name, test := range map[string]struct {
		status   syscall.Statfs_t
		expected Space
	}{
		"a small disk keeps 5%":     {syscall.Statfs_t{Bsize: 1000, Blocks: 1000, Bavail: 300}, Space{250_000, 50_000, false}},
		"a large disk keeps 2 GB":   {syscall.Statfs_t{Bsize: 1000, Blocks: 1e9, Bavail: 3e6}, Space{1e9, 2e9, false}},
		"the reserve is in use":     {syscall.Statfs_t{Bsize: 1000, Blocks: 1000, Bavail: 10}, Space{-40_000, 50_000, false}},
		"enough inodes":             {syscall.Statfs_t{Bsize: 1000, Blocks: 1000, Bavail: 300, Files: 1000, Ffree: 50}, Space{250_000, 50_000, false}},
		"too few inodes":            {syscall.Statfs_t{Bsize: 1000, Blocks: 1000, Bavail: 300, Files: 1000, Ffree: 49}, Space{0, 50_000, true}},
		"no size":                   {syscall.Statfs_t{Bsize: 512}, UnlimitedSpace},
		"a size beyond 63-bit sums": {syscall.Statfs_t{Bsize: 4096, Blocks: 1 << 62, Bavail: 1 << 62}, UnlimitedSpace},
	} {
		assert.Equal(t, test.expected, computeSpace(&test.status), name)
	}
}
