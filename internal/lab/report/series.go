package report

import (
	"time"
)

// Gauges are the values of a sample that only the driver can observe.
type Gauges struct {
	// RetiredBytes is the size of the whole copies on the disks of live workers
	// that were listed once and no longer are.
	RetiredBytes int64
	// PartBytes is the size of the parts on those disks, and FreeBytes their unused capacity.
	PartBytes, FreeBytes int64
	// WatermarkAgeSeconds is the time since the first commit above the watermark.
	WatermarkAgeSeconds float64
	VisibleChunks       int64
}

// Sample is one point of a run's time series.
type Sample struct {
	Gauges
	// Seconds counts from the start of the measured period.
	Seconds float64
	// Corrections, Bursts and QueryLatency cover what ended since the previous sample.
	Corrections, Bursts, QueryLatency Distribution
	MinFill, MeanFill, MaxFill        float64
	BytesMoved, BytesRequired         int64
	ChunksBelowFloor                  int
}

// ObserveRetiredBytes records a value of Gauges.RetiredBytes between samples.
func (r *Recorder) ObserveRetiredBytes(byteCount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.RetiredBytesPeak = max(r.report.RetiredBytesPeak, byteCount)
}

func (r *Recorder) takeLatencies() (latencies []float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	latencies, r.latencies = r.latencies, nil
	return latencies
}

// AddSample appends a point to the time series. A few hundred suit the plots.
func (r *Recorder) AddSample(gauges Gauges, now time.Duration) {
	r.ObserveRetiredBytes(gauges.RetiredBytes)
	// Sorting takes milliseconds, so it must not hold the mutex that AddQuery needs.
	latencies := r.takeLatencies()
	queryLatency := Summarize(latencies)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.placement.isMeasuring {
		return
	}
	r.report.Parts.observeGauges(gauges)
	r.report.VisibleChunksPeak = max(r.report.VisibleChunksPeak, gauges.VisibleChunks)
	r.sampledLatencies = append(r.sampledLatencies, latencies)
	sample := Sample{
		Gauges: gauges, Seconds: (now - r.start).Seconds(),
		Corrections:  Summarize(r.corrections[r.sampledCorrectionCount:]),
		Bursts:       Summarize(r.bursts[r.sampledBurstCount:]),
		QueryLatency: queryLatency,
		BytesMoved:   r.report.BytesMoved, BytesRequired: r.placement.bytesRequired,
		ChunksBelowFloor: r.placement.belowFloorCount,
	}
	sample.MinFill, sample.MeanFill, sample.MaxFill = r.placement.measureFill()
	r.sampledCorrectionCount, r.sampledBurstCount = len(r.corrections), len(r.bursts)
	r.report.Series = append(r.report.Series, sample)
	r.placement.checkJoiners(now)
}
