//go:build linux

package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/base/childprocess"
	"github.com/fathom-archive/chunksched/internal/base/ports"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
)

const (
	waitTimeout, pollInterval = 90 * time.Second, 50 * time.Millisecond
	workerCount, gatewayCount = 5, 2
	storeFile, storeS3        = "file", "s3"
)

type cluster struct {
	recorder
	t                             *testing.T
	program                       string
	directory, logDirectory       string
	schedulers, workers, gateways []*node
	// origins is empty with S3.
	origins       []*node
	originURL     string
	s3Environment []string
	storeObject   func(path string, content []byte) error
	// publisherAddresses lead to the schedulers, and delay some requests.
	publisherAddresses []string
	partitions         sync.Map
	client             *http.Client
	// hasPreconditions is false for a release without --based-on and allow_stale, in which the checks must find losses.
	hasPreconditions bool
	// upgradeProgram, if set, replaces program in a rolling upgrade.
	upgradeProgram string
	revokedNames   []string
	// hasRewrites selects a larger fleet, and publishers of chunks that are placed in parts.
	hasRewrites bool
	// relayedPercent of the workers accept no connection: 0, 50 or 100.
	relayedPercent int
	// With hasSlowLinks, uplinks has the limits of some workers, by name.
	hasSlowLinks  bool
	uplinks       map[string]*rate.Limiter
	slowLinkBytes atomic.Int64
	// contents maps the SHA-256 of each submitted file to its bytes.
	contents sync.Map
	// revisions maps the SHA-256 of each file of fileDatasets to its revision.
	revisions sync.Map
	// forgeryCount includes forgedFrameCount and forgedTunnelCount.
	forgeryCount, forgedFrameCount, forgedTunnelCount atomic.Int64
	// relayedUploadBytes counts what workers have received from relayed peers.
	relayedUploadBytes, brokenEngineAnswerCount atomic.Int64
	// ctx ends with the test, or at the first failure of the harness.
	ctx   context.Context
	abort context.CancelFunc
}

func (c *cluster) listNodes() []*node {
	return slices.Concat(c.schedulers, c.origins, c.workers, c.gateways)
}

func (c *cluster) findWorker(name string) *node {
	return c.workers[slices.IndexFunc(c.workers, func(n *node) bool { return n.name == name })]
}

func (c *cluster) createNodes(role string, count int) (nodes []*node) {
	// An allocator takes a block of ports, so one for each address would exhaust the range.
	allocator := ports.NewAllocator()
	c.t.Cleanup(allocator.Release)
	reserveAddress := func() string {
		address, err := allocator.Allocate()
		require.NoError(c.t, err)
		return address
	}
	for index := range count {
		n := &node{name: fmt.Sprintf("%s-%d", role, index+1), role: role, program: c.program}
		n.directory = filepath.Join(c.directory, n.name)
		n.listenAddress, n.metricsAddress = reserveAddress(), reserveAddress()
		n.proxyAddress = c.startProxy(n, false)
		nodes = append(nodes, n)
	}
	return nodes
}

// createWorkers includes two workers that rewrites fill.
func (c *cluster) createWorkers() []*node {
	capacities := slices.Repeat([]int64{200e6}, workerCount)
	if c.hasRewrites {
		capacities = append(slices.Repeat([]int64{200e6}, rewriteWorkerCount-2), 1e6, 2e6)
	}
	workers := c.createNodes(roleWorker, len(capacities))
	for index, worker := range workers {
		worker.capacityBytes = capacities[index]
		if index%3 == 1 {
			worker.name += invitedSuffix
		}
	}
	return workers
}

const originName = roleOrigin + "-1"

func (c *cluster) configureOrigin(store string) {
	if store == storeFile {
		c.origins = c.createNodes(roleOrigin, 1)
		c.originURL = "https://" + c.origins[0].proxyAddress
		c.storeObject = func(path string, content []byte) error {
			path = c.origins[0].getPath("disk/data/objects/" + path)
			return errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600))
		}
		return
	}
	config, client := origintest.StartSeaweedFS(c.t)
	endpoint := c.startProxy(&node{name: originName, listenAddress: strings.TrimPrefix(config.Endpoint, "http://")}, false)
	c.originURL = "s3://archive/chunks"
	c.s3Environment = []string{
		"AWS_ACCESS_KEY_ID=" + config.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + config.SecretAccessKey,
		"CHUNKSCHED_S3_REGION=" + config.Region, "CHUNKSCHED_S3_ENDPOINT=http://" + endpoint,
	}
	c.storeObject = func(path string, content []byte) error {
		_, err := client.PutObject(c.ctx, "archive", "chunks/"+path, bytes.NewReader(content), int64(len(content)), minio.PutObjectOptions{})
		return err
	}
}

