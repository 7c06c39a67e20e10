// Package fakechain generates a blockchain with reorganizations, as JSON Lines whose key is the height. Each row names
// its block and that block's parent, so CheckRows detects a hole, a repetition and a mixture of two forks.
package fakechain

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
)

// Config determines a chain: equal ones give equal blocks after equal numbers of steps.
type Config struct {
	Seed uint64
	// RowsPerBlock is 4 by default. A row has about 130 bytes.
	RowsPerBlock int
	// ReorganizationShare is the probability that a step is a reorganization.
	ReorganizationShare float64
	// MaxDepth is the number of blocks that are not final, 8 by default.
	MaxDepth int64
}

// Row is one line of a block.
type Row struct {
	Key    int64  `json:"key"`
	Index  int    `json:"index"`
	Hash   string `json:"hash"`
	Parent string `json:"parent"`
	// Address has 100 values, from 0x00 to 0x63.
	Address string `json:"address"`
	Value   int    `json:"value"`
}

// Chain starts without blocks, at key 0. It is not safe for concurrent use.
type Chain struct {
	config         Config
	random         *rand.Rand
	end, finalized int64
	// forks is in key order. Each has the blocks up to the start of the next.
	forks []fork
}

type fork struct {
	start int64
	id    uint64
}

// New returns an empty chain.
func New(config Config) *Chain {
	config.RowsPerBlock, config.MaxDepth = cmp.Or(config.RowsPerBlock, 4), cmp.Or(config.MaxDepth, 8)
	random := rand.New(rand.NewPCG(config.Seed, 0))
	return &Chain{config: config, random: random, forks: []fork{{-1, random.Uint64()}}}
}

// GetEnd returns the key after the last block.
func (c *Chain) GetEnd() int64 { return c.end }

// GetFinalizedKey returns the lowest key that a reorganization can still replace.
func (c *Chain) GetFinalizedKey() int64 { return c.finalized }

// Advance takes one step, and returns the first key whose block is new. A reorganization replaces the blocks from
// there upward, and moves the end by at most one.
func (c *Chain) Advance() (start int64, isReorganization bool) {
	if isReorganization = c.random.Float64() < c.config.ReorganizationShare && c.end > c.finalized; isReorganization {
		return c.Reorganize(1 + c.random.Int64N(c.end-c.finalized)), true
	}
	c.setEnd(c.end + 1)
	return c.end - 1, false
}

// Reorganize replaces up to depth blocks, which must be positive, and returns the first new one's key.
func (c *Chain) Reorganize(depth int64) (start int64) {
	start = max(c.end-depth, c.finalized)
	c.forks = slices.DeleteFunc(c.forks, func(replaced fork) bool { return replaced.start >= start })
	c.forks = append(c.forks, fork{start, c.random.Uint64()})
	c.setEnd(max(c.end-1+c.random.Int64N(3), start+1))
	return start
}

func (c *Chain) setEnd(end int64) { c.end, c.finalized = end, max(c.finalized, end-c.config.MaxDepth) }

// getBlockRandom returns the source of a block's hash and rows.
func (c *Chain) getBlockRandom(key int64) *rand.Rand {
	index := sort.Search(len(c.forks), func(index int) bool { return c.forks[index].start > key }) - 1
	return rand.New(rand.NewPCG(c.forks[index].id, uint64(key)))
}

// EncodeBlocks returns the rows of the current fork's keys [start, end).
func (c *Chain) EncodeBlocks(start, end int64) (lines []byte) {
	const addressCount, maxValue = 100, 1_000_000
	for key := start; key < end; key++ {
		random := c.getBlockRandom(key)
		hash, parent := random.Uint64(), c.getBlockRandom(key-1).Uint64()
		for index := range c.config.RowsPerBlock {
			lines = fmt.Appendf(lines,
				`{"key":%d,"index":%d,"hash":"%016x","parent":"%016x","address":"0x%02x","value":%d}`+"\n",
				key, index, hash, parent, random.IntN(addressCount), random.IntN(maxValue))
		}
	}
	return lines
}

// CheckRows returns an error unless lines has consecutive whole blocks of one fork. It returns the key after the last.
func CheckRows(lines []byte, rowsPerBlock int) (end int64, _ error) {
	var previous *Row
	for line := range bytes.Lines(lines) {
		row := &Row{}
		if err := json.Unmarshal(line, row); err != nil {
			return 0, fmt.Errorf("row %q: %w", line, err)
		}
		isValid := row.Index == 0
		if previous != nil && previous.Index == rowsPerBlock-1 {
			isValid = isValid && row.Key == previous.Key+1 && row.Parent == previous.Hash
		} else if previous != nil {
			isValid = row.Key == previous.Key && row.Hash == previous.Hash && row.Index == previous.Index+1
		}
		if !isValid {
			return 0, fmt.Errorf("row %+v does not follow row %+v", *row, previous)
		}
		previous, end = row, row.Key+1
	}
	if previous != nil && previous.Index != rowsPerBlock-1 {
		return 0, fmt.Errorf("block %d has %d rows, expected %d", previous.Key, previous.Index+1, rowsPerBlock)
	}
	return end, nil
}
