package worker

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

const (
	stateAssigned   = pb.ReplicaState_REPLICA_STATE_ASSIGNED
	stateCancelling = pb.ReplicaState_REPLICA_STATE_CANCELLING
	stateListed     = pb.ReplicaState_REPLICA_STATE_LISTED
	stateDropping   = pb.ReplicaState_REPLICA_STATE_DROPPING
)

// scriptedScheduler answers each report with the records that the test has set.
type scriptedScheduler struct {
	chunkschedv1connect.NodeServiceHandler
	address  string
	settings settings.Settings

	mutex        sync.Mutex
	clusterID    string
	number       uint64
	unavailable  bool
	probeError   string
	revoked      []string
	workers      map[string]*workerRecord
	orders       map[uint64]*pb.DownloadOrder
	presignedURL string
	sourcesError error
	// refusesLookups fails every GetChunkSources.
	refusesLookups bool
	replicaFloor   uint32
	// quarantinedName is a worker that GetChunkSources lists as quarantined.
	quarantinedName string
	// isRegistrationBlocked withholds assignments, but not heartbeats.
	isRegistrationBlocked bool
	// route is that of every worker.
	route *pb.WorkerRoute
}

type workerRecord struct {
	session, incarnation uint64
	spec                 *pb.WorkerSpec
	entries              map[uint64]*pb.AssignmentEntry
	assignedAt           time.Time
	report               *pb.WorkerReport
	isReconciled         bool
	hasReportedAbsence   bool
}

func startScheduler(t testing.TB, cluster *pkitest.Cluster) *scriptedScheduler {
	s := &scriptedScheduler{clusterID: "first", settings: settings.Default(), workers: map[string]*workerRecord{}, orders: map[uint64]*pb.DownloadOrder{}}
	s.settings.Cycle, s.settings.HeartbeatInterval = 50*time.Millisecond, 100*time.Millisecond
	server, procedures, mux := connect.NewServer(), http.NewServeMux(), http.NewServeMux()
	chunkschedv1connect.RegisterNodeServiceHandler(server, s)
	connecthttp.Mount(procedures, server, httpserver.ConnectOptions()...)
	credentials := cluster.Issue(pki.RoleScheduler, "scheduler")
	credentials.MountIdentityService(mux, nil)
	mux.Handle("/", credentials.Require(procedures, pki.RoleWorker))
	s.address = pkitest.Serve(t, credentials.PublicServerTLS(), mux)
	return s
}

func (s *scriptedScheduler) commitChange(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.number++
	change()
}

func (s *scriptedScheduler) getRecord(name string) *workerRecord {
	if s.workers[name] == nil {
		s.workers[name] = &workerRecord{entries: map[uint64]*pb.AssignmentEntry{}}
	}
	return s.workers[name]
}

func (s *scriptedScheduler) copyRecord(name string) workerRecord {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return *s.getRecord(name)
}

func (s *scriptedScheduler) setEntry(name string, entry *pb.AssignmentEntry) {
	s.commitChange(func() {
		if entry.State == stateAssigned {
			entry.Download = s.orders[entry.Version]
		}
		s.getRecord(name).entries[entry.Version] = entry
		if entry.State == pb.ReplicaState_REPLICA_STATE_UNSPECIFIED {
			delete(s.getRecord(name).entries, entry.Version)
		}
	})
}

func (s *scriptedScheduler) StreamWorker(ctx context.Context, stream chunkschedv1connect.NodeServiceStreamWorkerServerStream) error {
	identity, _ := pki.GetIdentity(ctx)
	var sentNumber uint64
	for {
		message, err := stream.Receive()
		if err != nil {
			return err
		}
		updates := s.answerMessage(identity.Name, message, &sentNumber)
		if updates == nil {
			return connect.NewError(connect.CodeUnavailable, "the scheduler is unavailable")
		}
		for _, update := range updates {
			if err := stream.Send(update); err != nil {
				return err
			}
		}
	}
}

func (s *scriptedScheduler) answerMessage(name string, message *pb.WorkerMessage, sentNumber *uint64) []*pb.WorkerUpdate {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	report, record := message.GetReport(), s.getRecord(name)
	switch {
	case s.unavailable:
		return nil
	case report == nil:
		welcome := &pb.Welcome{ProtocolVersion: nodeprotocol.ProtocolVersion, ClusterId: s.clusterID, Settings: s.settings.ToProto()}
		return []*pb.WorkerUpdate{{Update: &pb.WorkerUpdate_Welcome{Welcome: welcome}}}
	case s.isRegistrationBlocked:
		return []*pb.WorkerUpdate{{Update: &pb.WorkerUpdate_Heartbeat{Heartbeat: &pb.Heartbeat{Number: s.number}}}}
	case report.Session != record.session:
		s.number++
		record.session, record.incarnation, record.spec = report.Session, s.number, cmp.Or(report.Spec, record.spec)
		record.isReconciled = !record.spec.GetAdopts()
	case !record.isReconciled && report.Incarnation != 0 && !report.Truncated:
		s.number++
		record.isReconciled = true
	case report.Leaving != record.report.GetLeaving():
		s.number++
	}
	record.report, record.hasReportedAbsence = report, record.hasReportedAbsence || len(report.Absent) > 0
	heartbeat := &pb.WorkerUpdate{Update: &pb.WorkerUpdate_Heartbeat{Heartbeat: &pb.Heartbeat{Number: s.number}}}
	if *sentNumber == s.number {
		return []*pb.WorkerUpdate{heartbeat}
	}
	*sentNumber, record.assignedAt = s.number, time.Now()
	full := &pb.Assignment{
		Number: s.number, Session: record.session, Incarnation: record.incarnation, Full: true,
		Entries: slices.Collect(maps.Values(record.entries)), Settings: s.settings.ToProto(), RevokedNodes: s.revoked,
		Status: &pb.WorkerStatus{Reconciled: record.isReconciled, Reachable: s.probeError == "", ProbeError: s.probeError, Draining: report.Leaving, Route: s.route},
	}
	for _, entry := range full.Entries {
		full.Checksum += nodeprotocol.HashEntry(entry.Version, entry.State, entry.Replaced)
	}
	return []*pb.WorkerUpdate{{Update: &pb.WorkerUpdate_Assignment{Assignment: full}}, heartbeat}
}

func (s *scriptedScheduler) GetChunkSources(_ context.Context, request *pb.GetChunkSourcesRequest) (*pb.GetChunkSourcesResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.refusesLookups {
		return nil, connect.Errorf(connect.CodeUnavailable, "the scheduler is recovering")
	}
	if s.sourcesError != nil && !request.PeersOnly {
		return nil, s.sourcesError
	}
	chunk := s.orders[request.Version].GetChunk()
	response := &pb.GetChunkSourcesResponse{Url: cmp.Or(s.presignedURL, chunk.GetUrl()), PatchUrl: chunk.GetPatch().GetUrl(), ReplicaFloor: s.replicaFloor}
	for name, record := range s.workers {
		if record.entries[request.Version].GetState() == stateListed {
			response.Peers = append(response.Peers, &pb.RoutingWorker{Name: name, Address: record.spec.Address, Quarantined: name == s.quarantinedName})
		}
	}
	return response, nil
}

func (s *scriptedScheduler) FindVersions(_ context.Context, request *pb.FindVersionsRequest) (*pb.FindVersionsResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	response := &pb.FindVersionsResponse{}
	for version, order := range s.orders {
		if slices.Contains(request.Sha256, order.Chunk.Sha256) {
			response.Versions = append(response.Versions, &pb.FoundVersion{Version: version, Order: order})
		}
	}
	return response, nil
}
