package scheduler

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/connect/v2/connectinprocess"
	"connectrpc.com/connect/v2/connectproto"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/scheduler/apierror"
	"github.com/fathom-archive/chunksched/internal/scheduler/calllimit"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/conversion"
	"github.com/fathom-archive/chunksched/internal/scheduler/dashboard"
	"github.com/fathom-archive/chunksched/internal/scheduler/nodeserver"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// Limits on the calls that one name has in progress on one scheduler.
const (
	maxNodeCalls = 64
	// A follower forwards the batches of all its gateways.
	maxUsageCalls = 1024
)

const (
	// stallTimeout is how long an API client may stop sending or reading.
	stallTimeout = 30 * time.Second
)

// newHandler returns all routes of the cluster port.
func (s *server) newHandler(monitoring httpserver.Monitoring) http.Handler {
	require := s.process.Credentials.Require

	budget := new(memorybudget.Budget)
	apiServer := s.api.NewServer(budget)
	getNode := func(ctx context.Context) pki.Identity {
		identity, _ := pki.GetIdentity(ctx)
		return identity
	}
	nodeServer := connect.NewServer(apierror.Intercept, calllimit.LimitCalls(maxNodeCalls, getNode), calllimit.LimitMemory(budget, getNode))
	api.RegisterNodeServiceHandler(nodeServer, s.nodes)
	peerServer := connect.NewServer()
	api.RegisterPeerServiceHandler(peerServer, peerService{s.reports, s.objects, s.workers, s.objectCache})
	api.RegisterCommandServiceHandler(peerServer, s.committer)
	nodeHandler := calllimit.AttachMessageReader(calllimit.NewHandler(nodeServer))

	services := http.NewServeMux()
	identityMux := http.NewServeMux()
	s.process.Credentials.MountIdentityService(identityMux, s.api.AcceptWorker)
	services.Handle("/"+api.IdentityServiceName+"/", calllimit.LimitIdentityCalls(identityMux))
	// Ignoring a misspelled field could turn a request into one that its caller did not intend.
	strictJSON := connectproto.NewJSONCodec()
	strictJSON.UnmarshalOptions.DiscardUnknown = false
	apiCodecs := connecthttp.WithCodecs(connectproto.NewBinaryCodec(), strictJSON)
	apiHandler := require(httpserver.LimitStalls(stallTimeout, calllimit.AttachMessageReader(calllimit.NewHandler(apiServer, apiCodecs))), pki.RoleAdmin, pki.RolePublisher, pki.RoleScheduler)
	services.Handle("/"+api.SchedulerServiceName+"/", apiHandler)
	// The dashboard's calls pass the same authorization and routing as the client's own.
	localAPI := api.NewSchedulerServiceClient(connect.NewClient(connectinprocess.New(apiServer)))
	services.Handle(dashboard.PathPrefix, require(httpserver.LimitStalls(stallTimeout, dashboard.NewHandler(localAPI)), pki.RoleAdmin))
	peerHandler := require(calllimit.NewHandler(peerServer), pki.RoleScheduler)
	services.Handle("/"+api.PeerServiceName+"/", peerHandler)
	services.Handle("/"+api.CommandServiceName+"/", peerHandler)
	services.Handle("/"+api.NodeServiceName+"/", require(httpserver.LimitStalls(stallTimeout, nodeHandler), pki.RoleWorker))
	usageServer := connect.NewServer(apierror.Intercept, calllimit.LimitCalls(maxUsageCalls, getNode), calllimit.LimitMemory(budget, getNode))
	api.RegisterUsageServiceHandler(usageServer, s.usage)
	usageHandler := httpserver.LimitStalls(stallTimeout, calllimit.AttachMessageReader(calllimit.NewHandler(usageServer)))
	services.Handle(api.UsageServiceGetOwnUsageProcedure, require(usageHandler, pki.RoleWorker))
	services.Handle(api.UsageServiceReportServedBytesProcedure, require(usageHandler, pki.RoleGateway, pki.RoleScheduler))
	services.Handle(api.NodeServiceStreamWorkerProcedure, require(nodeserver.ExposeController(nodeHandler), pki.RoleWorker))
	services.Handle(api.NodeServiceStreamGatewayProcedure, require(nodeserver.ExposeController(nodeHandler), pki.RoleGateway))

	monitoringMux := http.NewServeMux()
	monitoring.Mount(monitoringMux)
	mux := http.NewServeMux()
	mux.Handle("GET "+conversion.TrialPath, require(http.HandlerFunc(s.converter.ServeTrial), pki.RoleScheduler))
	mux.Handle(consensus.PathPrefix, require(s.process.Node.Handler(), pki.RoleScheduler))
	// Until it is ready, a scheduler may not know that an administrator is revoked. This call reveals no replicated state.
	mux.Handle(api.SchedulerServiceListSchedulersProcedure, apiHandler)
	// These take the revocations from the archive.
	mux.Handle(api.SchedulerServiceAuthorizeRecoveryProcedure, apiHandler)
	mux.Handle(api.SchedulerServiceDeclareCopyProcedure, apiHandler)
	mux.Handle("/healthz", s.process.Credentials.AnnounceClock(monitoringMux))
	mux.Handle("/readyz", s.recovery.AnnounceLeader(monitoringMux))
	services.Handle("/metrics", require(monitoringMux, pki.RoleAdmin))
	readyServices := s.requireReady(services)
	mux.Handle(api.IdentityServiceJoinProcedure, s.acceptOriginEarly(readyServices))
	mux.Handle(api.NodeServiceStreamWorkerProcedure, s.converter.ObserveWorkers(readyServices))
	mux.Handle("/", readyServices)
	return s.checkIdentity(mux)
}

// acceptOriginEarly lets a file origin join a scheduler that has no state. That scheduler
// must look for an archive on the origin before it may start a cluster.
func (s *server) acceptOriginEarly(next http.Handler) http.Handler {
	originJoin := calllimit.LimitIdentityCalls(s.process.Credentials.NewJoinHandler(pki.RoleOrigin))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if s.driver.IsInitialized() {
			next.ServeHTTP(writer, request)
		} else {
			originJoin.ServeHTTP(writer, request)
		}
	})
}

// requireReady precedes authorization, which needs the replicated revocations.
func (s *server) requireReady(next http.Handler) http.Handler {
	errorWriter := connecthttp.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := s.checkReady(); err != nil {
			_ = errorWriter.Write(writer, request, connect.NewError(connect.CodeUnavailable, err.Error())) // The client is gone.
			return
		}
		next.ServeHTTP(writer, request)
	})
}
