package patch

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	// estimateSeedCount gives a stride of 31 kB for a target of 500 MB.
	estimateSeedCount = 16_000
	// stridesPerSample limits the error from the bytes before a sample's first anchor.
	stridesPerSample = 6
	minSampleSize    = 4 << 10
	// A base has a sample for each minSampleInterval bytes, within these limits.
	minSampleInterval = 256 << 10
	minSampleCount    = 4
	maxSampleCount    = 24
)

// EstimateCommonBytes estimates how many bytes of bases a patch for target would copy.
// It makes a few concurrent reads of each base, about 1% of a large one, so the bases
// may be remote.
func EstimateCommonBytes(ctx context.Context, target File, bases []File) (int64, error) {
	index, err := buildIndex(ctx, []File{target}, estimateSeedCount)
	if err != nil {
		return 0, err
	}
	var commonBytes atomic.Int64
	var group errgroup.Group
	group.SetLimit(maxSampleCount)
	for _, base := range bases {
		sampleCount := min(max(base.Size()/minSampleInterval, minSampleCount), maxSampleCount, base.Size())
		for number := range sampleCount {
			group.Go(func() error {
				interval := base.Size() / sampleCount
				sampleSize := min(interval, int64(max(minSampleSize, stridesPerSample*index.stride)))
				sample := make([]byte, sampleSize)
				if err := readFullAt(base, sample, number*interval+(interval-sampleSize)/2); err != nil {
					return err
				}
				matches, err := newMatcher(index, estimatePageSize).findMatches(sample)
				for _, match := range matches {
					commonBytes.Add(int64(float64(match.getLength()) / float64(sampleSize) * float64(interval)))
				}
				return err
			})
		}
	}
	err = group.Wait()
	return min(commonBytes.Load(), target.Size()), err
}
