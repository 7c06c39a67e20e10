package scheduler

import (
	"bytes"
	"context"
	"io"
	"math"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/connect/v2/connectinprocess"
	"connectrpc.com/connect/v2/connectproto"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/dashboard"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

const (
	// maxSubmitBytes limits a submission and a batch of reports. Other messages
	// are limited to httpserver.MaxMessageBytes.
	maxSubmitBytes = 64 << 20
	// stallTimeout is how long an API client may stop sending or reading.
	stallTimeout = 30 * time.Second
	// maxIdentityCalls lets a fleet of 2,000 workers join at once from one address.
	maxIdentityCalls = 4096
)

// controllerKey is the context key of a stream's *http.ResponseController.
type controllerKey struct{}

// newHandler returns all routes of the cluster port.
func (s *server) newHandler(monitoring httpserver.Monitoring) http.Handler {
	require := s.credentials.Require

	budget := new(memorybudget.Budget)
	apiServer := connect.NewServer(convertErrors, s.authorizeCaller, limitCalls(maxAPICalls, getCaller), limitMemory(budget, getCaller), s.routeToLeader)
	api.RegisterSchedulerServiceHandler(apiServer, apiService{s})
	getNode := func(ctx context.Context) pki.Identity {
		identity, _ := pki.GetIdentity(ctx)
		return identity
	}
	nodeServer := connect.NewServer(convertErrors, limitCalls(maxNodeCalls, getNode), limitMemory(budget, getNode))
	api.RegisterNodeServiceHandler(nodeServer, nodeService{s})
	peerServer := connect.NewServer()
	api.RegisterPeerServiceHandler(peerServer, peerService{s})
	api.RegisterCommandServiceHandler(peerServer, commandService{s})
	nodeHandler := attachMessageReader(newConnectHandler(nodeServer))

	services := http.NewServeMux()
	identityMux := http.NewServeMux()
	s.credentials.MountIdentityService(identityMux, s.admitWorker)
	services.Handle("/"+api.IdentityServiceName+"/", limitIdentityCalls(identityMux))
	// Ignoring a misspelled field could turn a request into one that its caller did not intend.
	strictJSON := connectproto.NewJSONCodec()
	strictJSON.UnmarshalOptions.DiscardUnknown = false
	apiCodecs := connecthttp.WithCodecs(connectproto.NewBinaryCodec(), strictJSON)
	apiHandler := require(httpserver.LimitStalls(stallTimeout, attachMessageReader(newConnectHandler(apiServer, apiCodecs))), pki.RoleAdmin, pki.RolePublisher, pki.RoleScheduler)
	services.Handle("/"+api.SchedulerServiceName+"/", apiHandler)
	// The dashboard's calls pass the same authorization and routing as the client's own.
	localAPI := api.NewSchedulerServiceClient(connect.NewClient(connectinprocess.New(apiServer)))
	services.Handle(dashboard.PathPrefix, require(httpserver.LimitStalls(stallTimeout, dashboard.NewHandler(localAPI)), pki.RoleAdmin))
	peerHandler := require(newConnectHandler(peerServer), pki.RoleScheduler)
	services.Handle("/"+api.PeerServiceName+"/", peerHandler)
	services.Handle("/"+api.CommandServiceName+"/", peerHandler)
	services.Handle("/"+api.NodeServiceName+"/", require(httpserver.LimitStalls(stallTimeout, nodeHandler), pki.RoleWorker))
	usageServer := connect.NewServer(convertErrors, limitCalls(maxUsageCalls, getNode), limitMemory(budget, getNode))
	api.RegisterUsageServiceHandler(usageServer, usageService{s})
	usageHandler := httpserver.LimitStalls(stallTimeout, attachMessageReader(newConnectHandler(usageServer)))
	services.Handle(api.UsageServiceGetOwnUsageProcedure, require(usageHandler, pki.RoleWorker))
	services.Handle(api.UsageServiceReportServedBytesProcedure, require(usageHandler, pki.RoleGateway, pki.RoleScheduler))
	services.Handle(api.NodeServiceStreamWorkerProcedure, require(exposeController(nodeHandler), pki.RoleWorker))
	services.Handle(api.NodeServiceStreamGatewayProcedure, require(exposeController(nodeHandler), pki.RoleGateway))

	monitoringMux := http.NewServeMux()
	monitoring.Mount(monitoringMux)
	mux := http.NewServeMux()
	mux.Handle("GET "+trialPath, require(http.HandlerFunc(s.serveTrial), pki.RoleScheduler))
	mux.Handle(consensus.PathPrefix, require(s.node.Handler(), pki.RoleScheduler))
	// Until it is ready, a scheduler may not know that an administrator is revoked. This call reveals no replicated state.
	mux.Handle(api.SchedulerServiceListSchedulersProcedure, apiHandler)
	// This one takes the revocations from the archive.
	mux.Handle(api.SchedulerServiceAuthorizeRecoveryProcedure, apiHandler)
	mux.Handle("/healthz", pki.AnnounceClock(monitoringMux))
	mux.Handle("/readyz", monitoringMux)
	services.Handle("/metrics", require(monitoringMux, pki.RoleAdmin))
	readyServices := s.requireReady(s.announceAddresses(services))
	mux.Handle(api.IdentityServiceJoinProcedure, s.admitOriginEarly(readyServices))
	mux.Handle("/", readyServices)
	return mux
}

// admitOriginEarly lets a file origin join a scheduler that has no state. That scheduler
// must look for an archive on the origin before it may start a cluster.
func (s *server) admitOriginEarly(next http.Handler) http.Handler {
	originJoin := limitIdentityCalls(s.credentials.NewJoinHandler(pki.RoleOrigin))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if s.isInitialized.Load() {
			next.ServeHTTP(writer, request)
		} else {
			originJoin.ServeHTTP(writer, request)
		}
	})
}

