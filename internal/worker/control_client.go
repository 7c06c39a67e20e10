package worker

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"strings"
	"syscall"
)

// Paths of the control endpoint. Each answers with a Status.
const (
	statusPath  = "/v1/status"
	leavingPath = "/v1/leaving"
	limitsPath  = "/v1/limits"
	// replicasParameter asks for Status.Replicas.
	replicasParameter = "replicas"
)

// ErrNotRunning means that no worker process uses the data directory.
var ErrNotRunning = errors.New("no worker is running")

// ControlClient controls the worker that runs on a local data directory.
type ControlClient struct{ dataDirectory string }

// NewControlClient returns a client that connects at each call.
func NewControlClient(dataDirectory string) *ControlClient {
	return &ControlClient{dataDirectory}
}

// roundTrip uses the loopback address if the data directory has one, and otherwise its socket.
func (c *ControlClient) roundTrip(request *http.Request) (*http.Response, error) {
	address, secret, err := readLoopbackAddress(c.dataDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	request.Header.Set(secretHeader, secret)
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		if address != "" {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
		return useSocketPath(c.dataDirectory, func(path string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", path)
		})
	}
	return (&http.Transport{DialContext: dial, DisableKeepAlives: true}).RoundTrip(request)
}

// GetStatus returns the worker's status, with every replica if listReplicas is set.
func (c *ControlClient) GetStatus(ctx context.Context, listReplicas bool) (*Status, error) {
	return c.sendRequest(ctx, http.MethodGet, fmt.Sprintf("%s?%s=%t", statusPath, replicasParameter, listReplicas), nil)
}

// SetLeaving starts or stops asking for a drain. The drain has finished once
// Status.SafeToSwitchOff is set.
func (c *ControlClient) SetLeaving(ctx context.Context, leaving bool) (*Status, error) {
	return c.sendRequest(ctx, http.MethodPut, leavingPath, leaving)
}

// SetLimits changes limits at once, and for later starts with the same Config. After
// lowering the budget, it waits for the bytes in flight.
func (c *ControlClient) SetLimits(ctx context.Context, changes LimitChanges) (*Status, error) {
	return c.sendRequest(ctx, http.MethodPatch, limitsPath, changes)
}

func (c *ControlClient) sendRequest(ctx context.Context, method, path string, body any) (*Status, error) {
	data, err := json.Marshal(body)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://worker"+path, bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	response, err := c.roundTrip(request)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
		return nil, fmt.Errorf("%w in the data directory %s", ErrNotRunning, c.dataDirectory)
	}
	if err != nil {
		return nil, fmt.Errorf("call the worker in %s: %w", c.dataDirectory, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, err := io.ReadAll(response.Body)
		return nil, errors.Join(errors.New(strings.TrimSpace(string(message))), err)
	}
	var status Status
	if err := json.NewDecoder(response.Body).Decode(&status); err != nil {
		return nil, fmt.Errorf("read the status of the worker in %s: %w", c.dataDirectory, err)
	}
	return &status, nil
}
