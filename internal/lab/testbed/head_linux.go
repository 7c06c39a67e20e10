package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/lab/inventory"
	"github.com/fathom-archive/chunksched/internal/lab/report"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// A block has one key, and 10 kB.
	headRowCount, headRowSize = 20, 500
	// Each row names the kind of its call. That of the last call ends the followers.
	kindWarmup, kindAppend, kindReorganization, kindLast = "warmup", "append", "reorganization", "last"
	headWarmup                                           = 5 * time.Second
)

// headLoad has one writer for each dataset, in a process on the publisher's host, and followers on every gateway.
type headLoad struct {
	datasetCount, depth      int
	rate, reorganizationRate float64
	duration                 time.Duration
}

func getHeadDataset(index int) string { return fmt.Sprint("head-", index) }

func newHeadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "head",
		Short: "Time a writer's appends and reorganizations until a follower of each gateway has their rows",
		Args:  cobra.NoArgs,
	}
	var l headLoad
	flags := command.Flags()
	flags.IntVar(&l.datasetCount, "datasets", 50, "the `COUNT` of datasets")
	flags.Float64Var(&l.rate, "rate", 200, "the `RATE` of all datasets' calls, per second")
	flags.Float64Var(&l.reorganizationRate, "reorganizations", 2, "the `RATE` of those that are reorganizations")
	flags.IntVar(&l.depth, "depth", 200, "the `COUNT` of blocks that a reorganization replaces")
	flags.DurationVar(&l.duration, "duration", 30*time.Second, "the measured `DURATION`")
	configPath := flags.String("write-with", "", "only run the writers, with this client configuration")
	flags.Lookup("write-with").Hidden = true
	measure := bindExperiment(command, options{workerCount: 30}, l.measure).RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if l.datasetCount < 1 || l.depth < 1 || l.rate <= 0 {
			return errors.New("--datasets, --depth and --rate must be positive")
		}
		if *configPath != "" {
			return l.writeDatasets(command.Context(), *configPath)
		}
		return measure(command, arguments)
	}
	return command
}

