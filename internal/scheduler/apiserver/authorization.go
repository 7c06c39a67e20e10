package apiserver

import (
	"context"
	"encoding/json"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/scheduler/apicall"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

type apiRule struct {
	// allowsPublisher allows publishers; the handler then checks the dataset.
	allowsPublisher bool
	// isReadOnly allows a repetition after an attempt with an unknown outcome.
	isReadOnly bool
	// isLocal means that the call is not forwarded to the leader.
	isLocal bool
	// isLeaderOptional means that it is forwarded only if there is a leader.
	isLeaderOptional bool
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
	api.SchedulerServiceCheckChunksProcedure:       {allowsPublisher: true, isReadOnly: true},
	api.SchedulerServiceGetStatusProcedure:         {isReadOnly: true},
	api.SchedulerServiceListSchedulersProcedure:    {isLocal: true},
	api.SchedulerServiceAuthorizeRecoveryProcedure: {isLocal: true},
	api.SchedulerServiceDeclareCopyProcedure:       {isLeaderOptional: true},
	api.SchedulerServiceListNodesProcedure:         {isReadOnly: true},
	api.SchedulerServiceListInvitationsProcedure:   {isReadOnly: true},
	api.SchedulerServiceGetUsageProcedure:          {isReadOnly: true},
	api.SchedulerServiceGetSettingsProcedure:       {isReadOnly: true},
	api.SchedulerServiceBackupProcedure:            {isReadOnly: true},
}

// authorizeCaller runs before any of the request is decoded.
func (s *apiService) authorizeCaller(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		caller, _ := pki.GetIdentity(ctx)
		call, _ := connect.CallInfoForServerContext(ctx)
		if header := call.RequestHeader().Get(apicall.CallerHeader); header != "" {
			if !apicall.IsForwarded(ctx) {
				return connect.Errorf(connect.CodePermissionDenied, "%s may not set the header %s", caller, apicall.CallerHeader)
			}
			caller = pki.Identity{}
			if json.Unmarshal([]byte(header), &caller) != nil || caller.Validate() != nil {
				return connect.Errorf(connect.CodeInvalidArgument, "invalid header %s %.200q", apicall.CallerHeader, header)
			}
		}
		switch {
		case s.process.Credentials.IsRevoked(caller.Name):
			// The forwarding scheduler may not have applied the revocation yet.
			return connect.Errorf(connect.CodePermissionDenied, "%s %v", caller, pki.ErrRevoked)
		case caller.Role != pki.RoleAdmin && (caller.Role != pki.RolePublisher || !apiRules[spec.Procedure].allowsPublisher):
			return connect.Errorf(connect.CodePermissionDenied, "%s may not call %s", caller, spec.Procedure)
		case spec.Schema == nil:
			return connect.Errorf(connect.CodeUnimplemented, "unknown procedure %.200q", spec.Procedure)
		}
		return next(apicall.WithCaller(ctx, caller), spec, stream)
	}
}

func authorizeDataset(ctx context.Context, dataset string) error {
	if caller := apicall.GetCaller(ctx); !caller.CanPublish(dataset) {
		return connect.Errorf(connect.CodePermissionDenied, "%s has no access to dataset %.200q", caller, dataset)
	}
	return nil
}

// authorizeURL refuses a URL outside the origins. Workers read an object with the cluster's
// rights and make it public, so a publisher may name only those in its datasets' directories.
func (s *apiService) authorizeURL(caller pki.Identity, objectURL string) error {
	if err := s.origins.CheckURL(objectURL); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	if !caller.CanPublish(pki.AllDatasets) && !caller.CanPublish(s.origins.GetDatasetDirectory(objectURL)) {
		return connect.Errorf(connect.CodePermissionDenied, "%s has no access to url %q: expected ORIGIN/DATASET/..., with one of its datasets", caller, objectURL)
	}
	return nil
}
