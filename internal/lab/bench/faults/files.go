package faults

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/lab/bench/disk"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// replaceDisk gives a crashed node an old copy of its directory, or an empty one.
func (i *Injector) replaceDisk(event scenario.Event, target *member, copyPath string, crashedAt time.Duration) error {
	defer i.recordFault(event, target.Name, checker.EffectDiskLoss, 0)()
	replace := func() error { return disk.Replace(target.DataDirectory, copyPath) }
	if target.workerIndex < 0 {
		return replace()
	}
	if err := i.Scanner.Inject(target.Name, replace); err != nil {
		return err
	}
	isLost := map[uint64]bool{}
	for _, version := range i.Recorder.ListVersions(target.workerIndex) {
		isLost[version] = !i.Scanner.HasCopy(target.Name, version)
	}
	i.Recorder.LoseCopies(target.workerIndex, func(version uint64) bool { return isLost[version] }, crashedAt)
	return nil
}

// buildScrubArguments scales the scrub with the scenario's time, if it has any
// corruption to find. As in the simulator, a pass reads at the download budget.
func (i *Injector) buildScrubArguments(class *scenario.WorkerClass) []string {
	if !slices.ContainsFunc(i.Scenario.Events, func(event scenario.Event) bool { return event.Action == scenario.CorruptReplicas }) {
		return nil
	}
	return []string{"--scrub-rate", units.FormatExactByteRate(class.DownloadBudget), "--scrub-interval", i.Scenario.Settings.GraceWindow.String()}
}

// corruptReplicas flips a byte in listed replicas of live workers.
func (i *Injector) corruptReplicas(event scenario.Event) error {
	listStoredVersions := func(worker int) []uint64 {
		return slices.DeleteFunc(i.Recorder.ListVersions(worker), func(version uint64) bool { return !i.Scanner.HasCopy(i.workers[worker].Name, version) })
	}
	random := event.NewRandom()
	for _, replica := range scenario.SelectReplicas(event, i.fleet.SelectWorkers(event, i.Catalog, fleetObserver{i, event}), listStoredVersions) {
		worker, version := i.workers[replica.Worker], replica.Version
		damaged := slices.DeleteFunc(i.Scanner.ListCopies(worker.Name), func(other uint64) bool { return !disk.IsSameFile(worker.DataDirectory, version, other) })
		for _, link := range damaged {
			i.recordFault(event, worker.Name, checker.EffectCorruption, link)
		}
		if err := disk.FlipByte(worker.DataDirectory, version, random); err != nil {
			return err
		}
		i.Recorder.LoseCopies(worker.workerIndex, func(listed uint64) bool { return slices.Contains(damaged, listed) }, i.Log.GetElapsed())
	}
	return nil
}
