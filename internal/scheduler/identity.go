package scheduler

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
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
	// Only a restart changes the identity of an established cluster whose scheduler is ready.
	var finalIdentity atomic.Pointer[clusterIdentity]
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// Probes, metrics and the peers' consensus name no cluster, and must not wait for the driver's mutex.
		if !strings.HasPrefix(request.URL.Path, servicePrefix) &&
			!strings.HasPrefix(request.URL.Path, dashboard.PathPrefix) {
			next.ServeHTTP(writer, request)
			return
		}
		identity := finalIdentity.Load()
		isFinal := identity != nil
		if !isFinal {
			isReady := s.checkReady() == nil
			identity = s.readIdentity()
			if isFinal = isReady && identity.isEstablished; isFinal {
				finalIdentity.Store(identity)
			}
		}
		caller, authorizationError := s.process.Credentials.Authorize(request.TLS)
		addresses := s.process.Node.GetAdvertisedAddresses()
		isMember, err := s.compareIdentity(request, identity.clusterID, identity.isEstablished)
		if err == nil {
			err = identity.checkBranch(request, addresses[:])
		}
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
		if isMember && err == nil && authorizationError == nil && s.checkReady() == nil {
			writer.Header().Set(addresslist.Header, strings.Join(addresses[:], ","))
			if isFinal {
				writer.Header().Set(addresslist.ClusterIDHeader, identity.clusterID)
				if identity.branchID != "" {
					writer.Header().Set(addresslist.BranchIDHeader, identity.branchID)
				}
			}
		}
		next.ServeHTTP(writer, request)
	})
}

// clusterIdentity is what a scheduler compares with the headers of a request.
type clusterIdentity struct {
	clusterID, branchID string
	isEstablished       bool
}

func (s *server) readIdentity() *clusterIdentity {
	view := s.driver.Lock()
	defer view.Unlock()
	identity := &clusterIdentity{clusterID: view.State.ClusterID(), isEstablished: view.Core.IsEstablished()}
	if start := view.Catalog().BranchStart(); start != 0 {
		identity.branchID = strconv.FormatUint(start, 10)
	}
	return identity
}

// checkBranch refuses a caller that nothing links to these schedulers but a former address. They may be a clone of
// its cluster, or be about to become one. At its current addresses, a caller follows a restored cluster.
func (c *clusterIdentity) checkBranch(request *http.Request, addresses []string) error {
	if !addresslist.ExpectsOtherSchedulers(request, addresses) ||
		c.isEstablished && c.branchID == request.Header.Get(addresslist.BranchIDHeader) {
		return nil
	}
	return fmt.Errorf(
		"the scheduler at %s belongs to the cluster at %v, which is empty, or was restored or moved separately from "+
			"the one that the caller expects at %.300q; if it replaces that one, "+
			"delete schedulers.json in the caller's credentials directory, and restart the caller",
		request.Host,
		addresses,
		request.Header.Get(addresslist.ExpectedHeader),
	)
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
