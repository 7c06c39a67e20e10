//go:build linux

package history

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"
)

// pinnedChunk has a replica on every worker, so the planner has no reason to move it.
var pinnedChunk = chunk{Job: -1, Slots: slotRange{0, 1}, PaddingBytes: 1000}

func (c *cluster) publishPinnedChunk() {
	c.checkError(os.WriteFile(filepath.Join(c.directory, "pinned.jsonl"), c.registerContent(pinnedChunk), 0o600))
	c.requireCommand("dataset create pinned --replicas %d", len(c.workers))
	c.requireCommand("chunk put pinned pinned.jsonl --range %s --wait", pinnedChunk.Slots.formatKeys())
}

// scanDisk returns the chunk files of worker by their SHA-256, whatever their names are.
func (c *cluster) scanDisk(worker *node) map[string]fs.FileInfo {
	files := map[string]fs.FileInfo{}
	_ = filepath.Walk(worker.getPath("disk"), func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() < 1<<20 {
			if content, _ := os.ReadFile(path); bytes.HasPrefix(content, []byte(`{"key":`)) || filepath.Base(filepath.Dir(path)) == "chunks" {
				files[hashBytes(content)] = info
			}
		}
		return nil
	})
	scan := diskScan{Worker: worker.name, Generation: worker.generation}
	if info := files[hashBytes(pinnedChunk.buildRows(pinnedChunk.Slots))]; info != nil {
		scan.PinnedFile = fmt.Sprint(info.Sys().(*syscall.Stat_t).Ino, info.ModTime().UnixNano())
	}
	appendRecord(c, &c.history.DiskScans, scan)
	return files
}

// corruptChunks alters or truncates every copy but the pinned one, while worker serves them. It recreates no deleted file.
func (c *cluster) corruptChunks(worker *node) {
	for _, path := range worker.listFiles("chunks") {
		content, _ := os.ReadFile(path)
		if len(content) == 0 || bytes.Equal(content, pinnedChunk.buildRows(pinnedChunk.Slots)) {
			continue
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if offset := rand.IntN(len(content)); rand.IntN(3) == 0 {
			err = errors.Join(err, file.Truncate(int64(offset)))
		} else {
			_, err = file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
		}
		c.checkError(errors.Join(err, file.Close()))
	}
}

func (c *cluster) getDownloadedBytes(worker *node) int {
	return c.sumMetric(worker, "chunksched_worker_downloaded_bytes_total")
}

// sumMetric adds the series of n whose names and labels start with prefix.
func (c *cluster) sumMetric(n *node, prefix string) (total int) {
	_, body, err := c.fetchURL("http://" + n.metricsAddress + "/metrics")
	c.checkError(err)
	for _, match := range regexp.MustCompile(`(?m)^`+regexp.QuoteMeta(prefix)+`\S* (\S+)$`).FindAllSubmatch(body, -1) {
		value, err := strconv.ParseFloat(string(match[1]), 64)
		c.checkError(err)
		total += int(value)
	}
	return total
}

// stallTimeout is above repair_delay, and below the retention.
const stallTimeout = 20 * time.Second

var splitChunks = regexp.MustCompile(` [1-9]\d* chunks? served in parts`)

func (c *cluster) waitUntilIdle() {
	activeAt := c.getTime()
	c.waitForStatus("no work remains", func(status clusterStatus) bool {
		if status.PendingChanges == 0 || status.Downloads > 0 {
			activeAt = c.getTime()
		} else if c.getTime() > activeAt+stallTimeout {
			activeAt = c.getTime()
			appendRecord(c, &c.history.StalledChanges, string(c.runCommand("change list --pending --json").stdout))
		}
		return status.AliveWorkers == len(c.workers) && status.PendingChanges+status.ChunksBelowFloor+status.Downloads == 0 &&
			!splitChunks.Match(c.requireCommand("status").stdout)
	})
}

// hasMissingExtraReplicas reports whether earlier reads can still cause a download.
func (c *cluster) hasMissingExtraReplicas() bool {
	names := []string{"events"}
	if c.hasRewrites {
		for _, dataset := range append(slices.Clip(fileDatasets), editedDataset) {
			names = append(names, dataset.name)
		}
	}
	for _, name := range names {
		var listing struct {
			Chunks []struct {
				TargetCount    int `json:"target_replicas"`
				AvailableCount int `json:"available_replicas"`
			}
		}
		c.checkError(json.Unmarshal(c.requireCommand("chunk list %s --json", name).stdout, &listing))
		for _, listed := range listing.Chunks {
			if listed.AvailableCount < listed.TargetCount {
				return true
			}
		}
	}
	return false
}

func (c *cluster) recordIdleRecovery() {
	c.recordFault("idle-recovery", roleScheduler, func() {
		c.emptyDisks(c.schedulers...)
		c.startNodes(c.schedulers...)
		c.waitForSchedulers()
		c.waitForGateways()
	})
	c.waitUntilIdle()
}

// recordIdleDownloads empties every scheduler's disk while nothing else causes a download.
// No reader may run, because reads add extra replicas.
func (c *cluster) recordIdleDownloads() {
	c.waitForStatus("no gateway reports a read", func(status clusterStatus) bool { return len(status.HotChunks) == 0 })
	c.waitUntil("no extra replica is missing", func() bool { return !c.hasMissingExtraReplicas() })
	c.waitUntilIdle()
	formerFiles, formerBytes := map[*node]map[string]fs.FileInfo{}, map[*node]int{}
	for _, worker := range c.workers {
		formerFiles[worker], formerBytes[worker] = c.scanDisk(worker), c.getDownloadedBytes(worker)
	}
	if slices.Max(slices.Collect(maps.Values(formerBytes))) == 0 {
		c.checkError(errors.New("no worker reports chunksched_worker_downloaded_bytes_total"))
	}
	c.recordIdleRecovery()
	for _, worker := range c.workers {
		download := idleDownload{Worker: worker.name, DownloadedBytes: c.getDownloadedBytes(worker) - formerBytes[worker]}
		for hash, info := range c.scanDisk(worker) {
			if formerFiles[worker][hash] == nil {
				download.NewContentBytes += int(info.Size())
			}
		}
		appendRecord(c, &c.history.IdleDownloads, download)
	}
}
