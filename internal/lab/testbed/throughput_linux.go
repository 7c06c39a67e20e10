package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/lab/report"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// followedRate is how many appends a second are timed until the gateways list them.
	followedRate = 10
	// drainTimeout is how long the appends may last beyond their step.
	drainTimeout = 45 * time.Second
)

// appendLoad sends appends of one row in an open loop. Its client has no delay to any scheduler.
type appendLoad struct {
	*testbed
	datasetCount int64
	duration     time.Duration
	onlySubmits  bool
	profilePath  string
	nextKey      int64
}

// stepResult has the outcomes of the appends at one rate.
type stepResult struct {
	mutex                sync.Mutex
	acknowledged, served []float64
	failureCount         int
	firstFailure         error
}

func newThroughputCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "throughput",
		Short: "Offer appends of one row at each rate, through the Go client",
		Args:  cobra.NoArgs,
	}
	var load appendLoad
	flags := command.Flags()
	rates := flags.Int64Slice("rates", []int64{200, 1000}, "appends per second, one `RATE,...` for each step")
	flags.DurationVar(&load.duration, "duration", 20*time.Second, "the `DURATION` of each step")
	flags.Int64Var(&load.datasetCount, "datasets", 100, "the `COUNT` of datasets")
	flags.StringVar(&load.profilePath, "profile", "", "write the CPU profile of scheduler-1 in the last step to `FILE`")
	flags.BoolVar(
		&load.onlySubmits,
		"submit",
		false,
		"submit existing objects by URL, size and SHA-256, instead of putting them",
	)
	return bindExperiment(command, options{workerCount: 30}, func(ctx context.Context, t *testbed) error {
		if load.datasetCount < 1 {
			return fmt.Errorf("--datasets is %d: expected at least 1", load.datasetCount)
		}
		load.testbed = t
		var creations errgroup.Group
		for index := range load.datasetCount {
			creations.Go(func() error {
				_, err := t.client.CreateDataset(ctx, &pb.Dataset{Name: load.getDataset(index)})
				return err
			})
		}
		err := creations.Wait()
		for _, rate := range *rates {
			if err == nil {
				err = load.runStep(ctx, rate)
			}
		}
		return err
	})
}

func (l *appendLoad) getDataset(key int64) string { return fmt.Sprint("head-", key%l.datasetCount) }

func (l *appendLoad) appendRow(ctx context.Context, key int64) (err error) {
	row := buildRow(key)
	if l.onlySubmits {
		chunk := &pb.ChunkSpec{
			Start:  key,
			End:    key + 1,
			Url:    fmt.Sprint(originURL, rowDirectory, key),
			Size:   int64(len(row)),
			Sha256: computeSHA256(row),
		}
		_, err = l.client.Submit(ctx, l.getDataset(key), []*pb.ChunkSpec{chunk}, client.ChangeOptions{})
	} else {
		_, err = l.client.Put(
			ctx,
			l.getDataset(key),
			client.Object{Start: key, End: key + 1, Content: bytes.NewReader(row), Size: int64(len(row))},
			client.PutOptions{},
		)
	}
	return err
}

// record adds the seconds since scheduledAt to samples, unless there is an error.
func (r *stepResult) record(samples *[]float64, scheduledAt time.Time, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		*samples = append(*samples, time.Since(scheduledAt).Seconds())
	} else {
		r.failureCount, r.firstFailure = r.failureCount+1, cmp.Or(r.firstFailure, err)
	}
}

func (l *appendLoad) runStep(ctx context.Context, rate int64) error {
	cpuBefore, _, usageErr := l.measureSchedulers()
	l.store.takeRequestCounts()
	stepContext, cancel := context.WithTimeout(ctx, l.duration+drainTimeout)
	defer cancel()
	var result stepResult
	var appends sync.WaitGroup
	var profileErr error
	if l.profilePath != "" {
		appends.Go(func() { profileErr = l.saveProfile() })
	}
	startedAt := time.Now()
	for index := range int64(float64(rate) * l.duration.Seconds()) {
		key, scheduledAt := l.nextKey, startedAt.Add(time.Duration(index)*time.Second/time.Duration(rate))
		if l.nextKey++; !ctxtime.Sleep(ctx, time.Until(scheduledAt)) {
			break
		}
		appends.Go(func() {
			err := l.appendRow(stepContext, key)
			result.record(&result.acknowledged, scheduledAt, err)
			if err == nil && index%max(1, rate/followedRate) == 0 {
				result.record(
					&result.served,
					scheduledAt,
					l.waitUntilServed(stepContext, l.getDataset(key), key, computeSHA256(buildRow(key))),
				)
			}
		})
	}
	appends.Wait()
	cpuSeconds, residentBytes, err := l.measureSchedulers()
	fmt.Printf("%d appends/s for %s: the last ended after %.1f s\n", rate, l.duration, time.Since(startedAt).Seconds())
	fmt.Printf(
		"  until acknowledged: %s\n  until served: %s\n",
		report.Summarize(result.acknowledged),
		report.Summarize(result.served),
	)
	fmt.Printf(
		"  schedulers: %.1f CPU seconds, at most %d MB each\n  S3 requests: %v\n",
		cpuSeconds-cpuBefore,
		residentBytes/1e6,
		l.store.takeRequestCounts(),
	)
	if result.failureCount > 0 {
		fmt.Printf("  %d refused or unserved; the first: %v\n", result.failureCount, result.firstFailure)
	}
	return errors.Join(usageErr, profileErr, err, ctx.Err())
}

// saveProfile lasts as long as a step.
func (l *appendLoad) saveProfile() error {
	address := l.inventory.Schedulers[0].GetMetricsAddress()
	url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", address, l.duration.Seconds())
	response, err := gatewayClient.Get(url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	profile, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(l.profilePath, profile, 0o644)
}

// measureSchedulers returns the sum of their CPU times, and the largest resident size.
func (t *testbed) measureSchedulers() (cpuSeconds float64, residentBytes int, _ error) {
	for _, node := range t.inventory.Schedulers {
		process, err := procfs.NewProc(t.processes[node.Name].Process.Pid)
		if err != nil {
			return 0, 0, err
		}
		stat, err := process.Stat()
		if err != nil {
			return 0, 0, err
		}
		cpuSeconds, residentBytes = cpuSeconds+stat.CPUTime(), max(residentBytes, stat.ResidentMemory())
	}
	return cpuSeconds, residentBytes, nil
}
