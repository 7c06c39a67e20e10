package main

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

const (
	samplesFile    = "samples.jsonl"
	sampleInterval = 2 * time.Second
)

// sample is the state of a machine.
type sample struct {
	Time time.Time `json:"time"`
	// Roles are those of its processes, in order.
	Roles string `json:"roles"`
	// Counters only rise, unless a process ends. Times are in seconds, so their rates are in cores.
	Counters map[string]float64 `json:"counters"`
	Gauges   map[string]float64 `json:"gauges"`
}

// writeSamples appends a line for each sample until ctx ends.
func (h *hostRun) writeSamples(ctx context.Context) {
	file, err := os.Create(filepath.Join(h.resultDirectory, samplesFile))
	if err != nil {
		log.Print(err)
		return
	}
	defer file.Close()
	var roles []string
	for _, host := range h.hosts {
		if host.Address == h.address {
			roles = append(roles, string(host.Role))
		}
	}
	for now := range ctxtime.Tick(ctx, sampleInterval) {
		s := sample{
			Time:     now,
			Roles:    strings.Join(roles, "+"),
			Counters: map[string]float64{},
			Gauges:   map[string]float64{},
		}
		for group, processIDs := range h.listProcessIDs() {
			s.addProcesses(group, processIDs)
		}
		if err := errors.Join(s.addMachine(), json.NewEncoder(file).Encode(s)); err != nil {
			log.Printf("sample the host: %v", err)
		}
	}
}

// listProcessIDs groups the nodes by role. This program is a group too.
func (h *hostRun) listProcessIDs() map[string][]int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	groups := map[string][]int{kitProgram: {os.Getpid()}}
	for name, command := range h.processes {
		role, _, _ := strings.Cut(name, "-")
		groups[role] = append(groups[role], command.Process.Pid)
	}
	return groups
}

func (s *sample) addMachine() error {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	self, selfErr := filesystem.Self()
	stat, statErr := filesystem.Stat()
	if err := errors.Join(selfErr, statErr); err != nil {
		return err
	}
	cpu := stat.CPUTotal
	s.Counters["busy cores"] = cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
	s.Counters["stolen cores"], s.Counters["cores waiting for the disk"] = cpu.Steal, cpu.Iowait
	devices, err := self.NetDev()
	delete(devices, "lo")
	s.Counters["MB/s sent"] = float64(devices.Total().TxBytes) / 1e6
	snmp, snmpErr := self.Snmp()
	if tcp := snmp.Tcp; snmpErr == nil && tcp.ActiveOpens != nil && tcp.PassiveOpens != nil && tcp.CurrEstab != nil {
		s.Counters["new connections/s"], s.Gauges["connections"] = *tcp.ActiveOpens+*tcp.PassiveOpens, *tcp.CurrEstab
	}
	return errors.Join(err, snmpErr)
}

// addProcesses skips one that has just ended.
func (s *sample) addProcesses(group string, processIDs []int) {
	for _, id := range processIDs {
		process, _ := procfs.NewProc(id)
		stat, err := process.Stat()
		if err != nil {
			continue
		}
		s.Counters[group+" cores"] += stat.CPUTime()
		s.Gauges[group+" MB each"] += float64(stat.ResidentMemory()) / 1e6 / float64(len(processIDs))
		threads, _ := procfs.AllThreads(id)
		for _, thread := range threads {
			schedule, _ := thread.Schedstat()
			s.Counters[group+" threads waiting for a core"] += time.Duration(schedule.WaitingNanoseconds).Seconds()
		}
	}
}
