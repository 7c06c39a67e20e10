package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/lab/bench"
	"github.com/fathom-archive/chunksched/internal/lab/bench/httporigin"
	"github.com/fathom-archive/chunksched/internal/lab/inventory"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// The result files of the bench host, and that of each gateway's host.
const reportFile, breakdownFile, loadFile = "report.json", "breakdown.json", "load.json"

const (
	// minSetupTime, and setupTimePerChunk more, let every share subscribe and receive a snapshot before the warmup.
	minSetupTime, setupTimePerChunk = 5 * time.Second, 200 * time.Microsecond
	// lingerTime lets the shares make their last calls, and every host see the end.
	lingerTime = 5 * time.Second
	// loadStep is the resolution of the query rate, and the period of a row of its report.
	loadStep = 10 * time.Second
)

// getWorkload returns the scenario without its faults. The bench host sends each gateway one query a second.
func (k *kit) getWorkload() *scenario.Scenario {
	spec := *k.Scenario
	spec.Queries.Rate = float64(spec.Gateways)
	spec.Events = slices.DeleteFunc(slices.Clone(spec.Events), func(event scenario.Event) bool {
		return !event.Action.IsWorkload() || event.Action == scenario.SetQueryRate
	})
	return &spec
}

// listRates returns the query rate at the start of each whole step of the scenario.
func listRates(spec *scenario.Scenario) (rates []int) {
	rate, timeline := spec.Queries.Rate, spec.BuildTimeline()
	for at := time.Duration(0); at == 0 || at+loadStep <= spec.Duration+spec.Settle; at += loadStep {
		for ; len(timeline) > 0 && timeline[0].At <= at; timeline = timeline[1:] {
			if timeline[0].Action == scenario.SetQueryRate {
				rate = timeline[0].Rate
			}
		}
		rates = append(rates, max(1, int(rate)))
	}
	return rates
}

func (h *hostRun) writeResult(name string, value any) error {
	text, err := json.Marshal(value)
	return errors.Join(err, os.WriteFile(filepath.Join(h.resultDirectory, name), text, 0o644))
}

// runBenchmark serves the archive, the origin and the run's progress, and publishes the scenario's changes.
func (h *hostRun) runBenchmark(ctx context.Context) error {
	var current atomic.Pointer[progress]
	current.Store(&progress{})
	err := startServer(
		ctx,
		joinAddress(h.address, progressPort),
		http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(response).Encode(current.Load()) // The host asks again.
		}),
	)
	if err != nil {
		return err
	}
	err = h.measure(ctx, func(start time.Time) { current.Store(&progress{StartUnix: start.Unix()}) })
	ctxtime.Sleep(ctx, lingerTime)
	current.Store(&progress{IsFinished: true})
	ctxtime.Sleep(ctx, lingerTime)
	return err
}

func (h *hostRun) describeCluster() (_ *bench.External, err error) {
	cluster := &bench.External{
		ClientConfigPath: h.GetClientConfigPath(), FaultsPath: filepath.Join(h.resultDirectory, faultsFile),
		OriginListen: joinAddress(h.address, originPort), OriginURL: httporigin.BucketURL,
	}
	for _, node := range h.Gateways {
		cluster.GatewaySites = append(cluster.GatewaySites, h.Scenario.Sites[node.Site].Name)
	}
	for _, node := range h.Schedulers {
		token, err := h.CreateToken(pki.Identity{Role: pki.RoleGateway, Name: "observer-of-" + node.Name})
		if err != nil {
			return nil, err
		}
		cluster.ObserverTokens = append(cluster.ObserverTokens, token)
		cluster.SchedulerMetricsURLs = append(
			cluster.SchedulerMetricsURLs,
			"http://"+node.GetMetricsAddress()+"/metrics",
		)
	}
	cluster.Client, err = h.LoadClientConfig()
	return cluster, err
}

func (h *hostRun) measure(ctx context.Context, announceStart func(time.Time)) error {
	// Unlike the benchmark's origin, the archive must answer from the schedulers' start on.
	archive := exec.Command(h.getPath(nodeProgram), "origin", "--plain-http",
		"--data-dir", filepath.Join(h.dataDirectory, "archive"), "--listen", joinAddress(h.address, archivePort))
	if err := h.startProcess("archive", archive); err != nil {
		return err
	}
	cluster, err := h.describeCluster()
	if err != nil {
		return err
	}
	if err := inventory.WaitUntilReady(ctx, h.ListNodes(), startTimeout); err != nil {
		return err
	}
	result, err := bench.Run(ctx, h.getWorkload(), bench.Options{
		Binary: h.getPath(
			nodeProgram,
		),
		Directory:  h.dataDirectory,
		Progress:   os.Stderr,
		BreaksDown: true,
		External:   cluster,
		ScheduleStart: func(chunkCount int) (time.Time, error) {
			start := time.Now().
				Add(minSetupTime + time.Duration(chunkCount)*setupTimePerChunk + h.Scenario.Warmup).
				Truncate(time.Second)
			announceStart(start)
			return start, h.writeFaults(cluster.FaultsPath, start)
		},
	})
	if err != nil {
		return err
	}
	return errors.Join(h.writeResult(reportFile, result.Report), h.writeResult(breakdownFile, result.Breakdown),
		result.Verdict.Err(), result.Verdict.Queries.CheckSent())
}

// sendLoad queries the host's own gateways, if it has any. Each host with gateways sends an equal share.
func (h *hostRun) sendLoad(ctx context.Context, startUnix int64) (err error) {
	var senders []string
	for _, node := range h.Gateways {
		if !slices.Contains(senders, node.Address) {
			senders = append(senders, node.Address)
		}
	}
	share := bench.Share{
		Number: slices.Index(senders, h.address) + 1, Count: len(senders),
		StartUnix: startUnix, Rates: listRates(h.Scenario), StepSeconds: int(loadStep.Seconds()),
		FaultsPath: filepath.Join(h.dataDirectory, faultsFile),
	}
	if share.Number == 0 {
		return nil
	}
	if err := h.writeFaults(share.FaultsPath, time.Unix(startUnix, 0)); err != nil {
		return err
	}
	if share.Client, err = h.LoadClientConfig(); err != nil {
		return err
	}
	share.Client.Gateways = inventory.ListGatewayURLs(h.selectOwn(h.Gateways))
	if share.ObserverToken, err = h.CreateToken(
		pki.Identity{Role: pki.RoleGateway, Name: fmt.Sprint("share-", share.Number)},
	); err != nil {
		return err
	}
	report, err := bench.RunShare(ctx, h.getWorkload(), share)
	if err != nil {
		return fmt.Errorf("send share %d of the load: %w", share.Number, err)
	}
	return errors.Join(h.writeResult(loadFile, report), report.Err())
}
