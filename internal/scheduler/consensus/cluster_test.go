package consensus

import (
	"context"
	"flag"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	testNames      = []string{"a", "b", "c"}
	isLogRequested = flag.Bool("log", false, "print the nodes' logs")
)

const (
	defaultHeartbeatInterval = 2 * time.Second
	// settleTime is the virtual time in which anything that can happen has happened.
	settleTime = 5 * time.Second
)

// testCluster runs three real nodes, with real files, in virtual time.
type testCluster struct {
	t           *testing.T
	network     *testNetwork
	history     *testHistory
	directories map[string]string
	// markDirectory is empty in tests where each start follows a reboot.
	markDirectory string
	// configure adjusts each process that starts.
	configure func(*Config)
	processes map[string]*testProcess

	mutex       sync.Mutex
	termLeaders map[uint64]*testProcess
}

type testProcess struct {
	*Node
	name    string
	machine *testMachine
	server  *http.Server
	// leadership is guarded by the cluster's mutex.
	leadership Leadership
}

// runCluster calls test with a cluster of which no node has started, and then checks that no histories conflict.
func runCluster(t *testing.T, test func(*testing.T, *testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		c := &testCluster{
			t: t, network: newTestNetwork(ctx), history: new(testHistory), configure: func(*Config) {},
			directories: map[string]string{}, processes: map[string]*testProcess{}, termLeaders: map[uint64]*testProcess{},
		}
		for _, name := range testNames {
			c.wipeDisk(name)
		}
		defer func() {
			c.stop(testNames...)
			if c.history != nil {
				assert.Empty(t, c.history.conflicts)
			}
			cancel()
			time.Sleep(time.Minute) // Lets the goroutines that wait on timers end.
		}()
		test(t, c)
	})
}

func listOthers(name string) []string {
	return slices.DeleteFunc(slices.Clone(testNames), func(other string) bool { return other == name })
}

// buildConfig reaches each peer through a proxy address, which is not the one that the peer advertises.
func (c *testCluster) buildConfig(name string) Config {
	config := Config{
		Name:              name,
		AdvertiseAddress:  name + ":1",
		Peers:             map[string]string{},
		Directory:         c.directories[name],
		MarkDirectory:     c.markDirectory,
		StateMachine:      &testMachine{history: c.history},
		HeartbeatInterval: defaultHeartbeatInterval,
		Logger:            slog.New(slog.DiscardHandler),
		GetPeerName:       func(request *http.Request) (string, error) { return request.RemoteAddr, nil },
		Dial: func(ctx context.Context, peerName, address string) (net.Conn, error) {
			return c.network.dial(ctx, testLink{from: name, to: peerName}, address)
		},
	}
	if *isLogRequested {
		config.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug})).With("node", name)
	}
	for _, other := range listOthers(name) {
		config.Peers[other] = "proxy-" + other + ":1"
	}
	c.configure(&config)
	return config
}

func (c *testCluster) start(names ...string) {
	for _, name := range names {
		c.processes[name] = c.startProcess(c.buildConfig(name))
	}
}

func (c *testCluster) startProcess(config Config) *testProcess {
	process := &testProcess{name: config.Name, machine: config.StateMachine.(*testMachine)}
	config.OnLeadership = func(leadership Leadership) { c.recordLeadership(process, leadership) }
	config.ProbeProposer = func() { waitForGate(&process.machine.probeGate) }
	var err error
	process.Node, err = Open(config)
	require.NoError(c.t, err)
	process.server = &http.Server{Handler: process.Handler()}
	listener := c.network.listen(config.AdvertiseAddress, "proxy-"+config.AdvertiseAddress)
	go func() { assert.ErrorIs(c.t, process.server.Serve(listener), http.ErrServerClosed) }()
	return process
}

func (c *testCluster) recordLeadership(process *testProcess, leadership Leadership) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	assert.NotEqual(c.t, process.leadership.IsLeader, leadership.IsLeader, "notifications must alternate")
	process.leadership = leadership
	if previous := c.termLeaders[leadership.Term]; previous != nil && c.history != nil {
		assert.True(c.t, previous == process, "term %d has two leaders", leadership.Term)
	}
	c.termLeaders[leadership.Term] = process
}

