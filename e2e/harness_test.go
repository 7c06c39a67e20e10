package e2e

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	// The import makes go test discard cached results when the binary changes.
	"github.com/fathom-archive/chunksched/internal/base/childprocess"
	_ "github.com/fathom-archive/chunksched/internal/cli"
)

const (
	testTimeout  = 2 * time.Minute
	pollInterval = 20 * time.Millisecond
)

var binaryPath string

func TestMain(m *testing.M) {
	if err := buildAndRun(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func buildAndRun(m *testing.M) error {
	directory, err := os.MkdirTemp("", "chunksched-e2e-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "chunksched")
	if output, err := exec.Command("go", "build", "-o", binaryPath, "../cmd/chunksched").CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	m.Run()
	return nil
}

// workspace is a user's working directory and environment. Its client commands
// have no --config, so they find the workspace's own dev cluster.
type workspace struct {
	t         *testing.T
	directory string
	// environment holds additional KEY=VALUE variables.
	environment []string
	// binary is the chunksched that commands run. Empty selects this tree's.
	binary string
	// usesCache gives the gateways their default cache. Most tests need each read to reach a worker.
	usesCache bool
}

func (w workspace) listCacheVariables() []string {
	if w.usesCache {
		return nil
	}
	return []string{"CHUNKSCHED_CACHE_SIZE=0"}
}

func newWorkspace(t *testing.T) workspace {
	t.Parallel()
	return workspace{t: t, directory: t.TempDir()}
}

func (w workspace) getPath(elements ...string) string {
	return filepath.Join(w.directory, filepath.Join(elements...))
}

func (w workspace) newCommand(ctx context.Context, argv ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, argv[0], argv[1:]...)
	command.Dir = w.directory
	command.Env = slices.Concat([]string{"HOME=" + w.directory, "TMPDIR=" + w.directory}, w.listCacheVariables(), w.environment)
	return command
}

// tryCommand runs chunksched with the space-separated arguments.
func (w workspace) tryCommand(format string, values ...any) (stdout, stderr string, err error) {
	ctx, cancel := context.WithTimeout(w.t.Context(), testTimeout)
	defer cancel()
	var output, errorOutput bytes.Buffer
	command := w.newCommand(ctx, append([]string{cmp.Or(w.binary, binaryPath)}, strings.Fields(fmt.Sprintf(format, values...))...)...)
	command.Stdout, command.Stderr = &output, &errorOutput
	err = command.Run()
	return output.String(), errorOutput.String(), err
}

// runCommand requires success, and returns standard output.
func (w workspace) runCommand(format string, values ...any) string {
	w.t.Helper()
	stdout, stderr, err := w.tryCommand(format, values...)
	require.NoError(w.t, err, "%s\n%s", fmt.Sprintf(format, values...), stderr)
	return stdout
}

// runFailingCommand requires exit status 1 and no data, and returns standard error.
func (w workspace) runFailingCommand(format string, values ...any) string {
	w.t.Helper()
	return w.requireExitStatus(1, format, values...)
}

// runConflictingCommand is runFailingCommand for exit status 3.
func (w workspace) runConflictingCommand(format string, values ...any) string {
	w.t.Helper()
	return w.requireExitStatus(3, format, values...)
}

func (w workspace) requireExitStatus(status int, format string, values ...any) string {
	w.t.Helper()
	stdout, stderr, err := w.tryCommand(format, values...)
	require.EqualError(w.t, err, fmt.Sprint("exit status ", status), "%s\n%s", fmt.Sprintf(format, values...), stdout)
	require.Empty(w.t, stdout)
	return stderr
}

// runJSONCommand adds --json, and decodes the output.
func runJSONCommand[T any](w workspace, format string, values ...any) (result T) {
	w.t.Helper()
	require.NoError(w.t, json.Unmarshal([]byte(w.runCommand(format+" --json", values...)), &result))
	return result
}

func (w workspace) writeFile(name, content string) {
	require.NoError(w.t, os.MkdirAll(filepath.Dir(w.getPath(name)), 0o700))
	require.NoError(w.t, os.WriteFile(w.getPath(name), []byte(content), 0o600))
}

// process is a background command, which the end of the test kills.
type process struct {
	*exec.Cmd
	exited     chan struct{}
	outputPath string
}

func (w workspace) startProcess(argv ...string) *process {
	output, err := os.CreateTemp(w.directory, "output-")
	require.NoError(w.t, err)
	defer output.Close()
	started := &process{w.newCommand(context.Background(), argv...), make(chan struct{}), output.Name()}
	started.Stdout, started.Stderr, started.SysProcAttr = output, output, childprocess.NewAttributes()
	require.NoError(w.t, started.Start())
	go func() {
		_ = started.Wait()
		close(started.exited)
	}()
	w.t.Cleanup(func() { started.stop(w.t, syscall.SIGTERM) })
	return started
}

// stop signals the process, and waits for its exit.
func (p *process) stop(t *testing.T, signal syscall.Signal) {
	_ = p.Process.Signal(signal)
	select {
	case <-p.exited:
	case <-time.After(testTimeout):
		_ = p.Process.Kill()
		t.Errorf("%v ignored %v", p.Args, signal)
	}
}

func (p *process) requireRunning(t *testing.T) {
	t.Helper()
	select {
	case <-p.exited:
		output, _ := os.ReadFile(p.outputPath)
		t.Fatalf("%v exited (%s):\n%s", p.Args, p.ProcessState, output)
	default:
	}
}

// waitUntil polls condition on the test's goroutine, so condition may fail the test.
func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

// node is an entry of cluster.json, declared again here to pin the public format.
type node struct {
	Name, Role, URL string
	PID             int
	MetricsURL      string `json:"metrics_url"`
	DataDirectory   string `json:"data_dir"`
	Command         []string
}

// devCluster is a running dev command on the directory "cluster" of a workspace.
type devCluster struct {
	*process
	Nodes []node
}

func (w workspace) startDev(arguments ...string) *devCluster {
	w.t.Helper()
	descriptionPath := w.getPath("cluster", "cluster.json")
	stale, _ := os.ReadFile(descriptionPath)
	dev := &devCluster{process: w.startProcess(append([]string{cmp.Or(w.binary, binaryPath), "dev", "--dir", "cluster"}, arguments...)...)}
	w.t.Cleanup(w.logNodeOutput)
	waitUntil(w.t, "dev writes cluster.json", func() bool {
		dev.requireRunning(w.t)
		text, err := os.ReadFile(descriptionPath)
		return err == nil && !bytes.Equal(text, stale) && json.Unmarshal(text, dev) == nil
	})
	require.FileExists(w.t, w.getPath("cluster", "client.yaml"))
	return dev
}

func (w workspace) logNodeOutput() {
	paths, _ := filepath.Glob(w.getPath("cluster", "logs", "*"))
	for _, path := range paths {
		if text, _ := os.ReadFile(path); w.t.Failed() {
			w.t.Logf("%s ends with:\n%s", filepath.Base(path), text[max(0, len(text)-2000):])
		}
	}
}

func (d *devCluster) listNodes(role string) []node {
	return slices.DeleteFunc(slices.Clone(d.Nodes), func(candidate node) bool { return candidate.Role != role })
}

func (d *devCluster) getNode(name string) node {
	return d.Nodes[slices.IndexFunc(d.Nodes, func(candidate node) bool { return candidate.Name == name })]
}

func killNode(t *testing.T, target node) {
	require.NoError(t, syscall.Kill(target.PID, syscall.SIGKILL))
	waitUntil(t, target.Name+" is reaped", func() bool { return syscall.Kill(target.PID, 0) != nil })
}

// buildRows returns one row for each key in [start, end).
func buildRows(start, end, revision int) string {
	var text strings.Builder
	for key := start; key < end; key++ {
		fmt.Fprintf(&text, "{\"key\":%d,\"revision\":%d}\n", key, revision)
	}
	return text.String()
}

// putRows publishes the keys [0, end) of "events", and returns the snapshot that serves them.
func (w workspace) putRows(end, revision int) uint64 {
	w.t.Helper()
	w.writeFile("rows.jsonl", buildRows(0, end, revision))
	return runJSONCommand[struct{ Snapshot uint64 }](w, "chunk put events rows.jsonl --range 0:%d --force --wait", end).Snapshot
}

var httpClient = &http.Client{Transport: &http.Transport{DisableCompression: true}, Timeout: testTimeout}

// fetchRows queries the keys [0, to) of "events" as curl would. Any status but 200 is an error.
func fetchRows(gateway node, to int) (rows string, snapshot uint64, err error) {
	response, err := httpClient.Get(fmt.Sprintf("%s/v1/datasets/events/rows?from=0&to=%d", gateway.URL, to))
	if err != nil {
		return "", 0, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return "", 0, err
	}
	if response.StatusCode != http.StatusOK {
		return "", 0, fmt.Errorf("%s answered %s: %s", gateway.Name, response.Status, body)
	}
	_, err = fmt.Sscan(response.Header.Get("Chunksched-Snapshot"), &snapshot)
	return string(body), snapshot, err
}

type clusterStatus struct {
	Leader           string
	Snapshot         uint64
	Paused           []string
	Restoring        bool
	RecoveryCount    int `json:"recovery_count"`
	CommandVersion   int `json:"command_version"`
	ChunksBelowFloor int `json:"chunks_below_floor"`
	Schedulers       []struct {
		SafeToRestart bool `json:"safe_to_restart"`
	}
}

func (w workspace) getStatus() clusterStatus { return runJSONCommand[clusterStatus](w, "status") }

type chunk struct {
	Start, End, Version, Size int
	URL, SHA256               string
	Replicas                  []struct{ Worker, State string }
}

func (w workspace) listChunks() []chunk {
	return runJSONCommand[struct{ Chunks []chunk }](w, "chunk list events").Chunks
}
