package gatewaycore

import (
	"slices"
	"time"
)

// numberSamplesPerRetention bounds the length of recentNumbers.
const numberSamplesPerRetention = 256

// recentNumbers tells a restore which replacements are within their retention, without a wall clock. It is in ascending order.
type recentNumbers []numberSample

// numberSample means that every number above number was committed after newestAt.
type numberSample struct {
	number   uint64
	newestAt time.Duration
}

func (r *recentNumbers) addSample(number uint64, newestAt, retention time.Duration) {
	if count := len(*r); count > 0 && newestAt <= (*r)[count-1].newestAt+retention/numberSamplesPerRetention {
		return
	}
	isExpired := func(sample numberSample) bool { return sample.newestAt < newestAt-retention }
	*r = append(slices.DeleteFunc(*r, isExpired), numberSample{number, newestAt})
}

// findOldest returns the lowest number above which all were committed within retention before now, or zero if none is known.
func (r *recentNumbers) findOldest(now, retention time.Duration) uint64 {
	for _, sample := range *r {
		if sample.newestAt >= now-retention {
			return sample.number
		}
	}
	return 0
}
