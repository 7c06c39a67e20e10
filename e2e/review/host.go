package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/fathom-archive/chunksched/internal/base/childprocess"
	"github.com/fathom-archive/chunksched/internal/lab/workerfiles"
)

// process is a node on this machine. One goroutine starts it and injects its faults.
type process struct {
	*run
	node
	directory string
	command   *exec.Cmd
	exited    chan struct{}
	// isStopping means that an exit is expected.
	isStopping atomic.Bool
	// proxyFault holds the kind of fault that the node's proxies inject, as a string.
	proxyFault atomic.Value
	// budgetMeter counts downloads and uploads to peers.
	budgetMeter   meter
	responseBytes atomic.Int64
	// s3 is nil unless the node is an S3 origin.
	s3 *minio.Client
}

func (r *run) runHost(ctx context.Context, host, dataDirectory string) {
	const shutdownDelay = 10 * time.Second
	ctx, cancel := context.WithDeadline(ctx, r.startedAt.Add(r.Duration+settleDuration+shutdownDelay))
	defer cancel()
	var tasks sync.WaitGroup
	for _, n := range r.Nodes {
		if n.Host != host {
			continue
		}
		p := &process{run: r, node: n, directory: filepath.Join(dataDirectory, n.Name)}
		p.proxyFault.Store("")
		if n.Role == "worker" {
			p.startProxies()
		} else if n.Role == "origin" && r.SeaweedFSBinary != "" {
			p.startS3Proxy(ctx)
		}
		tasks.Go(func() { p.watchFiles(ctx) })
		tasks.Go(func() { p.runFaults(ctx) })
	}
	tasks.Wait()
}

func (p *process) buildArguments() []string {
	arguments := []string{p.Role, "--data-dir", p.directory, "--listen", p.getListenAddress(0)}
	switch p.Role {
	case "scheduler":
		originAddress := p.listNodes("origin")[0].getAddress(0)
		if p.SeaweedFSBinary == "" {
			arguments = append(arguments, "--origin", "https://"+originAddress)
		} else {
			arguments = append(arguments, "--origin", "s3://"+s3Bucket, "--s3-endpoint", "http://"+originAddress, "--s3-part-size", "5MiB", "--s3-url-lifetime", "3s")
		}
		return append(arguments, "--credentials", p.getClusterPath(p.Name), "--advertise-address", p.getAddress(0),
			"--peers", p.formatSchedulers(), "--set", "origin_budget="+p.OriginBudget,
			"--set", "cycle="+cycle.String(), "--set", "heartbeat_interval=1s", "--set", "repair_delay=8s",
			"--set", "grace_window="+graceWindow.String(), "--set", "max_query_duration="+maxQueryDuration.String())
	case "worker":
		arguments = append(arguments, "--capacity", fmt.Sprint(workerCapacity, "B"), "--download-budget", fmt.Sprint(downloadBudget, "B/s"),
			"--advertise-address", p.getAddress(answerProxyOffset))
	}
	if p.HasFaults {
		arguments = append(arguments, "--upload-limit", fmt.Sprint(uploadLimit, "B/s"), "--schedulers", fmt.Sprint("127.0.0.1:", p.Port+controlProxyOffset))
	}
	return append(arguments, "--join", p.Token)
}

func (p *process) getListenAddress(portOffset int) string {
	if p.Host == "127.0.0.1" {
		return p.getAddress(portOffset)
	}
	return fmt.Sprint("0.0.0.0:", p.Port+portOffset)
}

