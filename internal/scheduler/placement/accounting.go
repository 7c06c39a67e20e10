package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/usage"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file counts each worker's usage within the current hour, from the committed time and its committed
// condition. The end of the hour, or a pb.CloseUsage, moves it to the catalog's ledger (journal/accounting.md).

const (
	// maxClosingsPerBarrier spreads the end of an hour over several commits.
	maxClosingsPerBarrier = 1000
	secondsPerHour        = 3600
)

// openUsage mirrors pb.OpenUsage.
type openUsage struct {
	uptimeSeconds, storedByteSeconds, servedBytes int64
	hour, updatedAt                               int64
}

func (u openUsage) isEmpty() bool { return u.uptimeSeconds <= 0 && u.servedBytes <= 0 }

func (u openUsage) toRecord() *pb.OpenUsage {
	return &pb.OpenUsage{
		UptimeSeconds: u.uptimeSeconds, StoredByteSeconds: u.storedByteSeconds, ServedBytes: u.servedBytes, HourUnixSeconds: u.hour, UpdatedAtSeconds: u.updatedAt,
	}
}

// decodeOpenUsage starts the count now if record is nil, as after a conversion.
func (s *State) decodeOpenUsage(record *pb.OpenUsage) openUsage {
	if record == nil {
		return openUsage{updatedAt: int64(s.elapsed / time.Second)}
	}
	return openUsage{record.GetUptimeSeconds(), record.GetStoredByteSeconds(), record.GetServedBytes(), record.GetHourUnixSeconds(), record.GetUpdatedAtSeconds()}
}

// getOpenUsage adds the time since the worker was last touched, in which its condition has been constant.
// Only listed replicas count, because a worker can cause records of others by reporting files.
func (s *State) getOpenUsage(worker Worker) openUsage {
	open, now := worker.openUsage, int64(s.elapsed/time.Second)
	if seconds := now - open.updatedAt; seconds > 0 && worker.IsEligible() {
		open.uptimeSeconds += seconds
		open.storedByteSeconds = usage.AddSaturating(open.storedByteSeconds, min(worker.usage.Bytes[Listed], math.MaxInt64/seconds)*seconds)
	}
	open.updatedAt = now
	return open
}

// buildOpenAccount takes the hour for a state that has seen no time yet.
func (s *State) buildOpenAccount(worker Worker, defaultHour int64) *pb.UsageAccount {
	open := s.getOpenUsage(worker)
	period := usage.Period{
		Start: cmp.Or(open.hour, s.usageHour, defaultHour), StoredByteHours: open.storedByteSeconds / secondsPerHour, UptimeSeconds: open.uptimeSeconds, ServedBytes: open.servedBytes,
	}
	return &pb.UsageAccount{Operator: worker.Operator(), Worker: worker.name, Periods: usage.EncodePeriods(period), MountPointHash: worker.spec.GetMountPointHash()}
}

func getHourStart(unixMilliseconds int64) int64 {
	return max(unixMilliseconds, 0) / 1000 / secondsPerHour * secondsPerHour
}

// closeUsage moves the workers' open usage to the ledger.
func (s *State) closeUsage(workers ...Worker) {
	var accounts []*pb.UsageAccount
	hour := getHourStart(s.transaction.unixMilliseconds)
	for _, worker := range workers {
		open := s.getOpenUsage(worker)
		if !open.isEmpty() {
			accounts = append(accounts, s.buildOpenAccount(worker, hour))
		}
		worker.openUsage = openUsage{hour: hour, updatedAt: open.updatedAt}
		if s.CommandVersion() >= 5 {
			// The account has only the whole byte-hours.
			worker.openUsage.storedByteSeconds = open.storedByteSeconds % secondsPerHour
		}
	}
	if len(accounts) > 0 {
		effect := catalog.NewUsageEffect(accounts)
		if s.CommandVersion() >= 5 {
			effect.GetRecordUsage().ServedBatches = s.listUnrecordedBatches()
		}
		s.applyEffect(effect)
	}
}

// listUnrecordedBatches returns the counted batches that the catalog lacks. A gateway may repeat them after a recovery.
func (s *State) listUnrecordedBatches() []*pb.ServedBatch {
	sequences := usage.IndexBatches(s.catalog.ServedBatches())
	return slices.DeleteFunc(slices.Clone(s.servedBatches), func(batch *pb.ServedBatch) bool { return batch.GetSequence() <= sequences[batch.GetProcess()] })
}

// BuildUsageCommands returns the commands that move the open usage of the selected workers to
// the catalog. There are none below command version 5.
func (s *State) BuildUsageCommands(isSelected func(Worker) bool) (commands []*pb.Command) {
	if s.CommandVersion() < 5 {
		return nil
	}
	var ids []uint32
	for worker := range s.Workers() {
		if !s.getOpenUsage(worker).isEmpty() && isSelected(worker) {
			ids = append(ids, worker.ID())
		}
	}
	for batch := range slices.Chunk(ids, maxClosingsPerBarrier) {
		commands = append(commands, &pb.Command{Command: &pb.Command_CloseUsage{CloseUsage: &pb.CloseUsage{Workers: batch}}})
	}
	return commands
}

