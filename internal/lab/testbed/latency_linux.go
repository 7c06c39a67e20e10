package main

import (
	"bytes"
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/lab/inventory"
	"github.com/fathom-archive/chunksched/internal/lab/report"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	servedPollInterval = 5 * time.Millisecond
	// An append has 50 kB. The rows of a rewrite are twice as long.
	appendRowCount, appendRowSize, rewriteRowSize = 100, 500, 1000
	editedRowCount                                = 100
)

var gatewayClient = &http.Client{Timeout: waitTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: 1000}}

// chunk is a file of JSON Lines with rows of one size, and one row for each key.
type chunk struct {
	dataset         string
	start, rowCount int64
	content         []byte
}

func newChunk(dataset string, start, rowCount, rowSize int64) chunk {
	c := chunk{dataset, start, rowCount, make([]byte, rowCount*rowSize)}
	for index := range rowCount {
		c.drawRow(index)
	}
	return c
}

// drawRow gives a row a new random value.
func (c chunk) drawRow(index int64) {
	const suffix = "\"}\n"
	rowSize := int64(len(c.content)) / c.rowCount
	row, value := c.content[index*rowSize:][:rowSize], make([]byte, rowSize/2)
	_, _ = cryptorand.Read(value)
	hex.Encode(row, value)
	copy(row, fmt.Sprintf(`{"key":%d,"value":"`, c.start+index))
	copy(row[len(row)-len(suffix):], suffix)
}

func computeSHA256(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

// waitUntilServed returns once every gateway lists the chunk with sha256 at key.
func (t *testbed) waitUntilServed(ctx context.Context, dataset string, key int64, sha256 string) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	for _, url := range inventory.ListGatewayURLs(t.inventory.Gateways) {
		isServed := ctxtime.Poll(ctx, servedPollInterval, func() bool {
			response, err := gatewayClient.Get(
				fmt.Sprintf("%s/v1/datasets/%s/chunks?from=%d&to=%d", url, dataset, key, key+1),
			)
			if err != nil {
				return false
			}
			defer response.Body.Close()
			listing, _ := io.ReadAll(response.Body) // The next poll repeats a broken response.
			return bytes.Contains(listing, []byte(sha256))
		})
		if !isServed {
			return fmt.Errorf("%s does not list key %d of dataset %q: %w", url, key, dataset, ctx.Err())
		}
	}
	return nil
}

// timePut returns the seconds from the start of `chunk put` until it exits, and until the last gateway lists the chunk.
func (t *testbed) timePut(
	ctx context.Context,
	c chunk,
	path string,
	flags ...string,
) (putSeconds, servedSeconds float64, _ error) {
	if err := os.WriteFile(path, c.content, 0o644); err != nil {
		return 0, 0, err
	}
	command := exec.CommandContext(ctx, t.binary, append([]string{
		"chunk",
		"put",
		c.dataset,
		path,
		"--range",
		fmt.Sprintf("%d:%d", c.start, c.start+c.rowCount),
		"--config",
		t.inventory.GetClientConfigPath(),
	}, flags...)...)
	var diagnostics bytes.Buffer
	command.Stderr = &diagnostics
	sha256 := computeSHA256(c.content)
	startedAt, err := time.Now(), t.publisher.StartCommand(command)
	if err == nil {
		err = command.Wait()
	}
	if err != nil {
		return 0, 0, fmt.Errorf("%s: %w: %s", command, err, &diagnostics)
	}
	putSeconds = time.Since(startedAt).Seconds()
	err = t.waitUntilServed(ctx, c.dataset, c.start, sha256)
	return putSeconds, time.Since(startedAt).Seconds(), err
}

// phaseSamples has the seconds from the leader's receipt of a change to the end of each of its phases, by name.
type phaseSamples map[string][]float64

// addNewestChange adds the timeline of a dataset's newest change.
func (p phaseSamples) addNewestChange(ctx context.Context, cluster *client.Client, dataset string) error {
	for listed, err := range cluster.ListChanges(ctx, dataset, false) {
		if err != nil {
			return err
		}
		return p.addChange(ctx, cluster, listed.GetId())
	}
	return nil
}

func (p phaseSamples) addChange(ctx context.Context, cluster *client.Client, id uint64) error {
	change, err := cluster.GetChange(ctx, id)
	for _, phase := range change.GetTimeline() {
		p[phase.GetName()] = append(p[phase.GetName()], phase.GetSeconds())
	}
	return err
}

