package catalog

import (
	"crypto/sha256"
	"encoding/hex"
	"math"
	"strings"
	"unique"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file holds the layout of a version. Rows are allocated one by one, so that a handle
// can outlive its version, and an expired version keeps no other's memory (journal/compact-state.md).

// versionRow fills the allocator's size class of 176 bytes.
type versionRow struct {
	// dataset is zero for a copy of a version that the catalog no longer has.
	dataset Dataset
	// change adds this version. It is zero unless the version is pending.
	change Change
	// rare is nil if all its fields are zero. It is replaced rather than modified.
	rare   *rareFields
	common unique.Handle[commonFields]
	// packed is the numbers of the tables, if common has their names, and then the URL's suffix. The URL is common.urlPrefix
	// and that suffix. Unless urlHashIndex is zero, sha256 is inserted in hexadecimal before byte urlHashIndex-1 of the suffix.
	packed       string
	urlHashIndex uint16
	phase        Phase
	// These are a pb.ChunkFormat, a pb.ObjectState and a pb.RootSource.
	format, object, rootSource uint8
	// These are described in pb.CatalogVersion.
	needsSchemaCheck, needsTableCheck bool

	id         uint64
	size       int64
	start, end int64
	// The version is visible in snapshots [visibleFrom, rare.replacedAt).
	visibleFrom uint64
	stamp       stamp
	// root is that of the Merkle tree, or zero if it is not yet known.
	root   [32]byte
	sha256 [sha256.Size]byte
}

// commonFields are equal for many versions.
type commonFields struct {
	urlPrefix  string
	schemaHash uint64
	// tableNames is empty if the tables are unknown; see version_tables.go.
	tableNames string
}

// rareFields are zero for most versions.
type rareFields struct {
	patch *Patch
	// details is replaced rather than modified.
	details    *pb.VersionDetails
	replacedAt uint64
	// rowsChangedAt is that of pb.CatalogVersion.
	rowsChangedAt uint64
}

// LoadCacheLines reads from each cache line of the row. The caller must keep the meaningless result alive.
func (v Version) LoadCacheLines() uint64 {
	sum := uint64(v.phase) + v.stamp.number + uint64(v.sha256[len(v.sha256)-1])
	if v.dataset.IsZero() {
		sum++
	}
	return sum
}

func (v Version) getCommon() commonFields {
	if v.common == (unique.Handle[commonFields]{}) {
		return commonFields{}
	}
	return v.common.Value()
}

func (v Version) getRare() rareFields {
	if v.rare == nil {
		return rareFields{}
	}
	return *v.rare
}

func (v Version) updateRare(update func(*rareFields)) {
	rare := v.getRare()
	update(&rare)
	v.setRare(rare)
}

func (v Version) setRare(rare rareFields) {
	if v.rare = nil; rare != (rareFields{}) {
		v.rare = new(rare)
	}
}

func (v Version) markReplaced(number uint64) {
	v.phase = Replaced
	v.updateRare(func(rare *rareFields) { rare.replacedAt = number })
}

// packEnum keeps an unknown value unknown.
func packEnum[T ~int32](value T) uint8 { return uint8(min(uint32(value), math.MaxUint8)) }

// Key is the start, which orders the versions of a sortedlist.List.
func (v Version) Key() int64 { return v.start }

// setURL must follow the assignment of sha256.
func (v Version) setURL(objectURL string) {
	prefixLength, common := findCommonPrefixLength(objectURL), v.getCommon()
	tableNumbers, _ := v.splitPacked()
	common.urlPrefix = objectURL[:prefixLength]
	var hash [2 * sha256.Size]byte
	hex.Encode(hash[:], v.sha256[:])
	suffix := objectURL[prefixLength:]
	v.common, v.urlHashIndex = unique.Make(common), 0
	if before, after, found := strings.Cut(suffix, string(hash[:])); found && len(before) < math.MaxUint16 {
		suffix, v.urlHashIndex = before+after, uint16(len(before)+1)
	}
	v.packed = strings.Clone(tableNumbers + suffix)
}

func (v Version) setSchemaHash(schemaHash uint64) {
	if common := v.getCommon(); schemaHash != common.schemaHash {
		common.schemaHash = schemaHash
		v.common = unique.Make(common)
	}
}

// findCommonPrefixLength includes the host, and the directories before the first that has three
// digits, which probably names a range or a date. A wrong guess costs only memory.
func findCommonPrefixLength(objectURL string) (length int) {
	const slashesBeforePath, minDigitCount = 3, 3
	slashCount, digitCount := 0, 0
	for index := 0; index < len(objectURL) && digitCount < minDigitCount; index++ {
		if character := objectURL[index]; character == '/' {
			length, slashCount, digitCount = index+1, slashCount+1, 0
		} else if slashCount >= slashesBeforePath && '0' <= character && character <= '9' {
			digitCount++
		}
	}
	return length
}

func (v Version) appendURL(buffer []byte) []byte {
	buffer = append(buffer, v.getCommon().urlPrefix...)
	_, suffix := v.splitPacked()
	if v.urlHashIndex == 0 {
		return append(buffer, suffix...)
	}
	buffer = hex.AppendEncode(append(buffer, suffix[:v.urlHashIndex-1]...), v.sha256[:])
	return append(buffer, suffix[v.urlHashIndex-1:]...)
}
