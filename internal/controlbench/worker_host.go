package controlbench

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/httpserver"
	"github.com/fathom-archive/chunksched/internal/pki"
	"github.com/fathom-archive/chunksched/internal/workerapi"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	drainCheckInterval = time.Second
	// maxStartingWorkers paces a fleet's start, because all handshakes, of both
	// sides, use the cores of one machine.
	maxStartingWorkers = 400
)

type workerAction string

const (
	// actionStart registers a new session with the command's limits. A known
	// worker keeps its replicas.
	actionStart workerAction = "start"
	// actionSuspend disconnects a worker that will start again; actionRemove, one that will not.
	actionSuspend workerAction = "suspend"
	actionRemove  workerAction = "remove"
	actionDrain   workerAction = "drain"
)

// workerCommand is one line of a worker host's input.
type workerCommand struct {
	Action         workerAction
	Name, Operator string
	Capacity       int64
	DownloadBudget float64
}

// workerHost runs many workers behind one listener.
type workerHost struct {
	authority *pki.Authority
	address   string
	// credentials maps the name of each running worker to its *pki.Credentials.
	credentials      sync.Map
	workers, leaving map[string]*worker
	// starting holds the workers that may not be connected yet.
	starting []*worker
}

// RunWorkerHost is the child process of Run. It runs the workers that input
// describes, with certificates from the CA in pkiDirectory, until input or ctx ends.
func RunWorkerHost(ctx context.Context, pkiDirectory string, input io.Reader) error {
	authority, err := pki.LoadAuthority(pkiDirectory)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	host := &workerHost{authority: authority, address: listener.Addr().String(), workers: map[string]*worker{}, leaving: map[string]*worker{}}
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
		for decoder := json.NewDecoder(input); ctx.Err() == nil; {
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
			if err := h.runCommand(ctx, command); err != nil {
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

func (h *workerHost) runCommand(ctx context.Context, command workerCommand) error {
	target := h.workers[command.Name]
	switch {
	case command.Action == actionStart:
		return h.startWorker(ctx, command)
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

func (h *workerHost) startWorker(ctx context.Context, command workerCommand) error {
	for len(h.starting) >= maxStartingWorkers {
		if err := sleep(ctx, statusPollInterval); err != nil {
			return err
		}
		h.starting = slices.DeleteFunc(h.starting, func(started *worker) bool { return !started.isStarting() })
	}
	spec := &pb.WorkerSpec{Address: h.address, Capacity: command.Capacity, DownloadBudget: command.DownloadBudget}
	target := h.workers[command.Name]
	if target != nil {
		target.stopNode()
		target.logic.SetSpec(spec, time.Since(target.createdAt))
	} else {
		credentials, err := h.authority.Issue(pki.Identity{Role: pki.RoleWorker, Name: command.Name, Operator: command.Operator})
		if err != nil {
			return err
		}
		if target, err = newWorker(credentials, spec); err != nil {
			return err
		}
		h.workers[command.Name] = target
	}
	h.credentials.Store(command.Name, target.credentials)
	target.start()
	h.starting = append(h.starting, target)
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