// String lists the medians in ascending order.
func (p phaseSamples) String() string {
	getMedian := func(name string) float64 { return report.Summarize(p[name]).P50 }
	names := slices.Sorted(maps.Keys(p))
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(getMedian(a), getMedian(b)) })
	for index, name := range names {
		names[index] = fmt.Sprintf("%s %.3f s", name, getMedian(name))
	}
	return strings.Join(names, ", ")
}

func newAppendCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "append",
		Short: "Time `chunk put` of 50 kB until the last gateway lists it",
		Args:  cobra.NoArgs,
	}
	count := command.Flags().Int64("count", 20, "the `COUNT` of appends, after one that is not timed")
	return bindExperiment(command, options{workerCount: 30}, func(ctx context.Context, t *testbed) error {
		if _, err := t.client.CreateDataset(ctx, &pb.Dataset{Name: "head"}); err != nil {
			return err
		}
		var putSamples, servedSamples []float64
		phases := phaseSamples{}
		for index := range *count + 1 {
			put, served, err := t.timePut(
				ctx,
				newChunk("head", index*appendRowCount, appendRowCount, appendRowSize),
				filepath.Join(t.directory, "append.jsonl"),
			)
			if err != nil {
				return err
			}
			putSamples, servedSamples = append(putSamples, put), append(servedSamples, served)
			// The pause keeps the appends out of phase with the cluster's timers.
			ctxtime.Sleep(ctx, 200*time.Millisecond+rand.N(time.Second))
			if err := phases.addNewestChange(ctx, t.client, "head"); err != nil {
				return err
			}
		}
		fmt.Printf(
			"chunk put: %s\nuntil served: %s\nphases: %s\n",
			report.Summarize(putSamples[1:]),
			report.Summarize(servedSamples[1:]),
			phases,
		)
		return nil
	})
}

func newRewriteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rewrite",
		Short: "Time `chunk put` of a first version, a rewrite and an edit, until the last gateway lists each",
		Long:  "It needs twenty times the chunk's size in TMPDIR.",
		Args:  cobra.NoArgs,
	}
	rowCount := command.Flags().Int64("rows", 500_000, "the `COUNT` of rows of 1 kB")
	allowsShrink := command.Flags().Bool("allow-shrink", false, "pass that flag to chunk put")
	// A short retention frees the space of the parts.
	defaults := options{
		workerCount: 120,
		settings:    map[string]string{"grace_window": "20s", "max_query_duration": "2s"},
	}
	return bindExperiment(command, defaults, func(ctx context.Context, t *testbed) error {
		if *rowCount < editedRowCount {
			return fmt.Errorf("--rows is %d: expected at least %d", *rowCount, editedRowCount)
		}
		if _, err := t.client.CreateDataset(ctx, &pb.Dataset{Name: "history"}); err != nil {
			return err
		}
		timeChange := func(name string, c chunk, flags ...string) error {
			base, err := t.client.GetSnapshot(ctx)
			if err != nil {
				return err
			}
			flags = append(flags, fmt.Sprint("--based-on=", base), fmt.Sprint("--allow-shrink=", *allowsShrink))
			put, served, err := t.timePut(ctx, c, filepath.Join(t.directory, name+".jsonl"), flags...)
			if err != nil {
				return err
			}
			phases := phaseSamples{}
			err = phases.addNewestChange(ctx, t.client, c.dataset)
			fmt.Printf(
				"%s: chunk put %.2f s, and %.2f s more until served; phases: %s\n",
				name,
				put,
				served-put,
				phases,
			)
			return err
		}
		var current chunk
		for _, name := range []string{"first", "rewrite"} {
			current = newChunk("history", 0, *rowCount, rewriteRowSize)
			if err := timeChange(name, current, "--no-patch"); err != nil {
				return err
			}
		}
		for index := range int64(editedRowCount) {
			current.drawRow(index * *rowCount / editedRowCount)
		}
		if err := t.waitForWholeCopies(ctx, "history"); err != nil {
			return err
		}
		return timeChange("edit", current, "--base", filepath.Join(t.directory, "rewrite.jsonl"))
	})
}

// waitForWholeCopies returns once the chunk at key 0 is no longer served from parts, and the fleet is idle.
func (t *testbed) waitForWholeCopies(ctx context.Context, dataset string) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	ctxtime.Poll(ctx, time.Second, func() bool {
		for listed, err := range t.client.ListChunks(ctx, dataset, nil) {
			return err == nil && listed.GetPartCount() == 0
		}
		return false
	})
	if !ctxtime.Sleep(ctx, idleTime) {
		return fmt.Errorf("wait for the whole copies of dataset %q: %w", dataset, ctx.Err())
	}
	return nil
}