func (s *State) applyCloseUsage(command *pb.CloseUsage) {
	var workers []Worker
	for _, id := range command.GetWorkers() {
		if worker := s.Worker(id); !worker.IsZero() {
			workers = append(workers, worker)
		}
	}
	s.closeUsage(workers...)
}

// closeUsageHour follows each barrier.
func (s *State) closeUsageHour() {
	hour := getHourStart(s.transaction.unixMilliseconds)
	if hour == s.usageHour || hour == 0 {
		return
	}
	var due []Worker
	for worker := range s.Workers() {
		if cmp.Or(worker.openUsage.hour, s.usageHour, hour) != hour && len(due) < maxClosingsPerBarrier {
			due = append(due, worker)
		}
	}
	if s.closeUsage(due...); len(due) < maxClosingsPerBarrier {
		s.usageHour = hour
	}
}

// HasServedBatch reports whether the batch, or a later one of its process, has been applied.
func (s *State) HasServedBatch(batch *pb.ServedBatch) bool {
	return slices.ContainsFunc(s.servedBatches, func(last *pb.ServedBatch) bool {
		return last.GetProcess() == batch.GetProcess() && last.GetSequence() >= batch.GetSequence()
	})
}

func (s *State) applyServedBytes(served *pb.ServedBytes) error {
	if len(served.GetWorkers()) != len(served.GetByteCounts()) {
		return catalog.Errorf(catalog.Invalid, "%d workers have %d byte_counts", len(served.GetWorkers()), len(served.GetByteCounts()))
	}
	sequences := usage.IndexBatches(served.GetBatches())
	for _, last := range s.servedBatches {
		if sequence, found := sequences[last.GetProcess()]; found && last.GetSequence() >= sequence {
			return catalog.Errorf(catalog.Unavailable, "batch %d of process %d is already counted, so the others must be repeated", sequence, last.GetProcess())
		}
	}
	s.servedBatches = usage.MergeBatches(s.servedBatches, served.GetBatches())
	for index, id := range served.GetWorkers() {
		if worker := s.Worker(id); !worker.IsZero() {
			worker.openUsage.servedBytes = usage.AddSaturating(worker.openUsage.servedBytes, max(served.GetByteCounts()[index], 0))
		}
	}
	return nil
}

// CopyUsage returns a function that needs no lock, and answers one request at a time in Unix milliseconds.
func (s *State) CopyUsage(nowMilliseconds int64) func(*pb.GetUsageRequest) *pb.GetUsageResponse {
	ledger, accounts := s.catalog.Ledger().Copy(), make([]*pb.UsageAccount, 0, s.workers.Len())
	for worker := range s.Workers() {
		accounts = append(accounts, s.buildOpenAccount(worker, getHourStart(nowMilliseconds)))
	}
	return func(request *pb.GetUsageRequest) *pb.GetUsageResponse {
		return buildUsagePage(ledger, accounts, request, nowMilliseconds)
	}
}

// GetWorkerUsage answers a request for one account.
func (s *State) GetWorkerUsage(operator, name string, request *pb.GetUsageRequest, nowMilliseconds int64) *pb.GetUsageResponse {
	var accounts []*pb.UsageAccount
	if closed := s.catalog.Ledger().FindAccount(operator, name); closed != nil {
		accounts = append(accounts, closed)
	}
	if worker := s.workersByName[name]; !worker.IsZero() && worker.Operator() == operator {
		accounts = append(accounts, s.buildOpenAccount(worker, getHourStart(nowMilliseconds)))
	}
	return buildUsagePage(usage.NewLedger(), accounts, request, nowMilliseconds)
}

// buildUsagePage modifies ledger.
func buildUsagePage(ledger usage.Ledger, accounts []*pb.UsageAccount, request *pb.GetUsageRequest, nowMilliseconds int64) *pb.GetUsageResponse {
	resolution := usage.GetResolution(nowMilliseconds / 1000)
	for _, account := range accounts {
		ledger.AddAccount(account, resolution)
	}
	return ledger.BuildPage(request, nowMilliseconds)
}

// FindMountPointHash returns nil unless the worker has run before. Its account outlives its registration.
func (s *State) FindMountPointHash(operator, name string) *uint64 {
	if worker := s.workersByName[name]; !worker.IsZero() {
		return new(worker.spec.GetMountPointHash())
	}
	if account := s.catalog.Ledger().FindAccount(operator, name); account != nil {
		return new(account.GetMountPointHash())
	}
	return nil
}
