package controlbench

import (
	"context"
	"crypto/tls"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const drainCheckInterval = time.Second

type workerAction string

const (
	// actionCreate only prepares a worker, because its copies take longer than a scheduler waits for it.
	actionCreate workerAction = "create"
	// actionWait names no worker. The host writes a line once all are created.
	actionWait workerAction = "wait"
	// actionStart registers a new session with the command's limits. A known
	// worker keeps its replicas.
	actionStart workerAction = "start"
	// actionSuspend disconnects a worker that will start again; actionRemove, one that will not.
	actionSuspend workerAction = "suspend"
	actionRemove  workerAction = "remove"
	actionDrain   workerAction = "drain"
)

// workerCommand is one message of a worker host's input.
type workerCommand struct {
	Action         workerAction
	Name, Operator string
	Capacity       int64
	DownloadBudget float64
	// Seed and Copies apply to a worker's first start.
	Seed   uint64
	Copies []heldCopy
}

func (c workerCommand) buildSpec(address string) *pb.WorkerSpec {
	return &pb.WorkerSpec{Address: address, Capacity: c.Capacity, DownloadBudget: c.DownloadBudget, FeatureLevel: nodeprotocol.FeatureLevel}
}

// workerHost runs many workers behind one listener.
type workerHost struct {
	authority *pki.Authority
	address   string
	// credentials maps the name of each running worker to its *pki.Credentials.
	credentials      sync.Map
	workers, leaving map[string]*worker
	// created maps the name of each worker that has not started to its *worker, once creators have finished.
	created  sync.Map
	creators errgroup.Group
	output   io.Writer
}

// RunWorkerHost is the child process of Run. It writes its address to output, and runs the
// workers that input describes, with certificates from the CA in pkiDirectory, until input or ctx ends.
func RunWorkerHost(ctx context.Context, pkiDirectory string, input io.Reader, output io.Writer) error {
	authority, err := pki.LoadAuthority(pkiDirectory)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	host := &workerHost{authority: authority, address: listener.Addr().String(), output: output, workers: map[string]*worker{}, leaving: map[string]*worker{}}
	host.creators.SetLimit(runtime.GOMAXPROCS(0))
	if _, err := fmt.Fprintln(output, host.address); err != nil {
		return errors.Join(err, listener.Close())
	}
	probes := http.NewServeMux()
	probes.HandleFunc(workerapi.ProbePath, func(http.ResponseWriter, *http.Request) {})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return httpserver.Serve(ctx, listener, httpserver.Config{Handler: probes, TLS: &tls.Config{GetConfigForClient: host.selectTLS, MinVersion: tls.VersionTLS13}})
	})
	group.Go(func() error { return host.runCommands(ctx, input) })
	if err := group.Wait(); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// selectTLS answers a probe with the certificate of the worker that its SNI names.
func (h *workerHost) selectTLS(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	credentials, isRunning := h.credentials.Load(strings.TrimSuffix(hello.ServerName, "."+string(pki.RoleWorker)))
	if !isRunning {
		return nil, fmt.Errorf("no running worker has the server name %q", hello.ServerName)
	}
	return credentials.(*pki.Credentials).ServerTLS(pki.RoleScheduler), nil
}

func (h *workerHost) runCommands(ctx context.Context, input io.Reader) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	commands := make(chan workerCommand)
	go func() {
		for decoder := gob.NewDecoder(input); ctx.Err() == nil; {
			var command workerCommand
			if err := decoder.Decode(&command); err != nil {
				cancel(err)
			}
			select {
			case commands <- command:
			case <-ctx.Done():
			}
		}
	}()
	for ticks := time.Tick(drainCheckInterval); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case command := <-commands:
			if err := h.runCommand(command); err != nil {
				cancel(err)
			}
		case <-ticks:
			for name, leaving := range h.leaving {
				if leaving.isDrained() {
					h.stopWorker(name, true)
				}
			}
		}
	}
	return context.Cause(ctx)
}

func (h *workerHost) runCommand(command workerCommand) error {
	target := h.workers[command.Name]
	switch {
	case command.Action == actionCreate:
		h.creators.Go(func() error {
			created, err := h.createWorker(command)
			h.created.Store(command.Name, created)
			return err
		})
	case command.Action == actionWait:
		if err := h.creators.Wait(); err != nil {
			return err
		}
		_, err := fmt.Fprintln(h.output, actionWait)
		return err
	case command.Action == actionStart:
		return h.startWorker(command)
	case target == nil:
		return fmt.Errorf("action %q names the unknown worker %q", command.Action, command.Name)
	case command.Action == actionDrain:
		h.leaving[command.Name] = target
		target.runEvent(func(now time.Duration) { target.logic.SetLeaving(true, now) })
	default:
		h.stopWorker(command.Name, command.Action == actionRemove)
	}
	return nil
}

func (h *workerHost) createWorker(command workerCommand) (*worker, error) {
	credentials, err := h.authority.Issue(pki.Identity{Role: pki.RoleWorker, Name: command.Name, Operator: command.Operator})
	if err != nil {
		return nil, err
	}
	return newWorker(credentials, command.buildSpec(h.address), command)
}

func (h *workerHost) startWorker(command workerCommand) (err error) {
	target := h.workers[command.Name]
	if target != nil {
		target.stopNode()
		target.logic.SetSpec(command.buildSpec(h.address), time.Since(target.createdAt))
	} else if created, isCreated := h.created.LoadAndDelete(command.Name); isCreated {
		target = created.(*worker)
	} else if target, err = h.createWorker(command); err != nil {
		return err
	}
	h.workers[command.Name] = target
	h.credentials.Store(command.Name, target.credentials)
	target.start()
	return nil
}

func (h *workerHost) stopWorker(name string, isPermanent bool) {
	h.credentials.Delete(name)
	h.workers[name].stopNode()
	if isPermanent {
		delete(h.workers, name)
		delete(h.leaving, name)
	}
}
