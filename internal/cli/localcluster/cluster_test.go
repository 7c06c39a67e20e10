package localcluster

import (
	"fmt"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

const testTimeout = 30 * time.Second

// TestMain doubles as the nodes' binary. Package e2e runs the real one.
func TestMain(m *testing.M) {
	if slices.Contains(os.Args, "--listen") {
		runMockNode()
		return
	}
	os.Exit(m.Run())
}

func runMockNode() {
	terminated := make(chan os.Signal, 1)
	signal.Notify(terminated, syscall.SIGTERM)
	fmt.Println("variable:", os.Getenv("MOCK_VARIABLE"), os.Getenv("CHUNKSCHED_LISTEN"))
	listener, err := net.Listen("tcp", getFlag(os.Args, "--listen"))
	if err != nil || slices.Contains(os.Args, "--fail") {
		fmt.Println("failure of the mock node:", err)
		os.Exit(3)
	}
	defer listener.Close()
	<-terminated
}

func getFlag(command []string, name string) string { return command[slices.Index(command, name)+1] }

func openCluster(t *testing.T, config Config) *Cluster {
	t.Helper()
	cluster, err := Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, cluster.Close()) })
	return cluster
}

func addWorker(t *testing.T, cluster *Cluster, arguments ...string) *Node {
	t.Helper()
	nodes, err := cluster.AddNodes(NodeSpec{Role: RoleWorker, Operator: "alice", Capacity: 1000, DownloadBudget: 0.5, Arguments: arguments})
	require.NoError(t, err)
	return nodes[0]
}

func waitUntilListening(t *testing.T, node *Node) {
	t.Helper()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		connection, err := net.Dial("tcp", node.Address)
		require.NoError(t, err)
		connection.Close()
	}, testTimeout, 10*time.Millisecond)
}

func TestNodeRestartsAtItsAddress(t *testing.T) {
	cluster := openCluster(t, Config{Directory: t.TempDir()})
	node := addWorker(t, cluster)
	waitUntilListening(t, node)
	require.ErrorContains(t, node.Start(), "already running")

	firstPID := node.PID()
	require.NoError(t, node.Pause())
	node.Kill()
	assert.False(t, node.IsRunning())
	assert.NoError(t, node.GetExitError())
	assert.ErrorContains(t, node.Resume(), "not running")

	require.NoError(t, node.Start())
	waitUntilListening(t, node)
	assert.NotEqual(t, firstPID, node.PID())

	require.NoError(t, node.Pause())
	require.NoError(t, cluster.Close())
	assert.Equal(t, 0, node.process.command.ProcessState.ExitCode(), "a paused node is resumed to shut down")
	assert.ErrorContains(t, node.Start(), "closed")
}

func TestNodeOutlivesTheThreadThatStartedIt(t *testing.T) {
	cluster := openCluster(t, Config{Directory: t.TempDir()})
	added := make(chan []*Node)
	go func() {
		runtime.LockOSThread() // The thread exits with the goroutine.
		nodes, _ := cluster.AddNodes(NodeSpec{Role: RoleGateway})
		added <- nodes
	}()
	node := (<-added)[0]
	waitUntilListening(t, node)
	assert.Never(t, func() bool { return !node.IsRunning() }, 200*time.Millisecond, 10*time.Millisecond)
}

func TestReopenKeepsIdentitiesAndFreeAddresses(t *testing.T) {
	config := Config{Directory: t.TempDir()}
	first := openCluster(t, config)
	kept, displaced := addWorker(t, first), addWorker(t, first)
	require.NoError(t, first.Publish())
	_, err := Open(config)
	require.ErrorContains(t, err, "in use by another running cluster")
	require.FileExists(t, filepath.Join(config.Directory, DescriptionFile), "a refused Open changes nothing")
	require.NoError(t, first.Close())

	require.NoError(t, os.WriteFile(filepath.Join(config.Directory, DescriptionFile), []byte("stale"), 0o600))
	occupant, err := net.Listen("tcp", displaced.Address)
	require.NoError(t, err)
	defer occupant.Close()
	second := openCluster(t, config)
	assert.NoFileExists(t, filepath.Join(config.Directory, DescriptionFile))
	assert.Equal(t, kept.Address, second.GetNode("worker-1").Address)
	assert.NotEqual(t, displaced.Address, second.GetNode("worker-2").Address)
	waitUntilListening(t, second.GetNode("worker-2"))
	token, err := second.Authority().VerifyToken(getFlag(kept.Command, "--join"))
	require.NoError(t, err)
	assert.Equal(t, pki.Identity{Role: pki.RoleWorker, Name: "worker-1", Operator: "alice"}, token.Identity)
	assert.Equal(t, "worker-3", addWorker(t, second).Name)
}

