package patch

import (
	"context"
	"encoding/binary"
	"math/bits"
	"runtime"
	"sort"

	"golang.org/x/sync/errgroup"
)

const (
	// seedSize is the number of bytes that an index entry hashes.
	seedSize = 32
	// indexReadSize is the size of the reads that build an index.
	indexReadSize = 256 << 10
	// maxBatchedStride is the stride above which a read for each seed costs less than
	// copying the bytes between the seeds.
	maxBatchedStride = 8 << 10
)

// seedIndex is a hash table of the seeds that start at each multiple of stride in some
// files. It finds every common substring of stride+seedSize bytes. It is immutable.
type seedIndex struct {
	files  []File
	stride int
	// Seeds are numbered through all files. firstSeeds has each file's first number,
	// and then the seed count.
	firstSeeds []int
	// slots uses linear probing. Its length is a power of two.
	slots []indexSlot
	// filter has a bit for the hash of each seed, and rejects at least 98% of the other
	// hashes. Unlike a probe of slots, that branch is predictable. Its length is a power of two.
	filter []uint64
}

type indexSlot struct {
	// fingerprint is zero in an empty slot.
	fingerprint uint32
	seedNumber  uint32
	// isRepeated means that later seeds have the same bytes.
	isRepeated bool
}

// hashSeed hashes data[:seedSize]. The constants are arbitrary, with half of their bits set.
func hashSeed(data []byte) uint64 {
	_ = data[seedSize-1]
	high1, low1 := bits.Mul64(binary.LittleEndian.Uint64(data)^0xa0761d6478bd642f, binary.LittleEndian.Uint64(data[8:])^0xe7037ed1a0b428db)
	high2, low2 := bits.Mul64(binary.LittleEndian.Uint64(data[16:])^0x8ebc6af09c88c6e3, binary.LittleEndian.Uint64(data[24:])^0x589965cc75374cc3)
	return high1 ^ low1 ^ high2 ^ low2
}

func getFingerprint(hash uint64) uint32 { return uint32(hash>>32) | 1 }

func sumSizes(files []File) (size int64) {
	for _, file := range files {
		size += file.Size()
	}
	return size
}

// buildIndex chooses the stride that gives about maxSeedCount seeds at most.
func buildIndex(ctx context.Context, files []File, maxSeedCount int64) (*seedIndex, error) {
	// An odd stride does not put every seed at the same offset in records of 2^n bytes.
	stride := max(seedSize, sumSizes(files)/maxSeedCount+1) | 1
	index := &seedIndex{files: files, stride: int(stride), firstSeeds: []int{0}}
	seedCount := 0
	for _, file := range files {
		seedCount += int((file.Size() + stride - seedSize) / stride)
		index.firstSeeds = append(index.firstSeeds, seedCount)
	}
	hashes, err := index.hashSeeds(ctx)
	if err != nil {
		return nil, err
	}
	index.slots = make([]indexSlot, 4<<bits.Len(uint(seedCount)))
	index.filter = make([]uint64, 1<<bits.Len(uint(seedCount)))
	for number, hash := range hashes {
		word, mask := index.locateFilterBit(hash)
		*word |= mask
		slot := index.findSlot(hash)
		if slot.fingerprint == 0 {
			*slot = indexSlot{fingerprint: getFingerprint(hash), seedNumber: uint32(number)}
		} else {
			slot.isRepeated = true
		}
	}
	return index, nil
}

func (x *seedIndex) hashSeeds(ctx context.Context) ([]uint64, error) {
	hashes := make([]uint64, x.firstSeeds[len(x.files)])
	group, ctx := errgroup.WithContext(ctx)
	partCount := min(runtime.GOMAXPROCS(0), maxParallelism)
	for part := range partCount {
		start, end := part*len(hashes)/partCount, (part+1)*len(hashes)/partCount
		group.Go(func() error { return x.hashSeedRange(ctx, hashes, start, end) })
	}
	return hashes, group.Wait()
}

// hashSeedRange fills hashes[start:end].
func (x *seedIndex) hashSeedRange(ctx context.Context, hashes []uint64, start, end int) error {
	seedsPerRead := 1
	if x.stride <= maxBatchedStride {
		seedsPerRead = indexReadSize / x.stride
	}
	buffer := make([]byte, (seedsPerRead-1)*x.stride+seedSize)
	for start < end && ctx.Err() == nil {
		position := x.locateSeed(start)
		count := min(seedsPerRead, end-start, x.firstSeeds[position.fileIndex+1]-start)
		if err := readFullAt(x.files[position.fileIndex], buffer[:(count-1)*x.stride+seedSize], position.offset); err != nil {
			return err
		}
		for seed := range count {
			hashes[start+seed] = hashSeed(buffer[seed*x.stride:])
		}
		start += count
	}
	return ctx.Err()
}

func (x *seedIndex) locateSeed(number int) filePosition {
	fileIndex := sort.SearchInts(x.firstSeeds, number+1) - 1
	return filePosition{fileIndex, int64(number-x.firstSeeds[fileIndex]) * int64(x.stride)}
}

func (x *seedIndex) locateFilterBit(hash uint64) (word *uint64, mask uint64) {
	return &x.filter[hash/64&uint64(len(x.filter)-1)], 1 << (hash % 64)
}

func (x *seedIndex) mayContain(hash uint64) bool {
	word, mask := x.locateFilterBit(hash)
	return *word&mask != 0
}

// findSlot returns the slot of hash, or the empty one where it belongs.
func (x *seedIndex) findSlot(hash uint64) *indexSlot {
	fingerprint := getFingerprint(hash)
	for ; ; hash++ {
		slot := &x.slots[hash&uint64(len(x.slots)-1)]
		if slot.fingerprint == 0 || slot.fingerprint == fingerprint {
			return slot
		}
	}
}
