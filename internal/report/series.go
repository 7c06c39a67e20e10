package report

import (
	"time"
)

// Gauges are the values of a sample that only the driver can observe.
type Gauges struct {
	// RetiredBytes is the size of the complete copies on the disks of live workers
	// that were listed once and no longer are.
	RetiredBytes int64
	// WatermarkLag is the newest commit number minus the watermark.
	WatermarkLag uint64
}

// Sample is one point of a run's time series.
type Sample struct {
	Gauges
	// Seconds counts from the start of the measured period.
	Seconds float64
	// Corrections and QueryLatency cover what ended since the previous sample.
	Corrections, QueryLatency  Distribution
	MinFill, MeanFill, MaxFill float64
	BytesMoved, BytesRequired  int64
	ChunksBelowFloor           int
}

// ObserveRetiredBytes records a value of Gauges.RetiredBytes between samples.
func (r *Recorder) ObserveRetiredBytes(byteCount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.RetiredBytesPeak = max(r.report.RetiredBytesPeak, byteCount)
}

// AddSample appends a point to the time series. A few hundred suit the plots.
func (r *Recorder) AddSample(gauges Gauges, now time.Duration) {
	r.ObserveRetiredBytes(gauges.RetiredBytes)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.placement.isMeasuring {
		return
	}
	sample := Sample{
		Gauges: gauges, Seconds: (now - r.start).Seconds(),
		Corrections:  Summarize(r.corrections[r.sampled.corrections:]),
		QueryLatency: Summarize(r.latencies[r.sampled.latencies:]),
		BytesMoved:   r.report.BytesMoved, BytesRequired: r.placement.bytesRequired,
		ChunksBelowFloor: r.placement.belowFloorCount,
	}
	sample.MinFill, sample.MeanFill, sample.MaxFill = r.placement.measureFill()
	r.sampled.corrections, r.sampled.latencies = len(r.corrections), len(r.latencies)
	r.report.Series = append(r.report.Series, sample)
	r.placement.checkJoiners(now)
}
