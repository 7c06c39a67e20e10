package scheduler

import (
	"context"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// admitWorker implements pki.WorkerAdmission.
func (s *server) admitWorker(_ context.Context, identity pki.Identity, response *pb.JoinResponse) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if worker := s.machine.State().WorkerByName(identity.Name); !worker.IsZero() {
		response.PreviousMountPointHash = new(worker.Spec().GetMountPointHash())
	}
	return nil
}
