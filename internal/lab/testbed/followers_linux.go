package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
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
	fanOutDataset, fanOutRowSize = "chain", 500
	maxConcurrentConnects        = 64
)

// fanOut has many followers of one dataset on the last gateway. Block N is the chunk with the key N.
type fanOut struct {
	*testbed
	followerCount, stalledCount, filterCount, rowCount, blockCount int
	interval                                                       time.Duration
	gateway                                                        inventory.Node
	// selectedRows is indexed by block and filter, and arrivals by block and follower.
	selectedRows [][][]byte
	arrivals     [][]time.Time
}

func newFollowersCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "followers",
		Short: "Time each block from the first to the last follower of one gateway, and check their rows",
		Args:  cobra.NoArgs,
	}
	var f fanOut
	flags := command.Flags()
	flags.IntVar(&f.followerCount, "followers", 10_000, "the `COUNT` of followers; each needs a file descriptor")
	flags.IntVar(&f.stalledCount, "stalled", 0, "the `COUNT` of further followers, without a filter, that never read")
	flags.IntVar(&f.filterCount, "filters", 100, "the `COUNT` of distinct filters, among which the rows are divided")
	flags.IntVar(&f.rowCount, "rows", 500, "the `COUNT` of rows of 500 bytes in a block")
	flags.IntVar(&f.blockCount, "blocks", 120, "the `COUNT` of blocks")
	flags.DurationVar(&f.interval, "interval", 250*time.Millisecond, "the `DURATION` between two blocks")
	return bindExperiment(command, options{workerCount: 9}, func(ctx context.Context, t *testbed) error {
		if min(f.followerCount, f.filterCount, f.rowCount, f.blockCount) < 1 {
			return fmt.Errorf("--followers, --filters, --rows and --blocks must be positive")
		}
		f.testbed, f.gateway = t, t.inventory.Gateways[len(t.inventory.Gateways)-1]
		return f.run(ctx)
	})
}

func (f *fanOut) buildBlocks() (blocks [][]byte) {
	for key := range f.blockCount {
		block, selected := []byte(nil), make([][]byte, f.filterCount)
		for index := range f.rowCount {
			filter := index % f.filterCount
			row := fmt.Appendf(nil, `{"key":%d,"address":"0x%040x","data":"`, key, filter)
			row = fmt.Appendf(row, "%0*x\"}\n", fanOutRowSize-len(row)-len("\"}\n"), key*f.rowCount+index)
			block, selected[filter] = append(block, row...), append(selected[filter], row...)
		}
		blocks, f.selectedRows = append(blocks, block), append(f.selectedRows, selected)
		f.arrivals = append(f.arrivals, make([]time.Time, f.followerCount))
	}
	return blocks
}