func (p *process) startProcess() error {
	binary, arguments := p.Binary, p.buildArguments()
	switch {
	case p.s3 != nil:
		binary, arguments = p.SeaweedFSBinary, p.buildSeaweedFSArguments()
	case p.OldBinary != "" && p.getTime() < p.UpgradeAt:
		binary = p.OldBinary
	case p.Role == "worker":
		arguments = append(arguments, "--site", p.Site, "--download-proxy", fmt.Sprint("http://127.0.0.1:", p.Port+downloadProxyOffset))
	case p.Role == "gateway":
		arguments = append(arguments, "--site", p.Site)
	}
	if err := os.MkdirAll(p.directory, 0o700); err != nil {
		return err
	}
	logFile, err := os.OpenFile(filepath.Join(p.outputDirectory, p.Name+".log"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command, exited := exec.Command(binary, arguments...), make(chan struct{})
	command.Stderr, command.SysProcAttr = logFile, childprocess.NewAttributes()
	command.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID="+s3AccessKey, "AWS_SECRET_ACCESS_KEY="+s3SecretKey)
	if p.Overloads && p.Role == "gateway" {
		command.Env = append(command.Env, "GOMAXPROCS=1")
	}
	if err := command.Start(); err != nil {
		return err
	}
	p.command, p.exited = command, exited
	p.isStopping.Store(false)
	go func() {
		defer close(exited)
		_ = command.Wait() // ProcessState has the result.
		if !p.isStopping.Load() {
			p.recordFailure(p.Name, errors.New(command.ProcessState.String()))
		}
	}()
	return nil
}

func (p *process) stopProcess(signal syscall.Signal) {
	p.isStopping.Store(true)
	_ = p.command.Process.Signal(signal) // An earlier exit is already recorded.
	<-p.exited
}

func (p *process) runFaults(ctx context.Context) {
	if err := p.startProcess(); err != nil {
		p.recordFailure(p.Name, err)
		return
	}
	launchedAt := p.getTime()
	for _, f := range p.Faults {
		if f.Node != p.Name || f.At < launchedAt {
			continue
		}
		if !sleepFor(ctx, f.At-p.getTime()) {
			break
		}
		// The first event survives a power loss, and the second has the real duration.
		p.writeEvent(event{Fault: &f, Counters: map[string]int{"fault " + p.Role + " " + f.Kind: 1}})
		p.recordFailure(f.Kind+" of "+p.Name, p.injectFault(ctx, f))
		f.Duration = p.getTime() - f.At
		p.writeEvent(event{Fault: &f})
	}
	<-ctx.Done()
	p.stopProcess(syscall.SIGKILL)
}

func (p *process) injectFault(ctx context.Context, f fault) error {
	ctx, cancel := context.WithTimeout(ctx, f.Duration)
	defer cancel()
	signal, oldDirectory := syscall.SIGKILL, p.directory+".old"
	var err error
	switch f.Kind {
	case "kill":
	case "terminate":
		signal = syscall.SIGTERM
	case "kill-in-build":
		p.waitForPartialFile(ctx)
	case "empty-disk":
		p.stopProcess(signal)
		err = errors.Join(p.removeCopies(), os.RemoveAll(p.directory))
	case "old-disk":
		p.stopProcess(signal)
		err = errors.Join(os.RemoveAll(oldDirectory), exec.Command("cp", "-a", p.directory, oldDirectory).Run(), p.startProcess())
		<-ctx.Done()
		p.stopProcess(signal)
		err = errors.Join(err, p.removeCopies(), os.RemoveAll(p.directory), os.Rename(oldDirectory, p.directory), exec.Command("sync", "-f", p.directory).Run())
	case "vanish-disk":
		err = p.removeCopies()
		for _, name := range []string{"metadata", "trees", "partial", "resume"} {
			err = errors.Join(err, os.RemoveAll(filepath.Join(p.directory, name)))
		}
		<-ctx.Done()
	case "misreport-spec-limits", "misreport-spec-size":
		// Only a starting worker sends its spec.
		p.stopProcess(signal)
		p.proxyFault.Store(f.Kind)
		err = p.startProcess()
		<-ctx.Done()
		p.proxyFault.Store("")
	case "pause":
		err = p.command.Process.Signal(syscall.SIGSTOP)
		<-ctx.Done()
		return errors.Join(err, p.command.Process.Signal(syscall.SIGCONT))
	case "hang-disk":
		return p.injectSystemCalls(ctx, "fsync,fdatasync", "delay_enter=600s")
	case "fail-disk":
		return p.injectSystemCalls(ctx, "fsync,fdatasync,pread64,pwrite64", "error=EIO")
	case "corrupt-copies":
		return p.corruptFiles("chunks")
	case "corrupt-trees":
		return p.corruptFiles("trees")
	default:
		p.proxyFault.Store(f.Kind)
		<-ctx.Done()
		p.proxyFault.Store("")
		return nil
	}
	p.stopProcess(signal)
	<-ctx.Done()
	return errors.Join(err, p.startProcess())
}

// removeCopies takes them from the worker at once, and keeps them until watchFiles has seen the newest.
func (p *process) removeCopies() error {
	if p.Role != "worker" {
		return nil
	}
	removedDirectory := p.directory + ".removed"
	time.AfterFunc(watchDelay, func() { p.recordFailure(p.Name, os.RemoveAll(removedDirectory)) })
	err := os.MkdirAll(filepath.Join(removedDirectory, "metadata"), 0o755)
	for _, path := range p.listFiles("metadata/*") {
		err = errors.Join(err, os.WriteFile(filepath.Join(removedDirectory, "metadata", filepath.Base(path)), nil, 0o644))
	}
	return errors.Join(err, os.Rename(filepath.Join(p.directory, "chunks"), filepath.Join(removedDirectory, "chunks")))
}

func (p *process) injectSystemCalls(ctx context.Context, calls, effect string) error {
	tracer := exec.CommandContext(ctx, "strace", "-f", "-qq", "-o", os.DevNull, "-p", strconv.Itoa(p.command.Process.Pid),
		"-e", "trace="+calls, "-e", "inject="+calls+":"+effect)
	output, err := tracer.CombinedOutput()
	if ctx.Err() != nil {
		return nil
	}
	return errors.Join(err, fmt.Errorf("strace ended early: %s", output))
}

func (p *process) listFiles(pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(p.directory, pattern))
	return paths
}

func (p *process) waitForPartialFile(ctx context.Context) {
	for sleepFor(ctx, 2*time.Millisecond) {
		if len(p.listFiles("partial/[0-9]*")) > 0 {
			p.addCount("kills with a partial file", 1)
			return
		}
	}
}

func (p *process) corruptFiles(subdirectory string) (err error) {
	for _, path := range p.listFiles(subdirectory + "/[0-9]*") {
		file, openErr := os.OpenFile(path, os.O_WRONLY, 0)
		if openErr != nil {
			continue
		}
		info, _ := file.Stat()
		_, writeErr := file.WriteAt([]byte("0000"), info.Size()/2)
		err = errors.Join(err, writeErr, file.Close())
	}
	return err
}

// watchFiles records the copies of a worker, with its usage, and the objects of an origin.
func (p *process) watchFiles(ctx context.Context) {
	known, sampledAt := map[string]bool{}, p.getTime()
	p.addCount("partial files at a host's start", len(p.listFiles("partial/[0-9]*")))
	for sleepFor(ctx, 200*time.Millisecond) {
		paths, err := p.listChunkFiles(ctx)
		if err != nil {
			continue
		}
		current, diskBytes := map[string]bool{}, int64(0)
		for name, path := range paths {
			current[name] = known[name] || p.recordFile(name, path)
		}
		for name, isRecorded := range known {
			if isRecorded && !current[name] {
				p.writeEvent(event{File: &fileEvent{Node: p.Name, Name: name}})
			}
		}
		known = current
		for _, path := range append(p.listFiles("chunks/*"), p.listFiles("partial/*")...) {
			info, err := os.Stat(path)
			if err == nil && !strings.HasSuffix(path, ".patch") {
				diskBytes += info.Size()
			}
		}
		if p.Role == "worker" {
			usage := &usageEvent{Node: p.Name, StartedAt: sampledAt, DiskBytes: diskBytes}
			sampledAt = p.getTime()
			usage.BudgetBytes, usage.PeakCycleBytes = p.budgetMeter.takeSample()
			if p.HasFaults {
				usage.ResponseBytes = p.responseBytes.Swap(0)
			}
			p.writeEvent(event{Usage: usage})
		}
	}
}

// listChunkFiles returns the paths of a worker's copies by version, or of an origin's objects by name.
func (p *process) listChunkFiles(ctx context.Context) (paths map[string]string, err error) {
	paths = map[string]string{}
	objectPaths := p.listFiles("objects/*/*")
	if p.s3 != nil {
		objectPaths, err = p.listS3Objects(ctx)
	}
	for _, path := range objectPaths {
		paths[filepath.Base(path)] = path
	}
	for _, directory := range []string{p.directory + ".removed", p.directory} {
		chunkPaths, listErr := workerfiles.ListChunkPaths(directory)
		err = errors.Join(err, listErr)
		for version, path := range chunkPaths {
			if _, err := os.Lstat(path); err == nil {
				paths[strconv.FormatUint(version, 10)] = path
			}
		}
	}
	return paths, err
}

func (p *process) recordFile(name, path string) bool {
	readFile := os.ReadFile
	if p.s3 != nil {
		readFile = p.readS3Object
	}
	data, err := readFile(path)
	if err == nil {
		p.writeEvent(event{File: &fileEvent{p.Name, name, computeSHA256(data)}})
	}
	return err == nil
}
