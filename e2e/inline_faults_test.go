package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	"github.com/fathom-archive/chunksched/internal/lab/bench/proxy"
	"github.com/fathom-archive/chunksched/internal/lab/s3mock"
)

// storeFault starts at one PUT of a change: that of its object, or of its segmentNumber-th segment.
type storeFault struct {
	segmentNumber int
	// countsOnlyOverlaps skips the segments whose write does not overlap the listing of their predecessor.
	countsOnlyOverlaps bool
	// kind is "slow" (the write takes effect once isReplaced is closed), "down" (all requests
	// fail for storeOutage), "ambiguous" (the write takes effect, and fails) or "refused"
	// (the same, with a final error).
	kind       string
	stopLeader func()
	isStarted  chan struct{}
	isReplaced chan struct{}
}

const storeOutage = time.Second

// faultyStore is the origin and the archive.
type faultyStore struct {
	http.Handler
	mutex       sync.Mutex
	fault       *storeFault
	isArmed     bool
	downUntil   time.Time
	objectPaths map[string]bool
}

func (s *faultyStore) setFault(fault *storeFault) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fault, s.isArmed = fault, false
}

// takeFault returns the fault that starts at request, or nil.
func (s *faultyStore) takeFault(request *http.Request, body []byte) (fault *storeFault, isDown bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isObject := request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/events/")
	if isObject {
		s.objectPaths[request.URL.Path], s.isArmed = true, true
	}
	if s.fault != nil && s.isArmed && (isObject || request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/log/")) {
		if !isObject && (!s.fault.countsOnlyOverlaps || isOverlappingSegment(body)) {
			s.fault.segmentNumber--
		}
		if s.fault.segmentNumber == 0 {
			if fault, s.fault = s.fault, nil; fault.kind == "down" {
				s.downUntil = time.Now().Add(storeOutage)
			}
		}
	}
	return fault, time.Now().Before(s.downUntil)
}

func (s *faultyStore) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	fault, isDown := s.takeFault(request, body)
	request.Body = io.NopCloser(bytes.NewReader(body))
	if fault != nil {
		fault.stopLeader()
		close(fault.isStarted)
	}
	switch {
	case isDown:
		s3mock.WriteError(response, http.StatusServiceUnavailable, "ServiceUnavailable")
	case fault == nil:
		s.Handler.ServeHTTP(response, request)
	case fault.kind == "slow":
		<-fault.isReplaced
		s.Handler.ServeHTTP(response, request.WithContext(context.WithoutCancel(request.Context())))
	default:
		s.Handler.ServeHTTP(httptest.NewRecorder(), request.WithContext(context.WithoutCancel(request.Context())))
		if fault.kind == "refused" {
			s3mock.WriteError(response, http.StatusBadRequest, "InvalidRequest")
		} else {
			s3mock.WriteError(response, http.StatusInternalServerError, "InternalError")
		}
	}
}

// schedulerLinks has a proxy for each direction between two schedulers, under the names of both.
type schedulerLinks struct {
	mutex  sync.Mutex
	byName map[string][]*proxy.Proxy
	// delay applies from the next setPartitioned on.
	delay time.Duration
}

func (l *schedulerLinks) routeToScheduler(t *testing.T, from, to *localcluster.Node) (string, error) {
	if from.Role != localcluster.RoleScheduler {
		return to.Address, nil
	}
	link, err := proxy.Start(to.Address)
	if err != nil {
		return "", err
	}
	t.Cleanup(link.Close)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.byName[from.Name], l.byName[to.Name] = append(l.byName[from.Name], link), append(l.byName[to.Name], link)
	return link.Address(), nil
}

func (l *schedulerLinks) setPartitioned(name string, isPartitioned bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, link := range l.byName[name] {
		link.SetConditions(proxy.Conditions{Partitioned: isPartitioned, Delay: l.delay})
	}
}

// setLeaderFault starts or ends a fault. A partitioned leader still reaches the store, the nodes and the publisher.
func (l *schedulerLinks) setLeaderFault(kind string, leader *localcluster.Node, isActive bool) error {
	switch {
	case kind == "partitioned":
		l.setPartitioned(leader.Name, isActive)
	case kind == "paused" && isActive:
		return leader.Pause()
	case kind == "paused":
		return leader.Resume()
	case isActive:
		leader.Kill()
	default:
		return leader.Start()
	}
	return nil
}

func TestSmallPutOutlastsAFaultAtEachWriteToTheStore(t *testing.T) {
	t.Parallel()
	for _, leaderFault := range []string{"killed", "paused", "partitioned"} {
		for _, kind := range []string{"slow", "down", "ambiguous"} {
			t.Run(leaderFault+" leader, "+kind+" store", func(t *testing.T) {
				runSmallPutFaults(t, leaderFault, kind)
			})
		}
	}
}

