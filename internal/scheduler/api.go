package scheduler

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// apiService implements SchedulerService on the leader. A method that returns
// consensus.ErrNotLeader has had no effect, and is repeated on the next leader.
type apiService struct{ *server }

// proposeCommand returns the outcomes of the command's effects, which are committed but may not be archived yet.
func (s *server) proposeCommand(ctx context.Context, command *pb.Command) ([]catalog.Outcome, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	s.stampCommand(command)
	isLeader, backlogErr := s.leadership != nil, s.checkArchiveBacklog()
	s.mutex.Unlock()
	if !isLeader {
		// The node accepts proposals just before the core learns of its term.
		return nil, consensus.ErrNotLeader
	}
	if isUrgent := command.GetMarkDead() != nil || describeUrgentAction(cmp.Or(command.GetEffects().GetEffects()...)) != ""; backlogErr != nil && !isUrgent {
		return nil, backlogErr
	}
	data, err := proto.Marshal(command)
	if err != nil {
		return nil, err
	}
	value, err := s.node.Propose(data).Wait(ctx)
	if err != nil {
		return nil, err
	}
	result := value.(*placement.Result)
	return result.Effects, result.Err
}

// describeUrgentAction names an effect that must be applied even while the archive is unavailable, and is empty for any other.
func describeUrgentAction(effect *pb.CatalogEffect) string {
	switch {
	case effect.GetRevokeNode() != nil, effect.GetRevokeInvitation() != "":
		return "the revocation"
	case effect.GetCancelChange() != nil:
		return "the cancellation"
	case effect.GetUpdateSettings() != nil:
		return "the setting"
	case effect.GetSetDraining() != nil:
		return "the worker's drain state"
	case effect.GetRecordOutcome() != nil && effect.GetCall().GetOwner() == "":
		return "the administrative call"
	}
	return ""
}

// proposeEffect is proposeCommand for one effect. A refusal is an error.
func (s *server) proposeEffect(ctx context.Context, effect *pb.CatalogEffect) (catalog.Outcome, error) {
	if err := placement.CheckKnownFields(effect); err != nil {
		return catalog.Outcome{}, err
	}
	outcomes, err := s.proposeCommand(ctx, placement.NewEffectCommand(effect))
	if err != nil {
		return catalog.Outcome{}, err
	}
	if change := outcomes[0].Change; change != nil {
		change.ClusterId = s.getClusterID()
	}
	return outcomes[0], outcomes[0].Err
}

// commitEffect is proposeEffect, and returns once the outcome is archived.
func (s *server) commitEffect(ctx context.Context, effect *pb.CatalogEffect) (catalog.Outcome, error) {
	outcome, err := s.proposeEffect(ctx, effect)
	if err != nil && outcome.Err == nil {
		return outcome, err
	}
	if action := describeUrgentAction(effect); action != "" && err == nil {
		return outcome, s.waitUntilDurable(ctx, s.getSequence(), action)
	}
	return outcome, cmp.Or(s.waitForArchive(ctx), err)
}

// waitForArchive returns once the archive has every record that this scheduler has applied.
func (s *server) waitForArchive(ctx context.Context) error {
	return s.waitUntilArchived(ctx, s.getSequence())
}

// getCatalog requires the mutex.
func (s *server) getCatalog() *catalog.Catalog { return s.machine.State().Catalog() }

func (s *server) getSequence() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getCatalog().Sequence()
}

func (s *server) getClusterID() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getCatalog().ClusterID()
}

// stampCommand adds the time that a change's status shows, and that selects the hour of usage.
func (s *server) stampCommand(command *pb.Command) {
	command.UnixMilliseconds = s.readMedianClock().UnixMilli()
}

// readMedianClock supplies every wall time that is stored in the state, or compared with one.
func (s *server) readMedianClock() time.Time {
	return s.credentials.ConvertToMedianClock(time.Now())
}

// readLocal reads this scheduler's state, which may be stale, under the mutex.
func readLocal[Response any](s *server, read func(now time.Duration) (Response, error)) (Response, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return read(time.Since(s.startTime))
}

// readAsLeader is readLocal for what only the leader's core observes.
func readAsLeader[Response any](s *server, read func(now time.Duration) (Response, error)) (Response, error) {
	return readLocal(s, func(now time.Duration) (response Response, err error) {
		if s.leadership == nil {
			return response, consensus.ErrNotLeader
		}
		return read(now)
	})
}

// readLinearizable is readAsLeader after a barrier, which a deposed leader cannot commit.
func readLinearizable[Response any](ctx context.Context, s *server, read func(now time.Duration) (Response, error)) (response Response, err error) {
	if err := s.node.Barrier(ctx); err != nil {
		return response, err
	}
	return readAsLeader(s, read)
}

