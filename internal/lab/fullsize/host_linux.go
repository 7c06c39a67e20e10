package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/fathom-archive/chunksched/internal/base/childprocess"
	"github.com/fathom-archive/chunksched/internal/lab/bench/httporigin"
	"github.com/fathom-archive/chunksched/internal/lab/inventory"
	"github.com/fathom-archive/chunksched/internal/lab/s3mock"
	"github.com/fathom-archive/chunksched/internal/lab/sitenetwork"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// mountVariable is set in the run of the program that has its own /etc/hosts.
const mountVariable = "FULLSIZE_HAS_MOUNTS"

// hostRun is one machine's part of a run.
type hostRun struct {
	*kit
	address                        string
	dataDirectory, resultDirectory string

	mutex sync.Mutex
	// processes is by node name.
	processes map[string]*exec.Cmd
}

// runHost returns once the bench host has finished. It stops every node, and removes their data.
func runHost(ctx context.Context, kitDirectory, address, resultDirectory, temporaryDirectory string) error {
	k, err := loadKit(kitDirectory)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(k.hosts, func(host inventory.Host) bool { return host.Address == address }) {
		return fmt.Errorf("%s has no host with the address %q", k.getPath(hostsFile), address)
	}
	if len(k.mirrors) > 0 && os.Getenv(mountVariable) == "" {
		return sitenetwork.RunAgain(ctx, 0, mountVariable)
	}
	h := &hostRun{
		kit:             k,
		address:         address,
		resultDirectory: filepath.Join(resultDirectory, address),
		processes:       map[string]*exec.Cmd{},
	}
	if err := os.MkdirAll(h.resultDirectory, 0o755); err != nil {
		return err
	}
	if h.dataDirectory, err = os.MkdirTemp(temporaryDirectory, "chunksched-fullsize-"); err != nil {
		return err
	}
	err = h.runRoles(ctx)
	inventory.KillProcesses(h.processes)
	return errors.Join(err, os.RemoveAll(h.dataDirectory))
}

func (h *hostRun) runRoles(ctx context.Context) error {
	if err := h.resolveOriginName(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	if slices.Contains(h.mirrors, h.address) {
		if err := h.startMirror(ctx); err != nil {
			return err
		}
	}
	for _, node := range h.selectOwn(h.ListNodes()) {
		if err := h.startNode(node); err != nil {
			return err
		}
	}
	// No task ends another, because the other hosts need this one's nodes until the end.
	var tasks errgroup.Group
	background.Go(func() { h.writeSamples(ctx) })
	if h.address == h.benchAddress {
		tasks.Go(func() error { return h.runBenchmark(ctx) })
	}
	start, err := h.waitForProgress(ctx, func(p progress) bool { return p.StartUnix != 0 })
	if err == nil && start.StartUnix != 0 {
		tasks.Go(func() error { return h.sendLoad(ctx, start.StartUnix) })
		background.Go(func() { h.injectFaults(ctx, time.Unix(start.StartUnix, 0)) })
	}
	if err == nil {
		_, err = h.waitForProgress(ctx, func(progress) bool { return false })
	}
	if err != nil {
		cancel()
	}
	return errors.Join(err, tasks.Wait())
}

func (h *hostRun) selectOwn(nodes []inventory.Node) []inventory.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node inventory.Node) bool { return node.Address != h.address })
}

// resolveOriginName replaces /etc/hosts in the process's own mount namespace.
func (h *hostRun) resolveOriginName() error {
	if len(h.mirrors) == 0 {
		return nil
	}
	path := filepath.Join(h.dataDirectory, hostsFile)
	err := os.WriteFile(
		path,
		fmt.Appendf(nil, "127.0.0.1 localhost\n%s %s\n", h.findOrigin(h.address), mirroredOriginName),
		0o644,
	)
	if err == nil {
		err = unix.Mount(path, "/etc/hosts", "", unix.MS_BIND, "")
	}
	if err != nil {
		return fmt.Errorf("resolve %s to a mirror: %w", mirroredOriginName, err)
	}
	return nil
}

func (h *hostRun) startMirror(ctx context.Context) error {
	primaryURL := &url.URL{Scheme: "http", Host: joinAddress(h.benchAddress, originPort)}
	handler, err := httporigin.NewMirror(primaryURL, h.Scenario.OriginFirstByte, func(err error) { log.Print(err) })
	if err != nil {
		return err
	}
	return startServer(ctx, joinAddress(h.address, originPort), handler)
}

// startServer serves until ctx ends.
func startServer(ctx context.Context, address string, handler http.Handler) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() { _ = server.Serve(listener) }() // It returns after Close.
	return nil
}

func (h *hostRun) startNode(node inventory.Node) error {
	command, err := h.BuildCommand(h.getPath(nodeProgram), node, h.dataDirectory)
	if err != nil {
		return err
	}
	if node.Role == pki.RoleScheduler {
		command.Args = append(
			command.Args,
			"--origin",
			httporigin.BucketURL,
			"--archive",
			"http://"+joinAddress(h.benchAddress, archivePort),
		)
		command.Env = append(command.Env, s3mock.ListClientVariables(h.getOriginEndpoint())...)
	}
	return h.startProcess(node.Name, command)
}

func (h *hostRun) startProcess(name string, command *exec.Cmd) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	command.SysProcAttr = childprocess.NewAttributes()
	err := inventory.StartWithLog(command, filepath.Join(h.resultDirectory, "logs"), name, (*exec.Cmd).Start)
	if err == nil {
		h.processes[name] = command
	}
	return err
}
