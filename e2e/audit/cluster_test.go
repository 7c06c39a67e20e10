package audit

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/childprocess"
)

const waitTimeout, pollInterval = 2 * time.Minute, 50 * time.Millisecond

var exitNotice = regexp.MustCompile(`(has exited): its log .*\n`)

// node is an entry of cluster.json. One goroutine at a time injects its faults.
type node struct {
	Name          string   `json:"name"`
	Role          string   `json:"role"`
	PID           int      `json:"pid"`
	URL           string   `json:"url"`
	MetricsURL    string   `json:"metrics_url"`
	DataDirectory string   `json:"data_dir"`
	Log           string   `json:"log"`
	Command       []string `json:"command"`

	// process is nil while the node is down, or a child of dev.
	process *exec.Cmd
	// diskMutex keeps a scan from overlapping a replacement of the disk.
	diskMutex  sync.Mutex
	generation int
}

type cluster struct {
	recorder
	t                             *testing.T
	directory                     string
	schedulers, workers, gateways []*node
	origin                        *node
	client                        *http.Client
	servedRequests                []object
	publications                  []publication
	readers                       sync.WaitGroup
	largeChunk                    largeChunk
	// skipsAgreement adds require_agreement=false to open-loop engine queries, unless -agreement is set.
	skipsAgreement bool
	proxy          schedulerProxy
	// ctx ends with the test, or at the first failure of the harness.
	ctx   context.Context
	abort context.CancelFunc
}

// startCluster passes flags to dev, where they override those for the parameters of history_test.go.
func startCluster(t *testing.T, flags string) *cluster {
	c := &cluster{t: t, directory: t.TempDir(), recorder: recorder{startedAt: time.Now()}}
	c.history = history{MaxQuery: initialMaxQuery, CapacityBytes: capacityBytes, Scans: map[string][]*diskScan{}, LoweredAt: math.MaxInt64, LoweredSnapshot: math.MaxUint64}
	c.ctx, c.abort = context.WithCancel(t.Context())
	dev := exec.Command(binaryPath, strings.Fields(fmt.Sprintf("dev --dir . --workers %d --gateways %d --capacity %dB --download-budget %dB/s "+
		"--set cycle=%s --set heartbeat_interval=%s --set repair_delay=3s --set grace_window=%s --set max_query_duration=%s %s",
		workerCount, gatewayCount, capacityBytes, budgetBytesPerSecond, cycle, heartbeatInterval, initialGraceWindow, initialMaxQuery, flags))...)
	var devOutput bytes.Buffer
	dev.Dir, dev.Env, dev.Stderr = c.directory, []string{"HOME=" + c.directory, "TMPDIR=" + c.directory}, &devOutput
	require.NoError(t, dev.Start())
	var file struct{ Nodes []*node }
	t.Cleanup(func() {
		for _, n := range file.Nodes {
			if n.process != nil {
				_ = n.process.Process.Kill()
				_ = n.process.Wait()
			}
		}
		_ = dev.Process.Signal(os.Interrupt)
		_ = dev.Wait()
		if t.Failed() {
			t.Logf("dev: %s", exitNotice.ReplaceAll(devOutput.Bytes(), []byte("$1; ")))
			_ = os.CopyFS(filepath.Join(t.ArtifactDir(), "logs"), os.DirFS(filepath.Join(c.directory, "logs")))
		}
	})
	c.waitUntil("dev has written cluster.json", func() bool {
		data, err := os.ReadFile(filepath.Join(c.directory, "cluster.json"))
		return err == nil && json.Unmarshal(data, &file) == nil
	})
	require.NoError(t, c.ctx.Err())
	byRole := map[string][]*node{}
	for _, n := range file.Nodes {
		byRole[n.Role] = append(byRole[n.Role], n)
	}
	c.schedulers, c.workers, c.gateways, c.origin = byRole["scheduler"], byRole["worker"], byRole["gateway"], byRole["origin"][0]

	c.client = &http.Client{Transport: &http.Transport{DisableCompression: true, TLSClientConfig: c.loadIdentity(filepath.Join(c.directory, "pki", "admin")), MaxIdleConnsPerHost: 16}}
	t.Cleanup(c.client.CloseIdleConnections)
	return c
}

func (c *cluster) loadIdentity(directory string) *tls.Config {
	identityPath := filepath.Join(directory, "node.pem")
	identity, err := tls.LoadX509KeyPair(identityPath, identityPath)
	require.NoError(c.t, err)
	authority, err := os.ReadFile(filepath.Join(directory, "ca.pem"))
	require.NoError(c.t, err)
	config := &tls.Config{Certificates: []tls.Certificate{identity}, RootCAs: x509.NewCertPool()}
	require.True(c.t, config.RootCAs.AppendCertsFromPEM(authority))
	return config
}

// checkError fails and ends the run. Unlike require, it works on any goroutine.
func (c *cluster) checkError(err error) {
	if err != nil && c.ctx.Err() == nil {
		c.t.Errorf("at %s: %v", c.getTime(), err)
		c.abort()
	}
}

func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	for deadline := c.getTime() + waitTimeout; !condition() && sleepFor(c.ctx, pollInterval); {
		if c.getTime() > deadline {
			c.checkError(fmt.Errorf("timeout of %s while waiting until %s", waitTimeout, description))
		}
	}
}

