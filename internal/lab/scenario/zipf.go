package scenario

import (
	"math"
	"math/rand/v2"
	"slices"
)

// zipf samples ranks with probability proportional to (rank+1)^-exponent. Unlike
// rand.Zipf it accepts exponents up to 1 and a rank count that changes.
type zipf struct {
	exponent float64
	// cumulative[n] is the weight of the first n ranks. Exponent 0 needs no table.
	cumulative []float64
}

func newZipf(exponent float64) zipf { return zipf{exponent, []float64{0}} }

// grow extends the table to rankCount ranks.
func (z *zipf) grow(rankCount int) {
	for n := len(z.cumulative); z.exponent != 0 && n <= rankCount; n++ {
		z.cumulative = append(z.cumulative, z.cumulative[n-1]+math.Pow(float64(n), -z.exponent))
	}
}

func (z *zipf) drawRank(random *rand.Rand, rankCount int) int {
	if z.exponent == 0 {
		return random.IntN(rankCount)
	}
	rank, _ := slices.BinarySearch(z.cumulative[1:rankCount], random.Float64()*z.cumulative[rankCount])
	return rank
}

// getShare returns the probability of the ranks in [from, to).
func (z *zipf) getShare(from, to, rankCount int) float64 {
	if z.exponent == 0 {
		return float64(to-from) / float64(rankCount)
	}
	return (z.cumulative[to] - z.cumulative[from]) / z.cumulative[rankCount]
}
