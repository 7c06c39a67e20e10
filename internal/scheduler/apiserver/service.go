// Package apiserver implements SchedulerService, which docs/scheduler-api.md describes. It authorizes each
// call of an administrator or a publisher, and forwards it to the leader.
package apiserver

import (
	"context"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/scheduler/apicall"
	"github.com/fathom-archive/chunksched/internal/scheduler/apierror"
	"github.com/fathom-archive/chunksched/internal/scheduler/calllimit"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/leadercommit"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcache"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcheck"
	"github.com/fathom-archive/chunksched/internal/scheduler/peers"
	"github.com/fathom-archive/chunksched/internal/scheduler/process"
	"github.com/fathom-archive/chunksched/internal/scheduler/recovery"
	"github.com/fathom-archive/chunksched/internal/scheduler/submission"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// maxAPICalls limits the calls that one name has in progress on one scheduler.
const maxAPICalls = 1024

// Config has the parts of the scheduler that a Service calls.
type Config struct {
	Peers       *peers.Client
	Committer   *leadercommit.Committer
	Objects     *objectcheck.Checker
	ObjectCache *objectcache.Cache
	Recovery    *recovery.Manager
	Origins     *origin.Set
}

// Service serves the API.
type Service struct{ handler *apiService }

// apiService implements SchedulerService on the leader. A method that returns
// consensus.ErrNotLeader has had no effect, and is repeated on the next leader.
type apiService struct {
	process     *process.Process
	driver      *driver.Driver
	peers       *peers.Client
	committer   *leadercommit.Committer
	submitter   *submission.Submitter
	objects     *objectcheck.Checker
	objectCache *objectcache.Cache
	recovery    *recovery.Manager
	origins     *origin.Set
}

// NewService opens no connection.
func NewService(process *process.Process, driver *driver.Driver, config Config) Service {
	s := &apiService{
		process: process, driver: driver, peers: config.Peers, committer: config.Committer,
		objects: config.Objects, objectCache: config.ObjectCache, recovery: config.Recovery, origins: config.Origins,
	}
	s.submitter = submission.NewSubmitter(process, driver, config.Committer, s.checkChange)
	return Service{s}
}

// NewServer returns SchedulerService behind its authorization and its limits. Its messages are charged to budget.
func (s Service) NewServer(budget *memorybudget.Budget) *connect.Server {
	server := connect.NewServer(apierror.Intercept, s.handler.authorizeCaller, calllimit.LimitCalls(maxAPICalls, apicall.GetCaller), calllimit.LimitMemory(budget, apicall.GetCaller), s.handler.routeToLeader)
	api.RegisterSchedulerServiceHandler(server, s.handler)
	return server
}

// AcceptWorker implements pki.AcceptWorkerFunc.
func (s Service) AcceptWorker(ctx context.Context, identity pki.Identity, invitationID string, response *pb.JoinResponse) error {
	return s.handler.acceptWorker(ctx, identity, invitationID, response)
}