func (c *testCluster) getLeadership(process *testProcess) Leadership {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return process.leadership
}

// stop is equivalent to a crash: Close tells the peers nothing and writes nothing.
func (c *testCluster) stop(names ...string) {
	for _, name := range names {
		if process := c.processes[name]; process != nil {
			c.stopProcess(process)
			delete(c.processes, name)
		}
	}
}

func (c *testCluster) stopProcess(process *testProcess) {
	assert.NoError(c.t, process.server.Close())
	assert.NoError(c.t, process.Close())
	assert.Empty(c.t, process.Failed())
}

func (c *testCluster) wipeDisk(name string) { c.directories[name] = c.t.TempDir() }

// copyDisk returns a copy of a stopped node's directory.
func (c *testCluster) copyDisk(name string) string {
	directory := c.t.TempDir()
	require.NoError(c.t, os.CopyFS(directory, os.DirFS(c.directories[name])))
	return directory
}

// restoreDisk replaces the content of a stopped node's directory, and keeps its path.
func (c *testCluster) restoreDisk(name, source string) {
	require.NoError(c.t, os.RemoveAll(c.directories[name]))
	require.NoError(c.t, os.CopyFS(c.directories[name], os.DirFS(source)))
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(4 * settleTime); !condition(); time.Sleep(time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

// findLeader returns the leader with the highest term among names, or nil.
func (c *testCluster) findLeader(names ...string) (leader *testProcess) {
	var term uint64
	for _, name := range names {
		if process := c.processes[name]; process != nil {
			if leadership := c.getLeadership(process); leadership.IsLeader && leadership.Term > term {
				leader, term = process, leadership.Term
			}
		}
	}
	return leader
}

func (c *testCluster) waitForLeader(names ...string) (leader *testProcess) {
	c.t.Helper()
	c.waitUntil("a leader is elected", func() bool { leader = c.findLeader(names...); return leader != nil })
	return leader
}

func (c *testCluster) waitUntilReady(names ...string) {
	c.t.Helper()
	for _, name := range names {
		c.waitUntil(name+" is ready", c.processes[name].IsReady)
	}
}

// startAll returns the leader and the followers of a ready cluster.
func (c *testCluster) startAll() (leader *testProcess, first, second string) {
	c.t.Helper()
	c.start(testNames...)
	c.waitUntilReady(testNames...)
	leader = c.waitForLeader(testNames...)
	followers := listOthers(leader.name)
	return leader, followers[0], followers[1]
}

func (c *testCluster) commit(leader *testProcess, commands ...string) {
	c.t.Helper()
	for _, command := range commands {
		_, err := leader.Propose([]byte(command)).Wait(c.t.Context())
		require.NoError(c.t, err)
	}
}

// requireCommands waits until every running node is ready and has exactly the expected state.
func (c *testCluster) requireCommands(expected ...string) {
	c.t.Helper()
	for name, process := range c.processes {
		c.waitUntil(name+" has caught up", func() bool { return process.IsReady() && len(process.machine.getCommands()) >= len(expected) })
		require.Equal(c.t, expected, process.machine.getCommands(), "state of %s", name)
	}
}

func (c *testCluster) requireNoLeader(names ...string) {
	c.t.Helper()
	for deadline := time.Now().Add(settleTime); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		require.True(c.t, c.findLeader(names...) == nil, "one of %v was elected", names)
	}
}

// startWithDeposedLeader commits "before", and then isolates the leader "a", whose
// long lease keeps it in that role for five seconds, like a paused process.
func (c *testCluster) startWithDeposedLeader() (deposed, successor *testProcess) {
	c.t.Helper()
	c.configure = func(config *Config) {
		if config.Name == "a" {
			config.HeartbeatInterval = time.Hour
		}
	}
	leader, _, _ := c.startAll()
	require.NoError(c.t, leader.TransferLeadership(c.t.Context(), "a"))
	deposed = c.waitForLeader("a")
	c.commit(deposed, "before")
	synctest.Wait()
	c.network.isolate("a")
	successor = c.waitForLeader("b", "c")
	require.True(c.t, c.getLeadership(deposed).IsLeader)
	return deposed, successor
}
