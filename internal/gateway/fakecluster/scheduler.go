package fakecluster

import (
	"context"
	"net/http"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// streamCapacity exceeds the updates that any test leaves unread.
const streamCapacity = 4096

type scheduler struct {
	chunkschedv1connect.UnimplementedNodeServiceHandler
	*Cluster
}

func (c *Cluster) startScheduler() {
	server, mux := connect.NewServer(), http.NewServeMux()
	chunkschedv1connect.RegisterNodeServiceHandler(server, scheduler{Cluster: c})
	connecthttp.Mount(mux, server, httpserver.ConnectOptions()...)
	_, c.schedulerAddress = c.identities.ServeScheduler("scheduler-1", mux)
}

// StreamGateway sends a full snapshot, then every delta, and a heartbeat for each report.
func (s scheduler) StreamGateway(ctx context.Context, stream chunkschedv1connect.NodeServiceStreamGatewayServerStream) error {
	if s.IsDown.Load() {
		return connect.NewError(connect.CodeUnavailable, "the scheduler is down")
	}
	updates := make(chan *pb.GatewayUpdate, streamCapacity)
	s.mutex.Lock()
	updates <- &pb.GatewayUpdate{Update: &pb.GatewayUpdate_Welcome{Welcome: &pb.Welcome{
		ProtocolVersion: nodeprotocol.ProtocolVersion, ClusterId: s.id, Settings: s.Snapshot().Settings().ToProto(), AbsentWorkers: s.AbsentWorkers,
		EpochStart: s.EpochStart, SignedPosition: s.SignedPosition,
	}}}
	for page := range s.Snapshot().Pages() {
		updates <- &pb.GatewayUpdate{Update: &pb.GatewayUpdate_Delta{Delta: page}}
	}
	updates <- &pb.GatewayUpdate{Update: &pb.GatewayUpdate_RetiredReplicas{RetiredReplicas: &pb.RetiredReplicaList{Replicas: s.retiredReplicas}}}
	s.streams[updates] = true
	s.mutex.Unlock()

	sent := make(chan struct{})
	go func() {
		defer close(sent)
		for update := range updates {
			_ = stream.Send(update) // Receive reports the same failure.
		}
	}()
	defer func() {
		s.mutex.Lock()
		delete(s.streams, updates)
		s.mutex.Unlock()
		close(updates)
		<-sent
	}()
	for ctx.Err() == nil {
		message, err := stream.Receive()
		if err != nil {
			return err
		}
		report := message.GetReport()
		if report != nil && !s.Silent.Load() {
			s.LastReport.Store(report)
			s.mutex.Lock()
			updates <- &pb.GatewayUpdate{Update: &pb.GatewayUpdate_Heartbeat{Heartbeat: &pb.Heartbeat{
				RequestsTestReads: s.RequestsTestReads.Load(),
				Number:            s.Snapshot().Number(), AcknowledgedSequence: report.Sequence,
			}}}
			s.mutex.Unlock()
		}
	}
	return nil
}
