package reports

import (
	"context"

	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// SendStoredSequence implements schedulercore.Output.
func (f *Forwarder) SendStoredSequence(stored *pb.StoredSequence) {
	for _, link := range f.peers.ListLinks() {
		f.process.Go(func() {
			ctx, cancel := context.WithTimeout(f.process.Context, f.process.GetTimeout())
			defer cancel()
			_, _ = link.GetService().AnnounceStoredSequence(ctx, stored) // The next barrier has the sequence too.
		})
	}
}

// AnnounceStoredSequence implements PeerService.
func (f *Forwarder) AnnounceStoredSequence(_ context.Context, stored *pb.StoredSequence) (*pb.AnnounceStoredSequenceResponse, error) {
	f.driver.RunEvent(func(view driver.View) {
		view.Core.ReceiveStoredSequence(stored, view.Now)
		view.NotifyProgress()
	})
	return &pb.AnnounceStoredSequenceResponse{}, nil
}