// readProven is readLinearizable for what gateways serve, which a reverted leader must not answer either.
func readProven[Response any](ctx context.Context, s *server, read func(now time.Duration) (Response, error)) (Response, error) {
	response, err := readLinearizable(ctx, s, read)
	if errors.Is(err, consensus.ErrNotLeader) {
		return response, err
	}
	if failure := s.waitForSequence(ctx, 0); failure != nil {
		return response, connect.Errorf(connect.CodeUnavailable, "the leader cannot prove that its catalog is current: %v", failure)
	}
	return response, err
}

func (s apiService) CreateDataset(ctx context.Context, request *pb.CreateDatasetRequest) (*pb.CreateDatasetResponse, error) {
	resolve := func(time.Duration) (*pb.CatalogEffect, error) {
		return s.getCatalog().ResolveCreateDataset(request.GetDataset())
	}
	if _, err := s.commitResolvedCall(ctx, request, resolve); err != nil {
		return nil, err
	}
	dataset, err := s.getDataset(request.GetDataset().GetName())
	return &pb.CreateDatasetResponse{Dataset: dataset}, err
}

func (s apiService) UpdateDataset(ctx context.Context, request *pb.UpdateDatasetRequest) (*pb.UpdateDatasetResponse, error) {
	resolve := func(time.Duration) (*pb.CatalogEffect, error) {
		return s.getCatalog().ResolveUpdateDataset(request.GetDataset())
	}
	if _, err := s.commitResolvedCall(ctx, request, resolve); err != nil {
		return nil, err
	}
	dataset, err := s.getDataset(request.GetDataset().GetName())
	return &pb.UpdateDatasetResponse{Dataset: dataset}, err
}

// getDataset also finds a dataset that has been deleted since the call's first attempt.
func (s *server) getDataset(name string) (*pb.Dataset, error) {
	return readLocal(s, func(time.Duration) (*pb.Dataset, error) {
		dataset, err := s.getCatalog().RequireDatasetRecord(name)
		if err != nil {
			return nil, err
		}
		return dataset.ToProto(), nil
	})
}

func (s apiService) ListDatasets(ctx context.Context, _ *pb.ListDatasetsRequest) (*pb.ListDatasetsResponse, error) {
	caller := getCaller(ctx)
	return readProven(ctx, s.server, func(time.Duration) (*pb.ListDatasetsResponse, error) {
		response := s.core.ListDatasets()
		response.Datasets = slices.DeleteFunc(response.Datasets, func(info *pb.DatasetInfo) bool { return !caller.CanPublish(info.GetDataset().GetName()) })
		return response, nil
	})
}

func (s apiService) DeleteDataset(ctx context.Context, request *pb.DeleteDatasetRequest) (*pb.DeleteDatasetResponse, error) {
	deletion := &pb.DeleteDataset{Name: request.GetName(), Author: getCaller(ctx).Name, PreviousChange: request.PreviousChange}
	outcome, err := s.commitCall(ctx, request, &pb.CatalogEffect{Effect: &pb.CatalogEffect_DeleteDataset{DeleteDataset: deletion}})
	if err != nil {
		return nil, err
	}
	isPending := func(change *pb.Change) bool { return change.GetState() == pb.ChangeState_CHANGE_STATE_PENDING }
	change, err := s.watchChange(ctx, &pb.GetChangeRequest{Id: outcome.Change.GetId()}, maxChangeWait, isPending)
	if err == nil && isPending(change) {
		err = catalog.Errorf(catalog.Unavailable, "the deletion is committed as change %d, which is not visible yet", change.GetId())
	}
	return &pb.DeleteDatasetResponse{Change: change}, err
}

func (s apiService) ListChunks(ctx context.Context, request *pb.ListChunksRequest) (*pb.ListChunksResponse, error) {
	if err := authorizeDataset(ctx, request.GetDataset()); err != nil {
		return nil, err
	}
	return readProven(ctx, s.server, func(now time.Duration) (*pb.ListChunksResponse, error) { return s.core.ListChunks(request, now) })
}

func (s apiService) ExplainChunk(ctx context.Context, request *pb.ExplainChunkRequest) (*pb.ExplainChunkResponse, error) {
	if err := authorizeDataset(ctx, request.GetDataset()); err != nil {
		return nil, err
	}
	return readLinearizable(ctx, s.server, func(now time.Duration) (*pb.ExplainChunkResponse, error) { return s.core.ExplainChunk(request, now) })
}
