package e2e

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func isOverlappingSegment(content []byte) bool {
	_, encoded, _ := bytes.Cut(content, []byte("\n"))
	signed, segment := &pb.SignedArchiveSegment{}, &pb.ArchiveSegment{}
	return proto.Unmarshal(encoded, signed) == nil && proto.Unmarshal(signed.GetSegment(), segment) == nil &&
		segment.GetOverlapsPredecessor()
}

// appendStream appends one row for each key, from concurrent calls.
type appendStream struct {
	mutex            sync.Mutex
	nextKey          int
	acknowledgedKeys []int
}

func (s *appendStream) appendRows(ctx context.Context, publisher *client.Client) {
	for ctxtime.Sleep(ctx, time.Millisecond) {
		s.mutex.Lock()
		key := s.nextKey
		s.nextKey++
		s.mutex.Unlock()
		row := strings.NewReader(buildRows(key, key+1, 1))
		object := client.Object{Start: int64(key), End: int64(key + 1), Content: row, Size: row.Size()}
		if _, err := publisher.Put(ctx, "events", object, client.PutOptions{}); err == nil {
			s.mutex.Lock()
			s.acknowledgedKeys = append(s.acknowledgedKeys, key)
			s.mutex.Unlock()
		}
	}
}

func (s *appendStream) listAcknowledgedKeys() []int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.acknowledgedKeys
}

// The fault starts while cycles are pipelined, and two segments are unconfirmed.
func TestStreamOfAppendsOutlastsAFaultAtAnOverlappingWrite(t *testing.T) {
	t.Parallel()
	for _, leaderFault := range []string{"killed", "paused", "partitioned"} {
		t.Run(leaderFault, func(t *testing.T) { runAppendStreamFaults(t, leaderFault) })
	}
}

func runAppendStreamFaults(t *testing.T, leaderFault string) {
	f := startFaultCluster(t, nil)
	f.links.delay = 10 * time.Millisecond
	for _, scheduler := range f.cluster.ListNodes(localcluster.RoleScheduler) {
		f.links.setPartitioned(scheduler.Name, false)
	}
	config, err := client.LoadConfig(f.getPath("cluster", "client.yaml"))
	require.NoError(t, err)
	publisher, err := client.New(config)
	require.NoError(t, err)
	defer publisher.Close()
	var stream appendStream
	var calls sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer calls.Wait()
	defer stop()
	for range 6 {
		calls.Go(func() { stream.appendRows(ctx, publisher) })
	}
	fetchServedRows := func() (rows map[string]bool) {
		rows = map[string]bool{}
		status, body := fetchText(t, f.gateway.URL+"/v1/datasets/events/rows?allow_gaps=true")
		for line := range strings.Lines(body) {
			rows[line] = status == http.StatusOK
		}
		return rows
	}

	for _, kind := range []string{"slow", "down", "ambiguous"} {
		f.waitUntilSchedulersRecover()
		leader := f.cluster.GetNode(f.getStatus().Leader)
		fault := &storeFault{
			segmentNumber: 3, countsOnlyOverlaps: true, kind: kind,
			isStarted: make(chan struct{}), isReplaced: make(chan struct{}),
			stopLeader: func() { assert.NoError(t, f.links.setLeaderFault(leaderFault, leader, true)) },
		}
		releaseWrite := sync.OnceFunc(func() { close(fault.isReplaced) })
		t.Cleanup(releaseWrite)
		f.store.setFault(fault)
		select {
		case <-fault.isStarted:
		case <-time.After(testTimeout):
			t.Fatal("no write has overlapped a listing")
		}
		f.waitForOtherLeader(leader)
		releaseWrite()
		require.NoError(t, f.links.setLeaderFault(leaderFault, leader, false))
		count := len(stream.listAcknowledgedKeys())
		waitUntil(t, "further appends are acknowledged", func() bool {
			return len(stream.listAcknowledgedKeys()) > count+20
		})
	}

	f.waitUntilSchedulersRecover()
	expected := fetchServedRows()
	f.loseSchedulerDisks()
	stop()
	calls.Wait()
	for _, key := range stream.listAcknowledgedKeys() {
		expected[buildRows(key, key+1, 1)] = true
	}
	recoveredSnapshot := f.getStatus().Snapshot
	waitUntil(t, "every acknowledged or served row is served after the recovery", func() bool {
		status, _ := fetchText(t, fmt.Sprint(f.gateway.URL, "/v1/datasets?min_snapshot=", recoveredSnapshot))
		if status != http.StatusOK {
			return false
		}
		served := fetchServedRows()
		for row, isRow := range expected {
			if isRow && !served[row] {
				return false
			}
		}
		return true
	})
}
