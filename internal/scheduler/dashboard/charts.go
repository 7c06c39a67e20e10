package dashboard

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Coordinates are in the units of each chart's SVG viewBox.
const (
	gridWidth, gridHeight = 1000.0, 240.0
	minGridColumns        = 25
	// cellShare is the part of the grid's pitch that a cell covers.
	cellShare = 0.86

	histogramBins                   = 20
	histogramWidth, histogramHeight = 300.0, 210.0
	minBarHeight                    = 1.5
)

// fillLimits are the upper bounds of the colour classes fill-0 to fill-4. Class fill-5 has the rest.
var fillLimits = []float64{0.25, 0.5, 0.7, 0.8, 0.9}

func getFillClass(fill float64) string {
	index, _ := slices.BinarySearch(fillLimits, fill)
	return fmt.Sprint("fill-", index)
}

// fleetGrid has one cell for each worker. The workers of an operator are
// adjacent, so that an operator's outage shows as a run of cells.
type fleetGrid struct {
	Width, Height, CellSize float64
	Cells                   []gridCell
	Legend                  []legendEntry
}

type gridCell struct {
	X, Y   float64
	Class  string
	Worker worker
}

type legendEntry struct{ Class, Label string }

func roundCoordinate(value float64) float64 { return math.Round(100*value) / 100 }

func buildGrid(workers []worker) fleetGrid {
	columnCount := max(int(math.Ceil(math.Sqrt(float64(len(workers))*gridWidth/gridHeight))), minGridColumns)
	rowCount, pitch := (len(workers)+columnCount-1)/columnCount, gridWidth/float64(columnCount)
	grid := fleetGrid{Width: gridWidth, Height: roundCoordinate(float64(rowCount) * pitch), CellSize: roundCoordinate(cellShare * pitch)}
	byOperator := slices.SortedStableFunc(slices.Values(workers), func(a, b worker) int { return cmp.Compare(a.GetOperator(), b.GetOperator()) })
	for index, current := range byOperator {
		cell := gridCell{roundCoordinate(float64(index%columnCount) * pitch), roundCoordinate(float64(index/columnCount) * pitch), current.Condition, current}
		if current.Condition == conditionHealthy {
			cell.Class = getFillClass(current.Fill)
		}
		grid.Cells = append(grid.Cells, cell)
	}
	for _, limit := range append(slices.Clone(fillLimits), 1) {
		grid.Legend = append(grid.Legend, legendEntry{getFillClass(limit), formatPercent(limit)})
	}
	return grid
}

// fillHistogram counts the workers that are not dead, by fill.
type fillHistogram struct {
	BarWidth float64
	Bars     []histogramBar
	MaxCount int
	MaxFill  float64
}

type histogramBar struct {
	X, Y, Height float64
	From, To     float64
	Class        string
	Count        int
}

func buildHistogram(workers []worker) fillHistogram {
	const pitch = histogramWidth / histogramBins
	histogram := fillHistogram{BarWidth: pitch - 1}
	var counts [histogramBins]int
	for _, current := range workers {
		if current.GetStatus().GetLiveness() != pb.Liveness_LIVENESS_DEAD {
			counts[min(int(current.Fill*histogramBins), histogramBins-1)]++
			histogram.MaxFill = max(histogram.MaxFill, current.Fill)
		}
	}
	histogram.MaxCount = slices.Max(counts[:])
	for index, count := range counts {
		if count == 0 {
			continue
		}
		height := roundCoordinate(max(histogramHeight*getRatio(count, histogram.MaxCount), minBarHeight))
		from, to := getRatio(index, histogramBins), getRatio(index+1, histogramBins)
		histogram.Bars = append(histogram.Bars, histogramBar{float64(index) * pitch, roundCoordinate(histogramHeight - height), height, from, to, getFillClass((from + to) / 2), count})
	}
	return histogram
}
