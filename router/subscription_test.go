package router

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	"github.com/fathom-archive/chunksched/internal/transport/controlstream"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// The report may reach the leader, and end a --wait, before the event that sent it returns.
func TestReportedSnapshotIsAlreadyServed(t *testing.T) {
	r, err := New(Config{Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	r.stream = &controlstream.GatewayStream{}
	// With seed zero, the first report has sequence 1.
	r.core = gatewaycore.New(gatewaycore.Config{}, (*subscription)(r), 0)
	r.core.StreamOpened(0)
	welcome := &pb.Welcome{ProtocolVersion: nodeprotocol.ProtocolVersion, ClusterId: "cluster", Settings: settings.Default().ToProto()}
	r.core.Receive(&pb.GatewayUpdate{Update: &pb.GatewayUpdate_Welcome{Welcome: welcome}}, 0)
	full, err := snapshot.Empty().Advance(&pb.SnapshotDelta{Number: 7, Full: true, Settings: welcome.Settings, Datasets: []*pb.Dataset{{Name: "events", Replicas: 1}}})
	require.NoError(t, err)
	r.core.AdoptSnapshot(full, 0)
	heartbeat := &pb.Heartbeat{Number: 7, AcknowledgedSequence: 1, ReportNow: true}
	r.core.Receive(&pb.GatewayUpdate{Update: &pb.GatewayUpdate_Heartbeat{Heartbeat: heartbeat}}, 0)

	query, err := r.Pin(t.Context(), 0)
	require.NoError(t, err)
	require.EqualValues(t, 7, query.Snapshot().Number())
}
