package scheduler

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"github.com/fathom-archive/chunksched/internal/protocol/clusterid"
	"github.com/fathom-archive/chunksched/internal/scheduler/dashboard"
	"github.com/fathom-archive/chunksched/internal/transport/addresslist"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// This file refuses the callers of another cluster with the same CA. The refusal precedes every other
// handler, so such a caller changes and learns nothing. Its code makes the caller try its next address.

// servicePrefix starts the path of each RPC.
const servicePrefix = "/chunksched.v1."

// repairProcedures are what empty schedulers answer to an administrator of the cluster that they may replace.
var repairProcedures = []string{
	api.SchedulerServiceGetStatusProcedure,
	api.SchedulerServiceListSchedulersProcedure,
	api.SchedulerServiceListNodesProcedure,
	api.SchedulerServiceRestoreProcedure,
	api.SchedulerServiceRestoreAsCopyProcedure,
	api.SchedulerServiceAuthorizeRecoveryProcedure,
	api.SchedulerServiceWaiveWorkerMajorityProcedure,
}

// checkIdentity also adds the cluster's ID and the schedulers' addresses to each response to a member of the cluster.
func (s *server) checkIdentity(next http.Handler) http.Handler {
	errorWriter := connecthttp.NewErrorWriter()
	// Only a restart changes the ID of an established cluster.
	var establishedID atomic.Value
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// Probes, metrics and the peers' consensus name no cluster, and must not wait for the driver's mutex.
		if !strings.HasPrefix(request.URL.Path, servicePrefix) &&
			!strings.HasPrefix(request.URL.Path, dashboard.PathPrefix) {
			next.ServeHTTP(writer, request)
			return
		}
		clusterID, isEstablished := establishedID.Load().(string)
		if !isEstablished {
			view := s.driver.Lock()
			clusterID, isEstablished = view.State.ClusterID(), view.Core.IsEstablished()
			view.Unlock()
			if isEstablished {
				establishedID.Store(clusterID)
			}
		}
		caller, authorizationError := s.process.Credentials.Authorize(request.TLS)
		isMember, err := s.compareIdentity(request, clusterID, isEstablished)
		// A peer forwards calls that it has checked. A declaration is what gives its caller the copy ID.
		if err != nil && caller.Role != pki.RoleScheduler &&
			request.URL.Path != api.SchedulerServiceDeclareCopyProcedure {
			_ = errorWriter.Write(
				writer,
				request,
				connect.NewError(connect.CodeUnavailable, err.Error()),
			) // The client is gone.
			return
		}
		if isMember && authorizationError == nil && s.checkReady() == nil {
			addresses := s.process.Node.GetAdvertisedAddresses()
			if writer.Header().Set(addresslist.Header, strings.Join(addresses[:], ",")); isEstablished {
				writer.Header().Set(addresslist.ClusterIDHeader, clusterID)
			}
		}
		next.ServeHTTP(writer, request)
	})
}

// compareIdentity returns false without an error for a request that is served, although its caller may belong to
// another cluster.
func (s *server) compareIdentity(
	request *http.Request,
	clusterID string,
	isEstablished bool,
) (isMember bool, err error) {
	callerCopyID, copyID := request.Header.Get(addresslist.CopyIDHeader), clusterid.GetCopyID(clusterID)
	expectedID := cmp.Or(callerCopyID, request.Header.Get(addresslist.ClusterIDHeader))
	switch {
	case callerCopyID == copyID && (isEstablished || expectedID == "" || expectedID == clusterID):
		return true, nil
	case clusterID == "" || callerCopyID != "" && callerCopyID == s.process.Node.GetDeclaredCopyID():
		return false, nil
	case copyID != "":
		return false, fmt.Errorf(
			"the scheduler at %s belongs to the copy %s, and the caller to another cluster with its CA; "+
				"to use this copy, set 'copy_id: %[2]s' in client.yaml, or join with one of its tokens",
			request.Host,
			copyID,
		)
	case isEstablished:
		return false, fmt.Errorf(
			"the scheduler at %s belongs to no copy, and the caller to the copy %.100q: check its scheduler addresses",
			request.Host,
			callerCopyID,
		)
	// A node's Hello shows which cluster is waiting for a restore.
	case !strings.HasPrefix(request.URL.Path, "/"+api.SchedulerServiceName+"/"),
		slices.Contains(repairProcedures, request.URL.Path):
		return false, nil
	}
	view := s.driver.Lock()
	defer view.Unlock()
	return false, cmp.Or(view.Core.CheckNotAwaitingRestore(view.Now), fmt.Errorf(
		"the scheduler at %s has no chunks, and the caller has used cluster %.100q: "+
			"correct --archive and empty the schedulers' data directories, or restore that cluster's backup; "+
			"or, if this cluster is meant to be new, delete schedulers.json in the caller's credentials directory",
		request.Host,
		expectedID,
	))
}