func (f *fanOut) run(ctx context.Context) error {
	blocks := f.buildBlocks()
	if _, err := f.client.CreateDataset(ctx, &pb.Dataset{Name: fanOutDataset}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, waitTimeout+time.Duration(f.blockCount)*f.interval)
	defer cancel()
	number, err := f.client.GetSnapshot(ctx)
	if err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	var connected sync.WaitGroup
	connectSlots := make(chan struct{}, maxConcurrentConnects)
	for index := range f.followerCount + f.stalledCount {
		connected.Add(1)
		connectSlots <- struct{}{}
		group.Go(func() error {
			lines, err := f.connectFollower(ctx, index, number)
			<-connectSlots
			if connected.Done(); err != nil || index >= f.followerCount {
				return err
			}
			return f.readBlocks(lines, index)
		})
	}
	connected.Wait()
	before, err := f.measureGateway()
	if err != nil {
		return err
	}
	startedAt := time.Now()
	for key, block := range blocks {
		if !ctxtime.Sleep(groupContext, time.Until(startedAt.Add(time.Duration(key)*f.interval))) {
			cancel()
			break
		}
		group.Go(func() error {
			object := client.Object{
				Start: int64(key), End: int64(key + 1), Content: bytes.NewReader(block), Size: int64(len(block)),
			}
			_, err := f.client.Put(ctx, fanOutDataset, object, client.PutOptions{})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return f.printResult(before, time.Since(startedAt))
}

// connectFollower returns the body of a stream, which lasts until ctx ends.
func (f *fanOut) connectFollower(ctx context.Context, index int, minSnapshot uint64) (*bufio.Reader, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", f.gateway.GetAddress())
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	path := fmt.Sprintf("/v1/datasets/%s/rows?follow=true&from=0&min_snapshot=%d", fanOutDataset, minSnapshot)
	if index < f.followerCount {
		path += fmt.Sprintf("&where=address:0x%040x", index%f.filterCount)
	}
	if _, err := fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: gateway\r\n\r\n", path); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(bufio.NewReader(connection), nil) //nolint:bodyclose // ctx closes it.
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		problem, _ := io.ReadAll(response.Body)
		return nil, fmt.Errorf("follower %d is refused: %s", index, problem)
	}
	return bufio.NewReader(response.Body), nil
}

func (f *fanOut) readBlocks(lines *bufio.Reader, follower int) error {
	var rows []byte
	for key := 0; key < f.blockCount; {
		line, err := lines.ReadSlice('\n')
		if err != nil {
			return fmt.Errorf("follower %d, at key %d: %w", follower, key, err)
		}
		if line[0] != 0x1e {
			rows = append(rows, line...)
			continue
		}
		status := gjson.GetBytes(line[1:], "status").Int()
		if status == http.StatusProcessing {
			continue
		}
		unchecked, isExpected, now := rows, status == http.StatusPartialContent, time.Now()
		for nextKey := int(gjson.GetBytes(line[1:], "next_key").Int()); key < nextKey && isExpected; key++ {
			unchecked, isExpected = bytes.CutPrefix(unchecked, f.selectedRows[key][follower%f.filterCount])
			f.arrivals[key][follower] = now
		}
		if !isExpected || len(unchecked) > 0 {
			return fmt.Errorf("follower %d has %.300q before the marker %s", follower, rows, line[1:])
		}
		rows = rows[:0]
	}
	return nil
}

// gatewayUsage has totals since the gateway's start.
type gatewayUsage struct {
	cpuSeconds, scanCount, readCount, hedgeCount, evictionCount, retransmissionCount float64
	peakResidentBytes                                                                uint64
}

func (f *fanOut) measureGateway() (usage gatewayUsage, _ error) {
	process, err := procfs.NewProc(f.processes[f.gateway.Name].Process.Pid)
	if err != nil {
		return usage, err
	}
	status, err := process.NewStatus()
	if err != nil {
		return usage, err
	}
	counters, err := process.Snmp()
	if err != nil {
		return usage, err
	}
	usage.retransmissionCount = *counters.RetransSegs
	response, err := gatewayClient.Get("http://" + f.gateway.GetMetricsAddress() + "/metrics")
	if err != nil {
		return usage, err
	}
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	for series, value := range map[string]*float64{
		"process_cpu_seconds_total":                            &usage.cpuSeconds,
		"chunksched_gateway_follow_scans_total":                &usage.scanCount,
		"chunksched_gateway_evicted_followers_total":           &usage.evictionCount,
		`chunksched_gateway_read_attempts_total{kind="first"}`: &usage.readCount,
		`chunksched_gateway_read_attempts_total{kind="hedge"}`: &usage.hedgeCount,
	} {
		_, text, _ := strings.Cut(string(metrics), "\n"+series+" ")
		if _, scanErr := fmt.Sscan(text, value); scanErr != nil && err == nil {
			err = fmt.Errorf("metric %s: %w", series, scanErr)
		}
	}
	usage.peakResidentBytes = status.VmHWM
	return usage, err
}

func (f *fanOut) printResult(before gatewayUsage, elapsed time.Duration) error {
	after, err := f.measureGateway()
	if err != nil {
		return err
	}
	var spreads []float64
	for _, arrivals := range f.arrivals {
		first, last := slices.MinFunc(arrivals, time.Time.Compare), slices.MaxFunc(arrivals, time.Time.Compare)
		spreads = append(spreads, last.Sub(first).Seconds())
	}
	blockCount := float64(f.blockCount)
	fmt.Printf("%d followers with %d filters have the right rows of %d blocks\n",
		f.followerCount, f.filterCount, f.blockCount)
	fmt.Printf("  from the first follower to the last: %s\n", report.Summarize(spreads))
	fmt.Printf("  for each block: %.2f reads from workers and %.2f hedges, %.1f scans\n",
		(after.readCount-before.readCount)/blockCount, (after.hedgeCount-before.hedgeCount)/blockCount,
		(after.scanCount-before.scanCount)/blockCount)
	fmt.Printf("  gateway: %.2f processors, at most %d MB, %.0f stalled followers ended\n",
		(after.cpuSeconds-before.cpuSeconds)/elapsed.Seconds(), after.peakResidentBytes/1e6, after.evictionCount)
	fmt.Printf("  network: %.0f retransmissions\n", after.retransmissionCount-before.retransmissionCount)
	return nil
}
