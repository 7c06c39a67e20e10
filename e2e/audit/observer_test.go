package audit

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fathom-archive/chunksched/internal/lab/workerfiles"
)

type nodeList struct {
	Workers []struct {
		Name         string
		ReplicaCount int
	}
	Gateways []struct {
		Name    string
		Applied uint64 `json:"applied,string"`
	}
}

func (c *cluster) startObservers(ctx context.Context) {
	c.readers.Go(func() { c.runSampler(ctx) })
	for _, worker := range c.workers {
		c.readers.Go(func() { c.runDiskScanner(ctx, worker) })
	}
}

// takeSample returns nil if no scheduler answered in time.
func (c *cluster) takeSample() *sample {
	var response struct {
		Snapshot uint64 `json:"snapshot,string"`
		Chunks   []struct {
			Version uint64 `json:"version,string"`
			Chunk   struct {
				Start int64 `json:"start,string"`
				End   int64 `json:"end,string"`
			}
			Replicas []struct{ Worker, State string }
		}
	}
	s := &sample{interval: interval{Start: c.getTime()}, GatewayApplied: map[string]uint64{}}
	if c.callAPI("ListChunks", object{"dataset": "events"}, &response, time.Second) != http.StatusOK {
		return nil
	}
	var nodes nodeList
	c.callAPI("ListNodes", object{}, &nodes, time.Second)
	s.End, s.Snapshot = c.getTime(), response.Snapshot
	for _, gateway := range nodes.Gateways {
		s.GatewayApplied[gateway.Name] = gateway.Applied
	}
	for _, info := range response.Chunks {
		listed := listedChunk{Start: info.Chunk.Start, End: info.Chunk.End, Version: info.Version}
		for _, held := range info.Replicas {
			if held.State == "REPLICA_STATE_LISTED" {
				listed.Replicas = append(listed.Replicas, held.Worker)
			}
		}
		s.Chunks = append(s.Chunks, listed)
	}
	return s
}

func (c *cluster) runSampler(ctx context.Context) {
	for sleepFor(ctx, pollInterval) {
		if s := c.takeSample(); s != nil {
			c.updateHistory(func(h *history) { h.Samples = append(h.Samples, s) })
		}
	}
}

func getVersionPath(worker *node, subdirectory string, version uint64) string {
	return workerfiles.FindPath(worker.DataDirectory, subdirectory, version)
}

// listFiles returns the size of each version's file. A missing directory is empty.
func (c *cluster) listFiles(worker *node, subdirectory string) map[uint64]int64 {
	sizes := map[uint64]int64{}
	if subdirectory == "chunks" {
		paths, err := workerfiles.ListChunkPaths(worker.DataDirectory)
		c.checkError(err)
		for version, path := range paths {
			if info, err := os.Lstat(path); err == nil {
				sizes[version] = info.Size()
			}
		}
		return sizes
	}
	entries, err := os.ReadDir(filepath.Join(worker.DataDirectory, subdirectory))
	if !errors.Is(err, os.ErrNotExist) {
		c.checkError(err)
	}
	for _, entry := range entries {
		version, parseErr := strconv.ParseUint(strings.TrimSuffix(entry.Name(), ".metadata.tmp"), 10, 64)
		if parseErr != nil {
			continue
		}
		// A download is unfinished until its metadata is renamed.
		sizes[version] += 0
		if info, err := entry.Info(); err == nil && filepath.Ext(entry.Name()) == "" {
			sizes[version] = info.Size()
		}
	}
	return sizes
}

func (c *cluster) runDiskScanner(ctx context.Context, worker *node) {
	previous := &diskScan{}
	for sleepFor(ctx, cycle) {
		worker.diskMutex.Lock()
		scan := &diskScan{interval: interval{Start: c.getTime()}, Generation: worker.generation, Digests: map[uint64]uint64{}}
		// In this order, a file that is renamed meanwhile appears at least once.
		scan.Partial = c.listFiles(worker, "partial")
		scan.Complete = c.listFiles(worker, "chunks")
		scan.End = c.getTime()
		for version := range scan.Complete {
			if _, isKnown := previous.Complete[version]; isKnown {
				continue
			}
			if content, err := os.ReadFile(getVersionPath(worker, "chunks", version)); err == nil {
				scan.Digests[version] = xxhash.Sum64(content)
			}
		}
		worker.diskMutex.Unlock()
		c.updateHistory(func(h *history) { h.Scans[worker.Name] = append(h.Scans[worker.Name], scan) })
		previous = scan
	}
}

// waitUntilConverged waits until each chunk has its floor, and the disks hold exactly the listed copies.
func (c *cluster) waitUntilConverged() {
	c.waitUntil("the disks hold exactly the listed copies", func() bool {
		s := c.takeSample()
		if s == nil {
			return false
		}
		surplusCount := 0
		for _, worker := range c.workers {
			surplusCount += len(c.listFiles(worker, "chunks")) + len(c.listFiles(worker, "partial"))
		}
		for _, listed := range s.Chunks {
			surplusCount -= len(listed.Replicas)
		}
		return surplusCount == 0 && c.getStatus().ChunksBelowFloor == 0
	})
}