// faultCluster has one worker, and the dataset events.
type faultCluster struct {
	workspace
	cluster *localcluster.Cluster
	gateway node
	store   *faultyStore
	links   *schedulerLinks
}

func startFaultCluster(t *testing.T, extraSettings map[string]string) faultCluster {
	settings := map[string]string{"cycle": "100ms", "heartbeat_interval": "1s"}
	maps.Copy(settings, extraSettings)
	w := newWorkspace(t)
	mock, err := s3mock.New(s3mock.Config{Directory: t.TempDir(), Delay: 25 * time.Millisecond})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, mock.Close()) })
	store, links := &faultyStore{Handler: mock, objectPaths: map[string]bool{}}, &schedulerLinks{byName: map[string][]*proxy.Proxy{}}
	server := httptest.NewServer(store)
	t.Cleanup(server.Close)
	cluster, gateway := w.openCluster(localcluster.Config{
		OriginURL: "s3://archive/chunks", Settings: settings,
		GetEnvironment:   func(*localcluster.Node) []string { return s3mock.ListClientVariables(server.URL) },
		RouteToScheduler: func(from, to *localcluster.Node) (string, error) { return links.routeToScheduler(t, from, to) },
	})
	addNode(t, cluster, newWorkerSpec())
	w.runCommand("dataset create events --replicas 1")
	return faultCluster{w, cluster, gateway, store, links}
}

func (f faultCluster) waitForOtherLeader(former *localcluster.Node) {
	waitUntil(f.t, "another scheduler leads", func() bool {
		output, _, err := f.tryCommand("status --json")
		var status clusterStatus
		return err == nil && json.Unmarshal([]byte(output), &status) == nil &&
			status.Leader != "" && status.Leader != former.Name
	})
}

func (f faultCluster) loseSchedulerDisks() {
	f.restartSchedulersWithoutDisks()
	f.waitForEpoch(1)
}

func (f faultCluster) restartSchedulersWithoutDisks() {
	schedulers := f.cluster.ListNodes(localcluster.RoleScheduler)
	for _, scheduler := range schedulers {
		scheduler.Kill()
	}
	for _, scheduler := range schedulers {
		require.NoError(f.t, os.RemoveAll(scheduler.DataDirectory))
		require.NoError(f.t, scheduler.Start())
	}
}

func runSmallPutFaults(t *testing.T, leaderFault, kind string) {
	f := startFaultCluster(t, nil)
	w, cluster, gateway, store, links := f.workspace, f.cluster, f.gateway, f.store, f.links
	revision := 0
	putRevision := func(flags string) error {
		revision++
		w.writeFile("rows.jsonl", buildRows(0, 100, revision))
		if _, stderr, err := w.tryCommand("chunk put events rows.jsonl --range 0:100 --force %s", flags); err != nil {
			return fmt.Errorf("revision %d: %w: %s", revision, err, stderr)
		}
		return nil
	}
	require.NoError(t, putRevision("--wait"))

	// The segments have the submission, the decision and the publication, and the last two can share one.
	for segmentNumber := range 3 {
		w.waitUntilSchedulersRecover()
		leader, result := cluster.GetNode(w.getStatus().Leader), make(chan error, 1)
		fault := &storeFault{segmentNumber: segmentNumber, kind: kind, isStarted: make(chan struct{}), isReplaced: make(chan struct{})}
		fault.stopLeader = func() { assert.NoError(t, links.setLeaderFault(leaderFault, leader, true)) }
		releaseWrite := sync.OnceFunc(func() { close(fault.isReplaced) })
		t.Cleanup(releaseWrite)
		store.setFault(fault)
		go func() { result <- putRevision("--wait") }()
		select {
		case <-fault.isStarted:
		case err := <-result:
			t.Fatalf("the put ended before write %d: %v", segmentNumber, err)
		}
		f.waitForOtherLeader(leader)
		releaseWrite()
		require.NoError(t, links.setLeaderFault(leaderFault, leader, false))
		require.NoError(t, <-result)
		waitForRevision(t, gateway, revision)
	}

	w.waitUntilSchedulersRecover()
	require.NoError(t, putRevision(""))
	f.loseSchedulerDisks()
	waitForRevision(t, gateway, revision)
	assert.Len(t, w.listChanges("events"), revision)
	store.mutex.Lock()
	defer store.mutex.Unlock()
	assert.Len(t, store.objectPaths, revision, "a retry stores under the same name")
}

// waitForRevision accepts the previous revision meanwhile, and no other.
func waitForRevision(t *testing.T, gateway node, revision int) {
	t.Helper()
	waitUntil(t, fmt.Sprint("the gateway serves revision ", revision), func() bool {
		rows, _, err := fetchRows(gateway, 100)
		if err != nil {
			return false
		}
		require.Contains(t, []string{buildRows(0, 100, revision-1), buildRows(0, 100, revision)}, rows)
		return rows == buildRows(0, 100, revision)
	})
}
