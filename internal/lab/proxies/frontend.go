package main

import (
	"bytes"
	"context"
	"embed"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"text/template"
	"time"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/httpcodec"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

//go:embed *.conf
var configurations embed.FS

// maxClientConnections bounds the handshakes that a stall makes a frontend start. Without
// it, the waiting requests also use up the file descriptors that the links need.
const maxClientConnections = 256

const requestTimeout = 10 * time.Second

// frontend is a single-threaded process that serves the dataset to clients.
type frontend struct {
	name, url string
	pid       int
	isGateway bool
	workers   []*localcluster.Node
	pool      connectionPool
	// connectionSlots has an element for each running request.
	connectionSlots chan struct{}
}

func (t *testbed) addFrontend(ctx context.Context, added *frontend) error {
	added.pool.address, added.connectionSlots = strings.TrimPrefix(added.url, "http://"), make(chan struct{}, maxClientConnections)
	t.frontends, added.workers = append(t.frontends, added), t.workers
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	for {
		err := t.fetchRows(added, 0, 1)
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (t *testbed) startFrontends(ctx context.Context, o options) error {
	gateway, err := t.startGateway(ctx, "gateway", o.binary)
	if err == nil && o.oldBinary != "" {
		_, err = t.startGateway(ctx, "old-gateway", o.oldBinary)
	}
	for _, binary := range o.gatewayBinaries {
		if err == nil {
			_, err = t.startGateway(ctx, filepath.Base(binary), binary)
		}
	}
	if err != nil {
		return err
	}
	for _, variant := range t.listProxyVariants(o) {
		if err := t.startProxy(ctx, gateway, variant); err != nil {
			return err
		}
	}
	return nil
}

// The values of --nginx-upstreams.
const (
	upstreamPerWorker = "worker"
	upstreamPerChunk  = "chunk"
)

// proxyVariant is one configuration of nginx or HAProxy.
type proxyVariant struct {
	name, program string
	upstreams     string
	tryTimeout    time.Duration
}

func (t *testbed) listProxyVariants(o options) (variants []proxyVariant) {
	if t.hasLinks {
		for _, timeout := range o.tryTimeouts {
			for _, upstreams := range o.nginxUpstreams {
				variants = append(variants, proxyVariant{name: fmt.Sprintf("nginx-%s-%s", upstreams, timeout), program: "nginx", upstreams: upstreams, tryTimeout: timeout})
			}
			variants = append(variants, proxyVariant{name: fmt.Sprint("haproxy-", timeout), program: "haproxy", tryTimeout: timeout})
		}
	} else {
		variants = []proxyVariant{{name: "nginx", program: "nginx", upstreams: upstreamPerChunk}, {name: "haproxy", program: "haproxy"}}
	}
	isSkipped := map[string]bool{"nginx": o.skipNginx, "haproxy": o.skipHAProxy}
	return slices.DeleteFunc(variants, func(variant proxyVariant) bool { return isSkipped[variant.program] })
}

func (t *testbed) startGateway(ctx context.Context, name, binary string) (*localcluster.Node, error) {
	nodes, err := t.cluster.AddNodes(localcluster.NodeSpec{Role: localcluster.RoleGateway, Name: name})
	if err != nil {
		return nil, err
	}
	node := nodes[0]
	if err := replaceBinary(node, binary); err != nil {
		return nil, err
	}
	return node, t.addFrontend(ctx, &frontend{name: name, url: node.URL(), pid: node.PID(), isGateway: true})
}

func replaceBinary(node *localcluster.Node, binary string) error {
	if binary == node.Command[0] {
		return nil
	}
	node.Kill()
	node.Command[0] = binary
	// An earlier release may not read the directory.
	return errors.Join(os.RemoveAll(node.DataDirectory), node.Start())
}

// startProxy runs a program that uses the gateway's certificate.
func (t *testbed) startProxy(ctx context.Context, gateway *localcluster.Node, variant proxyVariant) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	address, path := listener.Addr().String(), filepath.Join(t.directory, variant.name+".conf")
	listener.Close()
	var text bytes.Buffer
	err = template.Must(template.ParseFS(configurations, variant.program+".conf")).Execute(&text, map[string]any{
		"Listen": address, "Directory": t.directory, "Chunks": t.chunks, "Addresses": t.addresses,
		"Certificate": filepath.Join(gateway.DataDirectory, pki.NodeFile), "CA": filepath.Join(gateway.DataDirectory, pki.CAFile),
		"HasFaults": t.hasLinks, "TryTimeout": variant.tryTimeout.Milliseconds(), "HasWorkerUpstreams": variant.upstreams == upstreamPerWorker,
	})
	if err == nil {
		err = os.WriteFile(path, text.Bytes(), 0o600)
	}
	if err != nil {
		return err
	}
	arguments := map[string][]string{"nginx": {"-e", "stderr", "-p", t.directory, "-c", path}, "haproxy": {"-db", "-f", path}}
	command := exec.Command(variant.program, arguments[variant.program]...)
	var log bytes.Buffer
	command.Stderr = &log
	if err := command.Start(); err != nil {
		return err
	}
	stop := func() { _ = command.Process.Kill(); _ = command.Wait() }
	if err := t.addFrontend(ctx, &frontend{name: variant.name, url: "http://" + address, pid: command.Process.Pid}); err != nil {
		stop()
		return fmt.Errorf("%w; its log: %s", err, log.Bytes())
	}
	t.cleanups = append(t.cleanups, stop)
	return nil
}

// fetchRows reads and verifies the keys [from, to). The client does the routing
// for nginx and HAProxy: it names the version and its bytes, in one request for each chunk.
func (t *testbed) fetchRows(target *frontend, from, to int64) error {
	deadline := time.Now().Add(requestTimeout)
	target.connectionSlots <- struct{}{}
	defer func() { <-target.connectionSlots }()
	for from < to {
		request, end := httpcodec.Request{Method: http.MethodGet}, to
		if target.isGateway {
			request.URI = formatRowsPath(from, to)
		} else {
			chunk := t.chunks[from/t.rowCount]
			request.URI, end = workerapi.GetVersionPath(chunk.Version), min(to, chunk.Chunk.End)
			request.Fields = []httpcodec.Field{{Name: "Range", Value: fmt.Sprintf("bytes=%d-%d", (from-chunk.Chunk.Start)*rowSize, (end-chunk.Chunk.Start)*rowSize-1)}}
		}
		if err := target.pool.verifyAnswer(&request, t.content[from*rowSize:end*rowSize], deadline); err != nil {
			return fmt.Errorf("%s: %s: %w", target.name, request.URI, err)
		}
		from = end
	}
	return nil
}

func formatRowsPath(from, to int64) string {
	return fmt.Sprintf("/v1/datasets/%s/rows?from=%d&to=%d", datasetName, from, to)
}
