//go:build linux

package history

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"time"
)

type clusterStatus struct {
	Leader           string
	Snapshot         uint64
	PendingChanges   int `json:"pending_changes"`
	ChunksBelowFloor int `json:"chunks_below_floor"`
	Downloads        int
	RecoveryCount    int        `json:"recovery_count"`
	AliveWorkers     int        `json:"alive_workers"`
	HotChunks        []struct{} `json:"hot_chunks"`
	Schedulers       []struct {
		SafeToRestart bool `json:"safe_to_restart"`
	}
}

// waitForStatus records each snapshot number that it reads.
func (c *cluster) waitForStatus(description string, condition func(clusterStatus) bool) (status clusterStatus) {
	c.waitUntil(description, func() bool {
		outcome := c.runCommand("status --json")
		if outcome.ExitStatus != 0 {
			return false
		}
		c.checkError(json.Unmarshal(outcome.stdout, &status))
		appendRecord(c, &c.history.Snapshots, numberReport{outcome.interval, status.Snapshot})
		return condition(status)
	})
	return status
}

func (c *cluster) countRecoveries() int {
	return c.waitForStatus("a leader answers", func(clusterStatus) bool { return true }).RecoveryCount
}

func (c *cluster) findLeader() string {
	return c.waitForStatus("a leader is known", func(status clusterStatus) bool { return status.Leader != "" }).Leader
}

// parseChanges accepts the JSON of one change, or of a list.
func (c *cluster) parseChanges(outcome result) (reports []changeReport) {
	var output struct {
		changeReport
		Changes []changeReport
	}
	if err := json.Unmarshal(outcome.stdout, &output); err != nil && outcome.ExitStatus == 0 {
		c.checkError(fmt.Errorf("parse %q: %w", outcome.stdout, err))
	}
	for _, report := range append(output.Changes, output.changeReport) {
		if report.ReceivedAt = outcome.End; report.ID != 0 {
			reports = append(reports, report)
		}
	}
	return reports
}

// runObserver records when each change is first seen in each state.
func (c *cluster) runObserver(ctx context.Context) {
	isRecorded := map[string]bool{}
	for sleepFor(ctx, 250*time.Millisecond) {
		for _, report := range c.parseChanges(c.runCommand("change list events --limit 50 --json")) {
			if key := fmt.Sprintln(report.ID, report.Author, report.State, report.Snapshot); !isRecorded[key] {
				isRecorded[key] = true
				appendRecord(c, &c.history.ChangeReports, report)
			}
		}
		c.findLeader()
	}
}

// runAdministrator raises one setting in steps, and revokes names.
func (c *cluster) runAdministrator(ctx context.Context, random *rand.Rand) {
	const stepInterval = 400 * time.Millisecond
	// A later call continues above the values of an earlier one.
	for value := 3000 + uint64(c.getTime()/stepInterval); sleepFor(ctx, stepInterval); value++ {
		c.readSetting()
		if outcome := c.runCommand("config set worker_query_capacity=%d/s", value); outcome.ExitStatus == 0 {
			appendRecord(c, &c.history.SettingWrites, numberReport{outcome.interval, value})
		}
		if random.IntN(2) == 0 {
			continue
		}
		c.probeRevocations(c.revokedNames[max(0, len(c.revokedNames)-1):])
		name := fmt.Sprint("revoked-", value)
		c.createPublisher(name)
		if c.runCommand("node revoke %s", name).ExitStatus == 0 {
			c.revokedNames = append(c.revokedNames, name)
		}
	}
}

func (c *cluster) readSetting() {
	outcome := c.requireCommand("config get worker_query_capacity")
	report := numberReport{interval: outcome.interval}
	_, err := fmt.Sscanf(string(outcome.stdout), "%d/s", &report.Value)
	c.checkError(err)
	appendRecord(c, &c.history.SettingReads, report)
}

func (c *cluster) probeRevocations(names []string) {
	for _, name := range names {
		outcome := c.runProgram(c.getPublisherDirectory(name), waitTimeout, "change list events --limit 1")
		appendRecord(c, &c.history.RevocationProbes, revocationProbe{outcome, name})
	}
}
