// Package usageserver implements UsageService: gateways report the bytes that workers have served,
// and a worker reads its own usage.
package usageserver

import (
	"context"

	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/peers"
	"github.com/fathom-archive/chunksched/internal/scheduler/process"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Service implements UsageService.
type Service struct {
	process *process.Process
	driver  *driver.Driver
	peers   *peers.Client
	served  servedCollector
}

// NewService opens no connection.
func NewService(process *process.Process, driver *driver.Driver, peers *peers.Client) *Service {
	return &Service{process: process, driver: driver, peers: peers}
}

// GetOwnUsage implements UsageService.
func (s *Service) GetOwnUsage(ctx context.Context, request *pb.GetUsageRequest) (*pb.GetUsageResponse, error) {
	caller, _ := pki.GetIdentity(ctx)
	return driver.ReadLocal(s.driver, func(view driver.View) (*pb.GetUsageResponse, error) {
		return view.State.GetWorkerUsage(caller.Operator, caller.Name, request, s.process.ReadMedianClock().UnixMilli()), nil
	})
}
