package scheduler

import (
	"context"
	"encoding/json"
	"sync"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// callerHeader carries the identity of the original caller of a relayed call. It
// is accepted only from a scheduler, which holds the CA key and so gains nothing by it.
const callerHeader = "Chunksched-Caller"

// Limits on the calls that one name has in progress on one scheduler.
const (
	maxAPICalls  = 1024
	maxNodeCalls = 64
	// A follower forwards the batches of all its gateways.
	maxUsageCalls = 1024
)

type apiRule struct {
	// allowsPublisher admits publishers; the handler then checks the dataset.
	allowsPublisher bool
	// isReadOnly allows a repetition after an attempt with an unknown outcome.
	isReadOnly bool
	// isLocal means that the call is not forwarded to the leader.
	isLocal bool
}

// apiRules omits the calls that modify the cluster and need an administrator.
var apiRules = map[string]apiRule{
	api.SchedulerServiceListDatasetsProcedure:      {allowsPublisher: true, isReadOnly: true},
	api.SchedulerServiceCreateUploadProcedure:      {allowsPublisher: true},
	api.SchedulerServiceConfirmUploadProcedure:     {allowsPublisher: true},
	api.SchedulerServiceCompleteUploadProcedure:    {allowsPublisher: true},
	api.SchedulerServiceSubmitChangeProcedure:      {allowsPublisher: true},
	api.SchedulerServiceSubmitChangesProcedure:     {allowsPublisher: true},
	api.SchedulerServiceGetSnapshotProcedure:       {allowsPublisher: true, isReadOnly: true},
	api.SchedulerServiceGetChangeProcedure:         {allowsPublisher: true, isReadOnly: true},
	api.SchedulerServiceListChangesProcedure:       {allowsPublisher: true, isReadOnly: true},
	api.SchedulerServiceCancelChangeProcedure:      {allowsPublisher: true},
	api.SchedulerServiceListChunksProcedure:        {allowsPublisher: true, isReadOnly: true},
	api.SchedulerServiceExplainChunkProcedure:      {allowsPublisher: true, isReadOnly: true},
	api.SchedulerServiceGetChunkURLProcedure:       {allowsPublisher: true, isReadOnly: true},
	api.SchedulerServiceCheckSchemaProcedure:       {allowsPublisher: true, isReadOnly: true},
	api.SchedulerServiceGetStatusProcedure:         {isReadOnly: true},
	api.SchedulerServiceListSchedulersProcedure:    {isLocal: true},
	api.SchedulerServiceAuthorizeRecoveryProcedure: {isLocal: true},
	api.SchedulerServiceListNodesProcedure:         {isReadOnly: true},
	api.SchedulerServiceListInvitationsProcedure:   {isReadOnly: true},
	api.SchedulerServiceGetUsageProcedure:          {isReadOnly: true},
	api.SchedulerServiceGetSettingsProcedure:       {isReadOnly: true},
	api.SchedulerServiceBackupProcedure:            {isReadOnly: true},
}

type callerKey struct{}

// getCaller returns the administrator or publisher that made an API call.
func getCaller(ctx context.Context) pki.Identity {
	caller, _ := ctx.Value(callerKey{}).(pki.Identity)
	return caller
}

func isForwarded(ctx context.Context) bool {
	peer, _ := pki.GetIdentity(ctx)
	return peer.Role == pki.RoleScheduler
}

// authorizeCaller runs before any of the request is decoded.
func (s *server) authorizeCaller(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		caller, _ := pki.GetIdentity(ctx)
		call, _ := connect.CallInfoForServerContext(ctx)
		if header := call.RequestHeader().Get(callerHeader); header != "" {
			if !isForwarded(ctx) {
				return connect.Errorf(connect.CodePermissionDenied, "%s may not set the header %s", caller, callerHeader)
			}
			caller = pki.Identity{}
			if json.Unmarshal([]byte(header), &caller) != nil || caller.Validate() != nil {
				return connect.Errorf(connect.CodeInvalidArgument, "invalid header %s %.200q", callerHeader, header)
			}
		}
		switch {
		case s.credentials.IsRevoked(caller.Name):
			// The forwarding scheduler may not have applied the revocation yet.
			return connect.Errorf(connect.CodePermissionDenied, "%s %v", caller, pki.ErrRevoked)
		case caller.Role != pki.RoleAdmin && (caller.Role != pki.RolePublisher || !apiRules[spec.Procedure].allowsPublisher):
			return connect.Errorf(connect.CodePermissionDenied, "%s may not call %s", caller, spec.Procedure)
		case spec.Schema == nil:
			return connect.Errorf(connect.CodeUnimplemented, "unknown procedure %.200q", spec.Procedure)
		}
		return next(context.WithValue(ctx, callerKey{}, caller), spec, stream)
	}
}

func authorizeDataset(ctx context.Context, dataset string) error {
	if caller := getCaller(ctx); !caller.CanPublish(dataset) {
		return connect.Errorf(connect.CodePermissionDenied, "%s has no access to dataset %.200q", caller, dataset)
	}
	return nil
}

// authorizeURL refuses a URL outside the origins. Workers read an object with the cluster's
// rights and make it public, so a publisher may name only those in its datasets' directories.
func (s *server) authorizeURL(caller pki.Identity, objectURL string) error {
	if err := s.origins.CheckURL(objectURL); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	if !caller.CanPublish(pki.AllDatasets) && !caller.CanPublish(s.origins.GetDatasetDirectory(objectURL)) {
		return connect.Errorf(connect.CodePermissionDenied, "%s has no access to url %q: expected ORIGIN/DATASET/..., with one of its datasets", caller, objectURL)
	}
	return nil
}

// limitCalls refuses a call if the name that getIdentity returns has limit calls in progress.
func limitCalls(limit int, getIdentity func(context.Context) pki.Identity) connect.ServerInterceptor {
	var mutex sync.Mutex
	callCounts := map[string]int{}
	addCalls := func(name string, count int) int {
		mutex.Lock()
		defer mutex.Unlock()
		if callCounts[name] += count; callCounts[name] == 0 {
			delete(callCounts, name)
		}
		return callCounts[name]
	}
	return func(next connect.ServerFunc) connect.ServerFunc {
		return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
			identity := getIdentity(ctx)
			defer addCalls(identity.Name, -1)
			if addCalls(identity.Name, 1) > limit {
				return connect.Errorf(connect.CodeUnavailable, "%s exceeds the limit of %d concurrent calls", identity, limit)
			}
			return next(ctx, spec, stream)
		}
	}
}