func newConnectHandler(server *connect.Server, extraOptions ...connecthttp.Option) http.Handler {
	mux := http.NewServeMux()
	connecthttp.Mount(mux, server, append(slices.Concat(httpserver.ConnectOptions(), extraOptions), connecthttp.WithConditionalOptions(func(spec connect.Spec) []connecthttp.Option {
		options := []connecthttp.Option{connecthttp.WithReadMaxBytes(getMessageLimit(spec.Procedure))}
		switch spec.Procedure {
		case api.NodeServiceStreamGatewayProcedure, api.NodeServiceStreamWorkerProcedure, api.SchedulerServiceBackupProcedure:
			// A delta would be compressed once for each gateway, a full assignment costs more
			// to compress than to send, and a backup is compressed already.
			options = append(options, connecthttp.WithCompressMinBytes(math.MaxInt32))
		}
		return options
	}))...)
	errorWriter := connecthttp.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// Connect would buffer a message up to the limit before it refuses it.
		if limit := getMessageLimit(request.URL.Path); request.ContentLength > int64(limit) && request.URL.Path != api.SchedulerServiceRestoreProcedure {
			refusal := connect.Errorf(connect.CodeResourceExhausted, "the request has %d bytes, above the limit of %d MiB", request.ContentLength, limit>>20)
			_ = errorWriter.Write(writer, request, refusal) // The client is gone.
			return
		}
		mux.ServeHTTP(writer, request)
	})
}

func getMessageLimit(procedure string) int {
	switch procedure {
	case api.SchedulerServiceSubmitChangeProcedure, api.SchedulerServiceSubmitChangesProcedure, api.PeerServiceForwardReportsProcedure,
		api.CommandServiceCommitCommandProcedure:
		return maxSubmitBytes
	default:
		return httpserver.MaxMessageBytes
	}
}

func exposeController(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), controllerKey{}, http.NewResponseController(writer))))
	})
}

// limitIdentityCalls bounds the memory of callers that may have no name. Like
// messageReader, it passes only a complete body on.
func limitIdentityCalls(next http.Handler) http.Handler {
	slots, errorWriter := httpserver.NewClientLimit(maxIdentityCalls), connecthttp.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		client := httpserver.ParseClient(request.RemoteAddr)
		if !slots.Acquire(client) {
			refusal := connect.Errorf(connect.CodeUnavailable, "the address exceeds its share of %d concurrent joins and renewals", maxIdentityCalls)
			_ = errorWriter.Write(writer, request, refusal) // The client is gone.
			return
		}
		defer slots.Release(client)
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(pki.IdentityRequestTimeout))
		body, err := io.ReadAll(io.LimitReader(request.Body, envelopeBytes+pki.MaxIdentityRequestBytes+1))
		if err != nil {
			_ = errorWriter.Write(writer, request, connect.Errorf(connect.CodeUnavailable, "read the request: %v", err))
			return
		}
		buffered := *request
		buffered.Body = io.NopCloser(bytes.NewReader(body))
		next.ServeHTTP(writer, &buffered)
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
