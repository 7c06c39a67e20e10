package fleet

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// Shares of the fleet's capacity that changes leave free, except small corrections.
const (
	repairHeadroom = 0.02
	// correctionHeadroom is left by bulk changes as well.
	correctionHeadroom = 0.01
)

// GetHeadroom returns the bytes that a change must leave free.
func (f *Fleet) GetHeadroom(isBulk bool) int64 {
	share := repairHeadroom
	if isBulk {
		share += correctionHeadroom
	}
	return int64(share * float64(f.Capacity))
}

// HasSameBytes reports whether the source needs no transfer.
func HasSameBytes(source placement.LocalSource) bool { return source.TransferSize == 0 }

// IsContentHeld reports whether some worker has a copy with the bytes of version.
func (f *Fleet) IsContentHeld(version placement.Version) bool {
	return slices.ContainsFunc(f.State.FindLocalSources(version), HasSameBytes)
}

// ListUsableContentHolders returns the usable workers that need no space for a copy of version.
func (f *Fleet) ListUsableContentHolders(version placement.Version) []placement.Worker {
	return slices.DeleteFunc(f.State.ListContentHolders(version), func(worker placement.Worker) bool { return !f.GetNode(worker).Entry.isUsable })
}

// dependsOnContentHolders reports whether only the holders of its bytes can give a pending version its replicas.
func (f *Fleet) dependsOnContentHolders(version placement.Version) bool {
	return f.Settings.PauseDownloads && version.Phase() == catalog.Pending && f.IsContentHeld(version)
}

// GetSizeWithFragmentation adds the end of each disk, which may be too small for a chunk.
func (f *Fleet) GetSizeWithFragmentation(size int64) int64 {
	return size * int64(1+f.Usable.Len())
}
