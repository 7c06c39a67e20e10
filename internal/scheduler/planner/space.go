package planner

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// Shares of the fleet's capacity that changes leave free.
const (
	repairHeadroom = 0.02
	// correctionHeadroom is left by bulk changes as well.
	correctionHeadroom = 0.01
)

func (f *fleet) getHeadroom(isBulk bool) int64 {
	share := repairHeadroom
	if isBulk {
		share += correctionHeadroom
	}
	return int64(share * float64(f.capacity))
}

func hasSameBytes(source placement.LocalSource) bool { return source.TransferSize == 0 }

func (f *fleet) isContentHeld(version placement.Version) bool {
	return slices.ContainsFunc(f.state.FindLocalSources(version), hasSameBytes)
}

// listUsableContentHolders returns the usable workers that need no space for a copy of version.
func (f *fleet) listUsableContentHolders(version placement.Version) []placement.Worker {
	return slices.DeleteFunc(f.state.ListContentHolders(version), func(worker placement.Worker) bool { return !f.getNode(worker).entry.isUsable })
}

// dependsOnContentHolders reports whether only the holders of its bytes can give a pending version its replicas.
func (f *fleet) dependsOnContentHolders(version placement.Version) bool {
	return f.settings.PauseDownloads && version.Phase() == catalog.Pending && f.isContentHeld(version)
}

// getSizeWithFragmentation adds the end of each disk, which may be too small for a chunk.
func (f *fleet) getSizeWithFragmentation(size int64) int64 {
	return size * int64(1+f.usable.Len())
}
