//go:build linux

package history

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/workerfiles"
)

const (
	floor = 3
	// splitVersionCount is a key of checker.counts.
	splitVersionCount = "versions that became visible in parts"
)

// floorScan follows the first listing of a version.
type floorScan struct {
	// interval contains the version's publication and the scan.
	interval
	Version uint64
	// MinHolderCount is the number of workers that have its rarest byte, in a whole copy or in a part.
	MinHolderCount int
	WholeCopyCount int
}

// spaceScan has the bytes of chunks and unfinished downloads that a worker had at one moment.
type spaceScan struct {
	Worker                   string
	At                       time.Duration
	UsedBytes, CapacityBytes int64
}

func (n *node) listFiles(directories ...string) (paths []string) {
	for _, directory := range directories {
		paths = append(paths, workerfiles.ListPaths(n.getPath("disk/data"), directory)...)
	}
	return paths
}

func (c *cluster) runFloorScanner(ctx context.Context) {
	var previous []listedVersion
	var previousStart time.Duration
	for sleepFor(ctx, 20*time.Millisecond) {
		start := c.getTime()
		versions, isComplete := c.listVersions(c.gateways[gatewayCount-1], false)
		if !isComplete {
			continue
		}
		for _, version := range versions {
			if !slices.ContainsFunc(previous, func(v listedVersion) bool { return v.Version == version.Version }) {
				wholeCopies, _ := filepath.Glob(filepath.Join(c.directory, "*/disk/data/chunks", version.SHA256))
				count := c.countHoldersOfRarestByte(c.getContent(version.SHA256))
				appendRecord(c, &c.history.FloorScans, floorScan{interval{previousStart - graceWindow, c.getTime()}, version.Version, count, len(wholeCopies)})
			}
		}
		previous, previousStart = versions, start
	}
}

// countHoldersOfRarestByte lists all files before it reads one, so that few downloads can finish during the scan.
func (c *cluster) countHoldersOfRarestByte(content []byte) int {
	var pathsByWorker [][]string
	for _, worker := range c.workers {
		pathsByWorker = append(pathsByWorker, worker.listFiles("chunks"))
	}
	// Both maps are keyed by a file's name, which is its hash.
	offsets, sizes, holderCounts := map[string]int{}, map[string]int{}, make([]byte, max(1, len(content)))
	for _, paths := range pathsByWorker {
		isHeld := make([]bool, len(content))
		for _, path := range paths {
			name := filepath.Base(path)
			if sizes[name] == 0 {
				// A corrupted copy says nothing about the other copies.
				if file, _ := os.ReadFile(path); hashBytes(file) == name {
					offsets[name], sizes[name] = bytes.LastIndex(content, file), len(file)
				}
			}
			for index := offsets[name]; index >= 0 && index < offsets[name]+sizes[name]; index++ {
				if !isHeld[index] {
					isHeld[index] = true
					holderCounts[index]++
				}
			}
		}
	}
	return int(slices.Min(holderCounts))
}

// runSpaceScanner records each new maximum. A scan is not atomic, but the files of two scans all existed between them.
func (c *cluster) runSpaceScanner(ctx context.Context) {
	previousSizes, peaks := map[string]int64{}, map[*node]int64{}
	for sleepFor(ctx, 200*time.Millisecond) {
		sizes := map[string]int64{}
		for _, worker := range c.workers {
			scan := spaceScan{Worker: worker.name, At: c.getTime(), CapacityBytes: worker.capacityBytes}
			for _, path := range worker.listFiles("chunks", "partial") {
				if info, err := os.Stat(path); err == nil {
					sizes[path] = info.Size()
					scan.UsedBytes += min(info.Size(), previousSizes[path])
				}
			}
			if scan.UsedBytes > peaks[worker] {
				peaks[worker] = scan.UsedBytes
				appendRecord(c, &c.history.SpaceScans, scan)
			}
		}
		previousSizes = sizes
	}
}

// listPartFiles returns the files of parts: those whose hash no publisher has submitted.
func (c *cluster) listPartFiles() (paths []string) {
	for _, worker := range c.workers {
		paths = append(paths, slices.DeleteFunc(worker.listFiles("chunks"), func(path string) bool { return c.getContent(filepath.Base(path)) != nil })...)
	}
	return paths
}

// recordRemainingParts gives an idle cluster its retention, and as long again, to delete every part.
func (c *cluster) recordRemainingParts() {
	for deadline := c.getTime() + 2*(graceWindow+maxQueryDuration); len(c.listPartFiles()) > 0 && c.getTime() < deadline; {
		if !sleepFor(c.ctx, time.Second) {
			return
		}
	}
	c.history.RemainingParts = c.listPartFiles()
}

func (c *checker) checkFiles() {
	for _, scan := range c.FloorScans {
		// The schedulers count a worker's copies until they learn of its loss.
		lossCount := len(slices.DeleteFunc(slices.Clone(c.Faults), func(f fault) bool {
			return !strings.HasPrefix(f.Target, roleWorker) || !f.losesFiles() || !f.overlaps(scan.interval)
		}))
		c.checkRule(ruleFloor, scan.MinHolderCount+lossCount >= floor, "%+v", scan)
		if scan.WholeCopyCount < scan.MinHolderCount {
			c.counts[splitVersionCount]++
		}
	}
	for _, scan := range c.SpaceScans {
		c.checkRule(ruleCapacity, scan.UsedBytes <= scan.CapacityBytes, "%+v", scan)
		c.recordPeak("peak percent of a capacity", scan.UsedBytes, scan.CapacityBytes)
	}
	c.checkRule(rulePermanentPart, len(c.RemainingParts) == 0, "%v", c.RemainingParts)
}

// findNewestHolders returns up to count of workers with the file, of a rewritten chunk or of a part, whose download has finished last.
func findNewestHolders(workers []*node, count int) []*node {
	holder, name, newest := workers[rand.IntN(len(workers))], "", time.Time{}
	for _, worker := range workers {
		for _, path := range worker.listFiles("chunks") {
			if info, err := os.Stat(path); err == nil && info.Size() > rewritePaddingBytes/2 && info.ModTime().After(newest) {
				holder, name, newest = worker, info.Name(), info.ModTime()
			}
		}
	}
	holders := []*node{holder}
	for _, worker := range workers {
		if _, err := os.Stat(worker.getPath("disk/data/chunks/" + name)); err == nil && worker != holder && len(holders) < count {
			holders = append(holders, worker)
		}
	}
	return holders
}