func TestReopenWaitsForTheNodesOfAKilledRun(t *testing.T) {
	config := Config{Directory: t.TempDir()}
	first := openCluster(t, config)
	dataDirectory := first.GetNode("scheduler-2").DataDirectory
	require.NoError(t, first.Close())
	require.NoError(t, os.MkdirAll(dataDirectory, 0o700))
	lock := flock.New(filepath.Join(dataDirectory, "consensus.lock"))
	require.NoError(t, lock.Lock())

	time.AfterFunc(500*time.Millisecond, func() { _ = lock.Unlock() })
	openCluster(t, config)
	assert.False(t, lock.Locked(), "Open started a node whose data directory was locked")
}

func TestReopenToleratesAWorkerThatWasStartedManually(t *testing.T) {
	config := Config{Directory: t.TempDir()}
	first := openCluster(t, config)
	dataDirectory := addWorker(t, first).DataDirectory
	require.NoError(t, first.Close())
	require.NoError(t, os.MkdirAll(dataDirectory, 0o700))
	lock := flock.New(filepath.Join(dataDirectory, "store.lock"))
	require.NoError(t, lock.Lock())
	defer lock.Close()

	waitUntilListening(t, openCluster(t, config).GetNode("scheduler-1"))
}

func TestHooksShapeTheCommands(t *testing.T) {
	t.Setenv("CHUNKSCHED_LISTEN", "inherited")
	ports := map[string]int{"scheduler-1": 1, "scheduler-2": 2, "scheduler-3": 3}
	cluster := openCluster(t, Config{
		Directory: t.TempDir(),
		OriginURL: "http://origin.invalid",
		Settings:  map[string]string{"cycle": "50ms"},
		RouteToScheduler: func(from, scheduler *Node) (string, error) {
			return fmt.Sprintf("%s.invalid:%d", from.Name, ports[scheduler.Name]), nil
		},
		AdvertiseWorker: func(*Node) (string, error) { return "proxy.invalid:4", nil },
		GetEnvironment:  func(node *Node) []string { return []string{"MOCK_VARIABLE=" + node.Name} },
	})
	assert.Empty(t, cluster.ListNodes(RoleOrigin))
	scheduler := cluster.GetNode("scheduler-2").Command
	assert.Equal(t, "scheduler-1=scheduler-2.invalid:1,scheduler-3=scheduler-2.invalid:3", getFlag(scheduler, "--peers"))
	assert.Equal(t, "cycle=50ms", getFlag(scheduler, "--set"))

	worker := addWorker(t, cluster)
	assert.Equal(t, "worker-1.invalid:1,worker-1.invalid:2,worker-1.invalid:3", getFlag(worker.Command, "--schedulers"))
	assert.Equal(t, "proxy.invalid:4", getFlag(worker.Command, "--advertise-address"))
	assert.Equal(t, "1800B/h", getFlag(worker.Command, "--download-budget"))
	waitUntilListening(t, worker)
	log, err := os.ReadFile(worker.LogPath)
	require.NoError(t, err)
	assert.Equal(t, "variable: worker-1 \n", string(log))
}

func TestWaitUntilReadyReportsAnExit(t *testing.T) {
	cluster := openCluster(t, Config{Directory: t.TempDir()})
	addWorker(t, cluster, "--fail")
	err := cluster.WaitUntilReady(t.Context())
	assert.ErrorContains(t, err, "worker-1 exited (exit status 3)")
	assert.ErrorContains(t, err, "failure of the mock node")
}
