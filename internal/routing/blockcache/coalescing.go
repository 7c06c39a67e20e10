package blockcache

// A reader of Parquet makes many small reads in ascending order. Each would cost a request and a proof, so a miss
// that continues a recent one also fetches what follows it.

// minCoalescedGap is the distance below which a second request costs about as much as the bytes in between.
const minCoalescedGap = 8 << 10

// keyRange is half-open.
type keyRange struct{ start, end int64 }

// Range is the half-open range [From, To).
type Range struct{ From, To int64 }

// widenRange returns a range of bytes that contains needed. If needed continues a running fetch or the latest one, the
// range starts where that ends, and has twice its size, up to maxShareDistance. It requires the mutex.
func (o *object) widenRange(needed keyRange) keyRange {
	if o == nil || o.key.KeyField != "" {
		return needed
	}
	var previous keyRange
	considerRange := func(other keyRange) {
		isNear := needed.start-other.end <= max(minCoalescedGap, needed.end-needed.start)
		if other.start <= needed.start && other.end < needed.end && isNear && other.end > previous.end {
			previous = other
		}
	}
	considerRange(o.latestRange)
	for _, f := range o.fetches {
		considerRange(f.keyRange)
	}
	start := min(previous.end, needed.start)
	end := min(start+min(2*(previous.end-previous.start), maxShareDistance), o.key.Size)
	if end <= needed.end || o.findBlock(position{key: end - 1}) != nil {
		return needed
	}
	return keyRange{start, end}
}
