package proof

import "golang.org/x/sys/cpu"

var canCompressLanes = cpu.X86.HasAVX512F && cpu.X86.HasAVX512VL

// compressLanes sets words[index][lane] to word index of the hash of leaves[lane].
// counters holds the low and the high halves of the leaves' indexes in the object.
//
//go:noescape
func compressLanes(words *[hashWordCount][laneCount]uint32, leaves *[laneCount]*[LeafSize]byte, counters *[2][laneCount]uint32, iv *chainingValue)
