package placement_test

import (
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// modelKeyCount is small, so that most requests overlap.
const modelKeyCount = 4

// keyContents holds the SHA-256 of the chunk of each key, or "".
type keyContents [modelKeyCount]string

func (k *keyContents) setRange(start, end int64, digest string) {
	for key := start; key < end; key++ {
		k[key] = digest
	}
}

func (k *keyContents) applyRequest(request *pb.ChangeRequest) {
	for _, keys := range request.GetReplace() {
		k.setRange(keys.GetStart(), keys.GetEnd(), "")
	}
	for _, chunk := range request.GetAdd() {
		k.setRange(chunk.GetStart(), chunk.GetEnd(), chunk.GetSha256())
	}
}

// catalogModel defines the catalog as the requests that became visible, applied in submission order.
type catalogModel struct {
	rerunFixture
	// requests has the accepted request of change ID at index ID-1.
	requests  []*pb.ChangeRequest
	chunks    []*pb.ChunkSpec
	snapshots []*snapshot.Snapshot
}

func newCatalogModel(t *rapid.T) *catalogModel {
	m := &catalogModel{snapshots: []*snapshot.Snapshot{snapshot.Empty()}}
	m.Fixture = placementtest.NewAtVersion(t, rapid.Uint32Range(2, 3).Draw(t, "command version"), func(_ *pb.Command, result *placement.Result) {
		if result.Delta != nil {
			next, err := m.getSnapshot().Advance(result.Delta)
			require.NoError(t, err)
			m.snapshots = append(m.snapshots, next)
		}
	})
	m.workers = m.AddWorkers(3, 1000)
	return m
}

func (m *catalogModel) getSnapshot() *snapshot.Snapshot { return m.snapshots[len(m.snapshots)-1] }

func readContents(routing *snapshot.Snapshot, number uint64) (contents keyContents, isRetained bool) {
	chunks, isRetained := routing.ChunksAsOf(number, placementtest.DatasetName, 0, modelKeyCount)
	if isRetained {
		for chunk := range chunks {
			contents.setRange(chunk.Start, chunk.End, hex.EncodeToString(chunk.SHA256[:]))
		}
	}
	return contents, isRetained
}

func (m *catalogModel) getVisibleContents() keyContents {
	contents, _ := readContents(m.getSnapshot(), m.Number())
	return contents
}

func (m *catalogModel) isVisible(id uint64) bool {
	status, err := m.GetChange(id)
	require.NoError(m.T, err)
	if status.GetSupersededBy() != 0 {
		return m.isVisible(status.GetSupersededBy())
	}
	return status.GetState() == pb.ChangeState_CHANGE_STATE_VISIBLE
}

func (m *catalogModel) replayRequests(requestCount int) (contents keyContents) {
	for index, request := range m.requests[:requestCount] {
		if m.isVisible(uint64(index + 1)) {
			contents.applyRequest(request)
		}
	}
	return contents
}

func (m *catalogModel) submitRequest(t *rapid.T) {
	request := &pb.ChangeRequest{Force: true}
	start := rapid.Int64Range(0, modelKeyCount-1).Draw(t, "start")
	end := modelKeyCount - rapid.Int64Range(0, modelKeyCount-1-start).Draw(t, "keys above")
	request.Replace = []*pb.KeyRange{{Start: start, End: end}}
	for start < end {
		chunk := m.NewChunk(start, rapid.Int64Range(start+1, end).Draw(t, "chunk end"), 1)
		start, m.chunks = chunk.GetEnd(), append(m.chunks, chunk)
		switch rapid.SampledFrom([]string{"new", "new", "repeated", "gap"}).Draw(t, "contents") {
		case "new":
			request.Add = append(request.Add, chunk)
		case "repeated":
			hasSameRange := func(other *pb.ChunkSpec) bool {
				return other.GetStart() == chunk.GetStart() && other.GetEnd() == chunk.GetEnd()
			}
			request.Add = append(request.Add, m.chunks[slices.IndexFunc(m.chunks, hasSameRange)])
		}
	}
	status, err := m.Submit(request)
	if err != nil {
		return
	}
	m.requests = append(m.requests, request)
	if rapid.Bool().Draw(t, "starts") {
		m.TryCycle(&pb.Operation{Kind: placement.OpStartChange, Change: status.GetId()})
	}
}

func (m *catalogModel) drawPendingChange(t *rapid.T) *placement.Change {
	return drawElement(t, slices.Collect(m.PendingChanges()))
}

// hasFailedRequest reports whether a request that did not become visible sets key to digest.
func (m *catalogModel) hasFailedRequest(key int, digest string) bool {
	for index, request := range m.requests {
		var contents keyContents
		contents[key] = "unchanged"
		contents.applyRequest(request)
		if contents[key] == digest && !m.isVisible(uint64(index+1)) {
			return true
		}
	}
	return false
}

// checkRevert requires that a revert of the last request restores what was visible. Below command
// version 3, it requires that it is refused, or that it gives each
// key its contents without that request. If a superseded request only repeated those contents
// from a failed one, the key may instead get back what was visible.
func (m *catalogModel) checkRevert(t *rapid.T, formerlyVisible keyContents) {
	status, err := m.Submit(&pb.ChangeRequest{RevertChange: uint64(len(m.requests))})
	if err != nil {
		require.Regexp(t, "changed no chunk|publish the former files again", err.Error())
		if m.HasVersion3() {
			require.ErrorContains(t, err, "changed no chunk")
		}
		return
	}
	if change := m.PendingChange(status.GetId()); change != nil {
		require.True(t, m.tryComplete(change))
	}
	actual := m.getVisibleContents()
	if m.HasVersion3() {
		require.Equal(t, formerlyVisible, actual)
		return
	}
	for key, expected := range m.replayRequests(len(m.requests) - 1) {
		if !m.hasFailedRequest(key, expected) || actual[key] != formerlyVisible[key] {
			require.Equal(t, expected, actual[key], "key %d", key)
		}
	}
}

// checkHistory compares what a gateway derives for earlier snapshots with those snapshots.
func (m *catalogModel) checkHistory(t *rapid.T) {
	current := m.getVisibleContents()
	for _, earlier := range m.snapshots {
		actual, isRetained := readContents(m.getSnapshot(), earlier.Number())
		if !isRetained {
			continue
		}
		cached, _ := readContents(earlier, earlier.Number())
		require.Equal(t, cached, actual)
		for _, keys := range m.getSnapshot().Dataset(placementtest.DatasetName).ListChangedRanges(earlier.Number()) {
			copy(cached[keys.Start:keys.End], current[keys.Start:keys.End])
		}
		require.Equal(t, current, cached)
	}
}

func TestCatalogMatchesSequentialModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newCatalogModel(t)
		t.Repeat(map[string]func(*rapid.T){
			"submit": m.submitRequest, "submit second": m.submitRequest, "submit third": m.submitRequest,
			"complete": func(t *rapid.T) { m.tryComplete(m.drawPendingChange(t)) },
			"fail":     func(t *rapid.T) { m.failChange(m.drawPendingChange(t)) },
			"expire": func(t *rapid.T) {
				m.ExpiredNumber = m.Number()
				m.TryCycle(&pb.Operation{Kind: placement.OpExpireVersion, Version: rapid.Uint64Range(1, m.LastVersion()+1).Draw(t, "version")})
			},
			"raise": func(t *rapid.T) {
				if rapid.IntRange(0, 4).Draw(t, "rarity") == 4 {
					m.MustRun(&pb.Command{CommandVersion: 3, Command: &pb.Command_Barrier{Barrier: &pb.Barrier{}}})
				}
			},
			"": func(t *rapid.T) { require.Equal(t, m.replayRequests(len(m.requests)), m.getVisibleContents()) },
		})
		m.reloadCheckpoint()
		for _, change := range slices.Collect(m.PendingChanges()) {
			formerlyVisible := m.getVisibleContents()
			require.True(t, m.tryComplete(change))
			require.Equal(t, m.replayRequests(len(m.requests)), m.getVisibleContents())
			if change.ID == uint64(len(m.requests)) {
				m.checkRevert(t, formerlyVisible)
			}
		}
		m.checkHistory(t)
	})
}