func (c *cluster) newCommand(ctx context.Context, arguments string) *exec.Cmd {
	command := exec.CommandContext(ctx, binaryPath, strings.Fields(arguments)...)
	command.Dir = c.directory
	return command
}

func (c *cluster) tryCommand(ctx context.Context, format string, values ...any) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	arguments := fmt.Sprintf(format, values...)
	command := c.newCommand(ctx, arguments+" --config client.yaml")
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("chunksched %s: %w: %s", arguments, err, &stderr)
	}
	return output, err
}

// runCommand repeats an idempotent command until it succeeds.
func (c *cluster) runCommand(format string, values ...any) {
	c.waitUntil(fmt.Sprintf(format, values...)+" succeeds", func() bool {
		_, err := c.tryCommand(c.ctx, format, values...)
		if err != nil && c.ctx.Err() == nil {
			c.t.Log(err)
		}
		return err == nil
	})
}

type object = map[string]any

// callAPI calls a random scheduler once. It returns the HTTP status, or zero without a whole response.
func (c *cluster) callAPI(method string, request object, response any, timeout time.Duration) int {
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	body, _ := json.Marshal(request)
	url := c.schedulers[rand.IntN(len(c.schedulers))].URL + "/chunksched.v1.SchedulerService/" + method
	httpRequest, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	httpRequest.Header.Set("Content-Type", "application/json")
	answer, err := c.client.Do(httpRequest)
	if err != nil {
		return 0
	}
	defer answer.Body.Close()
	body, err = io.ReadAll(answer.Body)
	if err != nil {
		return 0
	}
	if answer.StatusCode == http.StatusOK {
		c.checkError(json.Unmarshal(body, response))
	}
	return answer.StatusCode
}

func isRefusal(status int) bool {
	return status == http.StatusBadRequest || status == http.StatusNotFound || status == http.StatusConflict
}

// callUntilAnswered repeats a call until it succeeds or is refused, and reports success.
func (c *cluster) callUntilAnswered(method string, request object, response any) bool {
	var status int
	c.waitUntil(method+" is answered", func() bool {
		status = c.callAPI(method, request, response, 3*time.Second)
		return status == http.StatusOK || isRefusal(status)
	})
	return status == http.StatusOK
}

type clusterStatus struct {
	Leader           string `json:"leader"`
	Snapshot         uint64 `json:"snapshot,string"`
	PendingChanges   int    `json:"pendingChanges,string"`
	ChunksBelowFloor int    `json:"chunksBelowFloor,string"`
	Restoring        bool   `json:"restoring"`
	RecoveryCount    int    `json:"recoveryCount"`
	// Migration is nil unless one is in progress.
	Migration *struct{ AdoptionFinished bool }
}

func (c *cluster) getStatus() (status clusterStatus) {
	c.callUntilAnswered("GetStatus", object{}, &status)
	return status
}

func findNode(nodes []*node, name string) *node {
	return nodes[slices.IndexFunc(nodes, func(n *node) bool { return n.Name == name })]
}

func (c *cluster) findLeader() *node {
	name := c.schedulers[0].Name
	c.waitUntil("a leader is known", func() bool {
		leader := c.getStatus().Leader
		name = cmp.Or(leader, name)
		return leader != ""
	})
	return findNode(c.schedulers, name)
}

// sumMetric adds the samples that start with prefix, of the nodes that answer.
func (c *cluster) sumMetric(prefix string, nodes ...*node) (sum float64) {
	client := http.Client{Transport: c.client.Transport, Timeout: 3 * time.Second}
	for _, n := range nodes {
		response, err := client.Get(n.MetricsURL)
		if err != nil {
			continue
		}
		text, _ := io.ReadAll(response.Body)
		response.Body.Close()
		for line := range strings.Lines(string(text)) {
			if fields := strings.Fields(line); strings.HasPrefix(line, prefix) {
				value, _ := strconv.ParseFloat(fields[len(fields)-1], 64)
				sum += value
			}
		}
	}
	return sum
}

func (c *cluster) signalNode(n *node, signal syscall.Signal) {
	if err := syscall.Kill(n.PID, signal); err != nil {
		c.checkError(fmt.Errorf("signal %s, which should be running: %w", n.Name, err))
	}
}

func (c *cluster) killNode(n *node) {
	c.signalNode(n, syscall.SIGKILL)
	if n.process != nil {
		_ = n.process.Wait()
		if n.process.ProcessState.Exited() {
			c.checkError(fmt.Errorf("%s had exited by itself: %s", n.Name, n.process.ProcessState))
		}
		n.process = nil
		return
	}
	for syscall.Kill(n.PID, 0) == nil {
		time.Sleep(pollInterval / 10)
	}
}

func (c *cluster) startNode(n *node) {
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_APPEND, 0)
	c.checkError(err)
	if err != nil {
		return
	}
	defer log.Close()
	process := exec.Command(n.Command[0], n.Command[1:]...)
	process.Dir, process.Stderr, process.SysProcAttr = c.directory, log, childprocess.NewAttributes()
	c.checkError(process.Start())
	if process.Process != nil {
		n.process, n.PID = process, process.Process.Pid
	}
}

func (c *cluster) waitUntilReady(nodes ...*node) {
	client := http.Client{Transport: c.client.Transport, Timeout: 3 * time.Second}
	for _, n := range nodes {
		c.waitUntil(n.Name+" is ready", func() bool {
			response, err := client.Get(strings.TrimSuffix(n.MetricsURL, "/metrics") + "/readyz")
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
	}
}
