package bench

import (
	"github.com/fathom-archive/chunksched/internal/lab/bench/httporigin"
	"github.com/fathom-archive/chunksched/internal/lab/bench/intercept"
	"github.com/fathom-archive/chunksched/internal/lab/bench/load"
	"github.com/fathom-archive/chunksched/internal/lab/bench/measure"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
	"github.com/fathom-archive/chunksched/internal/lab/report"
)

// uploadPollsPerCycle sets the resolution of the times at which workers send to peers.
const uploadPollsPerCycle = 4

func (r *run) observeDownload(download httporigin.Download) {
	started := r.log.ConvertTime(download.Started)
	r.log.Record(checker.Event{Time: checker.FromDuration(started), Origin: &checker.OriginRequest{
		Worker: download.Worker, Object: int64(download.Object), Offset: download.Offset, Bytes: download.Bytes, Patch: download.IsPatch,
	}})
	r.recorder.AddOriginBytes(download.Bytes)
	object := r.store.GetByContent(download.Object)
	r.transfers.AddBytes(download.Worker, object, download.Bytes)
	if tracer := r.tracer.Load(); tracer != nil {
		tracer.AddResponse(measure.DownloadTrace{
			Worker: download.Worker, Site: r.observer.GetWorker(download.Worker).GetSite(), Object: download.Object, IsPatch: download.IsPatch,
			Bytes: download.Bytes, FirstRequest: started.Seconds(), LastByte: r.log.GetElapsed().Seconds(),
		}, object.Size)
	}
}

func (r *run) observePeerTransfer(transfer intercept.Transfer) {
	peer := &checker.PeerTransfer{
		Worker: transfer.Worker, Source: transfer.Source, Version: transfer.Version,
		Requested: checker.FromDuration(r.log.ConvertTime(transfer.Requested)), Bytes: transfer.Bytes,
	}
	if transfer.SentAfter.After(transfer.Requested) {
		peer.SentAfter = checker.FromDuration(r.log.ConvertTime(transfer.SentAfter))
	}
	r.log.Record(checker.Event{Peer: peer})
	r.transfers.AddBytes(transfer.Worker, r.store.GetByVersion(transfer.Version), transfer.Bytes)
}

// observeShortQuery gives the recorder the latency and the site. The checker classifies the outcome.
func (r *run) observeShortQuery(query load.ShortQuery) {
	r.queryCount.Add(1)
	r.recorder.AddQuery(report.QuerySucceeded, false, query.Latency)
	var remoteCount int64
	if query.Worker != "" {
		if r.observer.GetWorker(query.Worker).GetSite() != query.GatewaySite {
			remoteCount = 1
		}
		r.recorder.AddReads(1, remoteCount)
	}
	if tracer := r.tracer.Load(); tracer != nil {
		tracer.AddQuery(query.GatewaySite, query.Latency, query.FailureCause != "", remoteCount > 0)
	}
}
