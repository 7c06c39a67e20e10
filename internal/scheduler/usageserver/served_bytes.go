package usageserver

import (
	"context"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/scheduler/apicall"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/peers"
	"github.com/fathom-archive/chunksched/internal/scheduler/usage"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// This file commits the bytes that gateways have verified. The leader sums their batches, so
// that the log grows with the workers, and not with the pairs of a gateway and a worker.

const (
	// A sum is open for servedDelayPerWorker for each registered worker, within half a heartbeat interval and maxServedDelay.
	servedDelayPerWorker = 500 * time.Microsecond
	maxServedDelay       = 10 * time.Second
	// maxServedNames bounds the memory of a sum. It is above the number of workers.
	maxServedNames = 1 << 18
)

type servedSum struct {
	// sequences has the last batch of each process.
	sequences  map[uint64]uint64
	byteCounts map[string]int64
	// done is closed once err is set.
	done chan struct{}
	err  error
}

type servedCollector struct {
	mutex sync.Mutex
	// open is nil, or takes further batches.
	open *servedSum
}

// ReportServedBytes implements UsageService.
func (s *Service) ReportServedBytes(ctx context.Context, request *pb.ReportServedBytesRequest) (*pb.ReportServedBytesResponse, error) {
	if apicall.IsForwarded(ctx) {
		return &pb.ReportServedBytesResponse{}, peers.MarkNotLeader(s.collectServedBytes(ctx, request))
	}
	return &pb.ReportServedBytesResponse{}, s.peers.RetryOnLeader(ctx, func(route *peers.LeaderRoute) error {
		if route.Name == s.process.Name {
			return s.collectServedBytes(ctx, request)
		}
		ctx, cancel := route.NewCallContext(ctx)
		defer cancel()
		if _, err := api.NewUsageServiceClient(route.API).ReportServedBytes(ctx, request); err != nil {
			return peers.ConvertLeaderError(err)
		}
		return nil
	}, func(err error) bool { return errors.Is(err, consensus.ErrNotLeader) })
}

func (s *Service) collectServedBytes(ctx context.Context, request *pb.ReportServedBytesRequest) error {
	if len(request.GetWorkers()) != len(request.GetByteCounts()) {
		return connect.Errorf(connect.CodeInvalidArgument, "%d workers have %d byte_counts", len(request.GetWorkers()), len(request.GetByteCounts()))
	}
	var delay time.Duration
	isCounted, err := driver.ReadAsLeader(s.driver, func(view driver.View) (bool, error) {
		delay = min(max(time.Duration(view.State.WorkerCount())*servedDelayPerWorker, s.process.GetSettings().HeartbeatInterval/2), maxServedDelay)
		return view.State.HasServedBatch(request.GetBatch()), nil
	})
	if isCounted || err != nil {
		return err
	}
	sum := s.addServedBatch(request, delay)
	if request.GetIsFinal() {
		return nil
	}
	select {
	case <-sum.done:
		return sum.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Service) addServedBatch(request *pb.ReportServedBytesRequest, delay time.Duration) *servedSum {
	s.served.mutex.Lock()
	defer s.served.mutex.Unlock()
	if s.served.open == nil {
		s.served.open = &servedSum{sequences: map[uint64]uint64{}, byteCounts: map[string]int64{}, done: make(chan struct{})}
		go s.commitServedSum(s.served.open, delay)
	}
	sum, batch := s.served.open, request.GetBatch()
	if sum.sequences[batch.GetProcess()] >= batch.GetSequence() {
		return sum
	}
	sum.sequences[batch.GetProcess()] = batch.GetSequence()
	for index, name := range request.GetWorkers() {
		if len(sum.byteCounts) < maxServedNames {
			sum.byteCounts[name] = usage.AddSaturating(sum.byteCounts[name], max(request.GetByteCounts()[index], 0))
		}
	}
	return sum
}

func (s *Service) commitServedSum(sum *servedSum, delay time.Duration) {
	defer close(sum.done)
	ctxtime.Sleep(s.process.Context, delay)
	served := &pb.ServedBytes{}
	s.served.mutex.Lock()
	s.served.open = nil
	s.served.mutex.Unlock()
	for process, sequence := range sum.sequences {
		served.Batches = append(served.Batches, &pb.ServedBatch{Process: process, Sequence: sequence})
	}
	view := s.driver.Lock()
	for name, byteCount := range sum.byteCounts {
		if worker := view.State.WorkerByName(name); !worker.IsZero() {
			served.Workers, served.ByteCounts = append(served.Workers, worker.ID()), append(served.ByteCounts, byteCount)
		}
	}
	view.Unlock()
	_, sum.err = s.driver.ProposeCommand(s.process.Context, &pb.Command{Command: &pb.Command_ServedBytes{ServedBytes: served}})
}
