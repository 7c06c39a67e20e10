package consensus

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"
)

func TestRepeatedTimeoutNowStartsNoElection(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		former, successor, _ := c.startAll()
		require.NoError(t, former.TransferLeadership(t.Context(), successor))
		time.Sleep(settleTime)
		target := c.processes[successor]
		term := target.raft.Load().CurrentTerm()

		request := &raft.TimeoutNowRequest{RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(former.name), Addr: []byte(former.name)}}
		require.NoError(t, former.transport.TimeoutNow(raft.ServerID(successor), raft.ServerAddress(successor), request, new(raft.TimeoutNowResponse)))
		time.Sleep(settleTime)
		require.True(t, isLeaderOf(target.raft.Load(), term))
	})
}

// recordingSink records the calls that end a checkpoint.
type recordingSink struct {
	raft.DiscardSnapshotSink
	calls []string
}

func (s *recordingSink) Close() error  { s.calls = append(s.calls, "Close"); return nil }
func (s *recordingSink) Cancel() error { s.calls = append(s.calls, "Cancel"); return nil }

type scriptedCheckpoint struct{ err error }

func (s scriptedCheckpoint) Persist(io.Writer) error { return s.err }
func (scriptedCheckpoint) Release()                  {}

func TestPersistClosesOrCancelsItsSink(t *testing.T) {
	for expectedCall, failure := range map[string]error{"Close": nil, "Cancel": errors.New("the disk is full")} {
		sink := &recordingSink{}
		require.ErrorIs(t, framedCheckpoint{Checkpoint: scriptedCheckpoint{failure}}.Persist(sink), failure)
		require.Equal(t, []string{expectedCall}, sink.calls)
	}
}