func (l *headLoad) writeDatasets(ctx context.Context, configPath string) error {
	publisher, err := client.Open(configPath)
	if err != nil {
		return err
	}
	defer publisher.Close()
	writers := make([]*headWriter, l.datasetCount)
	var group errgroup.Group
	for index := range writers {
		group.Go(func() error {
			opened, err := publisher.OpenHeadWriter(ctx, getHeadDataset(index), "testbed", client.HeadWriterOptions{})
			writers[index] = &headWriter{HeadWriter: opened}
			// The blocks that the first reorganization replaces are separate chunks too.
			for ; err == nil && writers[index].getEndKey() < int64(l.depth); time.Sleep(l.getInterval() / 2) {
				err = writers[index].writeBlocks(ctx, kindWarmup, 0, time.Now())
			}
			if err == nil {
				_, err = opened.Flush(ctx)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	startedAt := time.Now()
	for index, writer := range writers {
		group.Go(func() error { return l.writeDataset(ctx, writer, index, startedAt) })
	}
	return group.Wait()
}

// getInterval returns the time between two calls of one writer.
func (l *headLoad) getInterval() time.Duration {
	return time.Duration(float64(l.datasetCount) / l.rate * float64(time.Second))
}

// writeDataset is an open loop: a row has the time at which its call was due.
func (l *headLoad) writeDataset(ctx context.Context, writer *headWriter, index int, startedAt time.Time) error {
	defer writer.Close()
	phase := float64(index) / float64(l.datasetCount)
	reorganizationCredit := phase
	for offset := time.Duration(phase * float64(l.getInterval())); ; offset += l.getInterval() {
		kind, depth := kindAppend, 0
		switch {
		case offset < headWarmup:
			kind = kindWarmup
		case offset >= headWarmup+l.duration:
			kind = kindLast
		default:
			if reorganizationCredit += l.reorganizationRate / l.rate; reorganizationCredit >= 1 {
				kind, depth, reorganizationCredit = kindReorganization, l.depth, reorganizationCredit-1
			}
		}
		ctxtime.Sleep(ctx, time.Until(startedAt.Add(offset)))
		if err := writer.writeBlocks(ctx, kind, depth, startedAt.Add(offset)); err != nil {
			return err
		}
		if kind == kindLast {
			_, err := writer.Flush(ctx)
			return err
		}
	}
}

type headWriter struct {
	*client.HeadWriter
	// calls has, for each block, the members that describe the call which has added it.
	calls []string
}

func (w *headWriter) getEndKey() int64 { return int64(len(w.calls)) }

// writeBlocks adds one block, and replaces at least the depth blocks before it.
func (w *headWriter) writeBlocks(ctx context.Context, kind string, depth int, dueAt time.Time) error {
	write, start := w.Append, w.getEndKey()
	if depth > 0 {
		write, start = w.Reorganize, w.FindChunkStart(w.getEndKey()-int64(depth))
	}
	var rows []byte
	w.calls = append(w.calls, fmt.Sprintf(`"kind":%q,"due":%d`, kind, dueAt.UnixNano()))
	for index := start * headRowCount; index < w.getEndKey()*headRowCount; index++ {
		rowStart := len(rows)
		key := index / headRowCount
		rows = fmt.Appendf(rows, `{"key":%d,%s,"fork":%d,"data":"`, key, w.calls[key], w.getEndKey())
		rows = fmt.Appendf(rows, "%0*x\"}\n", headRowSize-(len(rows)-rowStart)-len("\"}\n"), index)
	}
	_, err := write(
		ctx,
		client.Object{Start: start, End: w.getEndKey(), Content: bytes.NewReader(rows), Size: int64(len(rows))},
	)
	return err
}

// headSamples has the seconds until a follower had the rows of a call, by kind and gateway.
type headSamples struct {
	mutex   sync.Mutex
	seconds map[[2]string][]float64
}

func (l *headLoad) measure(ctx context.Context, t *testbed) error {
	var creations errgroup.Group
	for index := range l.datasetCount {
		creations.Go(func() error {
			_, err := t.client.CreateDataset(ctx, &pb.Dataset{Name: getHeadDataset(index)})
			return err
		})
	}
	executable, err := os.Executable()
	if err := errors.Join(creations.Wait(), err); err != nil {
		return err
	}
	number, err := t.client.GetSnapshot(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, waitTimeout+l.duration)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	samples := headSamples{seconds: map[[2]string][]float64{}}
	for gatewayIndex, url := range inventory.ListGatewayURLs(t.inventory.Gateways) {
		reader, err := client.New(client.Config{Gateways: []string{url}})
		if err != nil {
			return err
		}
		defer reader.Close()
		for index := range l.datasetCount {
			query := client.Query{Dataset: getHeadDataset(index), MinSnapshot: number}
			group.Go(func() error {
				return samples.followDataset(ctx, reader, query, t.inventory.Gateways[gatewayIndex].Name)
			})
		}
	}
	writers := exec.CommandContext(ctx, executable, slices.Concat(os.Args[1:], []string{
		"--write-with", t.inventory.GetClientConfigPath(),
	})...)
	writers.Stderr = os.Stderr
	if err := t.publisher.StartCommand(writers); err != nil {
		return err
	}
	group.Go(writers.Wait)
	if err := group.Wait(); err != nil {
		return err
	}
	for _, kind := range []string{kindAppend, kindReorganization} {
		for _, gateway := range t.inventory.Gateways {
			fmt.Printf("%s, until a follower of %s has its rows: %s\n",
				kind, gateway.Name, report.Summarize(samples.seconds[[2]string{kind, gateway.Name}]))
		}
	}
	return l.printPhases(context.WithoutCancel(ctx), t.client)
}

// printPhases samples the timelines of the last datasets' changes.
func (l *headLoad) printPhases(ctx context.Context, cluster *client.Client) error {
	const maxDatasetCount, maxChangeCount = 25, 120
	phasesByKind := map[bool]phaseSamples{false: {}, true: {}}
	for index := max(l.datasetCount-maxDatasetCount, 0); index < l.datasetCount; index++ {
		changeCount := 0
		for listed, err := range cluster.ListChanges(ctx, getHeadDataset(index), false) {
			if changeCount++; err != nil {
				return err
			} else if changeCount > maxChangeCount {
				break
			}
			if isReorganization := listed.GetRemovedCount() > 0; isReorganization || changeCount%20 == 0 {
				if err := phasesByKind[isReorganization].addChange(ctx, cluster, listed.GetId()); err != nil {
					return err
				}
			}
		}
	}
	fmt.Printf("phases of an append: %s\nphases of a reorganization: %s\n", phasesByKind[false], phasesByKind[true])
	return nil
}

// followDataset checks that the batches continue each other without a missing or repeated row.
func (s *headSamples) followDataset(
	ctx context.Context,
	reader *client.Client,
	query client.Query,
	gateway string,
) error {
	var rowCount, maxRowCount int64
	for batch, err := range reader.FollowRows(ctx, query, "") {
		if err != nil {
			return err
		}
		now, kind := time.Now(), ""
		if len(batch.Voided) > 0 {
			rowCount = batch.Voided[0].Start * headRowCount
		}
		for row := range slices.Chunk(batch.Rows, headRowSize) {
			if key := gjson.GetBytes(row, "key").Int(); key != rowCount/headRowCount {
				return fmt.Errorf("row %d of dataset %q on %s has key %d", rowCount, query.Dataset, gateway, key)
			}
			// Each call ends with one new block, which keeps the call's time in a reorganization.
			if rowCount++; rowCount%headRowCount == 0 && rowCount > maxRowCount {
				due := gjson.GetBytes(row, "due").Int()
				kind, maxRowCount = gjson.GetBytes(row, "kind").String(), rowCount
				s.mutex.Lock()
				name := [2]string{kind, gateway}
				s.seconds[name] = append(s.seconds[name], now.Sub(time.Unix(0, due)).Seconds())
				s.mutex.Unlock()
			}
		}
		if kind == kindLast {
			break
		}
	}
	return nil
}