func startCluster(t *testing.T, program, store string, options ...func(*cluster)) *cluster {
	c := &cluster{t: t, program: program, directory: t.TempDir(), logDirectory: t.ArtifactDir(), recorder: recorder{startedAt: time.Now()}}
	c.ctx, c.abort = context.WithCancel(t.Context())
	c.client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 16}, Timeout: waitTimeout}
	for _, option := range options {
		option(c)
	}
	c.configureOrigin(store)
	c.schedulers, c.workers, c.gateways = c.createNodes(roleScheduler, 3), c.createWorkers(), c.createNodes(roleGateway, gatewayCount)
	c.configureSlowLinks()
	t.Cleanup(func() {
		c.killNodes(c.listNodes()...)
		c.client.CloseIdleConnections()
	})
	var peers []string
	for _, n := range c.schedulers {
		peers = append(peers, n.name+"="+n.proxyAddress)
		c.publisherAddresses = append(c.publisherAddresses, c.startProxy(n, true))
	}
	c.requireCommand("init --dir pki --schedulers %s", strings.Join(peers, ","))
	for _, n := range c.schedulers {
		n.arguments = fmt.Sprintf("--credentials credentials --advertise-address %s --peers %s --origin %s --set cycle=%s --set heartbeat_interval=500ms "+
			"--set repair_delay=%s --set grace_window=%s --set max_query_duration=%s", n.proxyAddress, strings.Join(peers, ","), c.originURL, cycle, repairDelay, graceWindow, maxQueryDuration)
	}
	for _, n := range slices.Concat(c.origins, c.workers, c.gateways) {
		if !n.isInvited() {
			n.arguments = "--join " + string(c.requireCommand("token create --dir pki --role %s --name %s", n.role, n.name).stdout)
		}
		if n.role == roleWorker {
			n.arguments += fmt.Sprintf(" --capacity %dB --download-budget %dB/s --advertise-address %s", n.capacityBytes, budgetBytesPerSecond, n.proxyAddress)
			n.arguments += " --scrub-interval 2s --scrub-rate 50MB/s --engine-url " + c.startEngine(n)
		}
	}
	if c.upgradeProgram != "" {
		c.relayedPercent = 0
	}
	if c.relayedPercent > 0 {
		c.configureRelays()
	}
	c.hasPreconditions = bytes.Contains(c.requireCommand("chunk put --help").stdout, []byte("--based-on"))
	c.startNodes(slices.DeleteFunc(c.listNodes(), (*node).isInvited)...)
	c.requireCommand("dataset create events --format jsonl")
	for _, worker := range c.workers {
		if worker.isInvited() {
			c.inviteWorker(worker)
			c.startNodes(worker)
		}
	}
	if c.hasRewrites {
		// Parts are off by default in a fleet with engines.
		c.requireCommand("dataset set events --parts=true")
	}
	c.waitUntilReady(c.listNodes()...)
	return c
}

// checkError fails and ends the run. Unlike require, it works on any goroutine.
func (c *cluster) checkError(err error) {
	if err != nil && c.ctx.Err() == nil {
		c.abort()
		c.t.Errorf("at %s: %v", c.getTime(), err)
	}
}

func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	for deadline := c.getTime() + waitTimeout; !condition() && sleepFor(c.ctx, pollInterval); {
		if c.getTime() > deadline {
			status := c.runCommand("status")
			c.checkError(fmt.Errorf("timeout of %s while waiting until %s; status:\n%s%s", waitTimeout, description, status.stdout, status.Stderr))
		}
	}
}

// runProgram runs the CLI in directory, which has its credentials in pki, and kills it after timeout.
func (c *cluster) runProgram(directory string, timeout time.Duration, arguments string) result {
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	command := exec.CommandContext(ctx, c.program, strings.Fields(arguments)...)
	var stderr strings.Builder
	command.Dir, command.Stderr, command.SysProcAttr = directory, &stderr, childprocess.NewAttributes()
	command.Env = append(buildEnvironment(directory), "CHUNKSCHED_CONFIG=pki/client.yaml")
	start := c.getTime()
	stdout, _ := command.Output()
	return result{interval{start, c.getTime()}, command.ProcessState.ExitCode(), stderr.String(), stdout}
}

// runCommand runs the CLI once, as the administrator.
func (c *cluster) runCommand(format string, values ...any) result {
	return c.runProgram(c.directory, waitTimeout, fmt.Sprintf(format, values...))
}

// requireCommand repeats an idempotent command until it succeeds.
func (c *cluster) requireCommand(format string, values ...any) (outcome result) {
	arguments := fmt.Sprintf(format, values...)
	c.waitUntil(arguments+" succeeds", func() bool {
		if outcome = c.runCommand("%s", arguments); outcome.ExitStatus > 0 {
			c.t.Logf("at %s: %s: %s", outcome.End, arguments, outcome.Stderr)
		}
		return outcome.ExitStatus == 0
	})
	return outcome
}

type responseHead struct {
	StatusCode int
	Header     http.Header
}

func (c *cluster) fetchURL(url string) (responseHead, []byte, error) {
	return c.sendRequest(url, "", "")
}

// sendRequest sends a GET, or a POST if requestBody is not empty.
func (c *cluster) sendRequest(url, byteRange, requestBody string) (responseHead, []byte, error) {
	method := http.MethodGet
	if requestBody != "" {
		method = http.MethodPost
	}
	request, _ := http.NewRequestWithContext(c.ctx, method, url, strings.NewReader(requestBody))
	testenv.DrawCacheBypass(request)
	if byteRange != "" {
		request.Header.Set("Range", byteRange)
	}
	response, err := c.client.Do(request)
	if err != nil {
		return responseHead{}, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return responseHead{response.StatusCode, response.Header}, body, err
}
