//go:build !amd64

package proof

var canCompressLanes = false

func compressLanes(*[hashWordCount][laneCount]uint32, *[laneCount]*[LeafSize]byte, *[2][laneCount]uint32, *chainingValue) {
	panic("compressLanes requires canCompressLanes")
}
