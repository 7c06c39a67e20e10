package fleet

import (
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// A provider is the weakest failure domain, after operators and sites: no provider should have
// a chunk's whole floor. A worker without the label shares a provider with no other.

// providerTable counts the members of each provider. It has no zero.
type providerTable struct {
	memberCounts map[string]int
	// ChangeCount counts the members that have entered or left a provider.
	ChangeCount uint64
}

func (t *providerTable) updateNode(before, after *IndexEntry) {
	if before.isMember != after.isMember || before.Provider != after.Provider {
		t.ChangeCount++
		t.addMember(before, -1)
		t.addMember(after, +1)
	}
}

func (t *providerTable) addMember(entry *IndexEntry, sign int) {
	if !entry.isMember {
		return
	}
	if t.memberCounts[entry.Provider] += sign; t.memberCounts[entry.Provider] == 0 {
		delete(t.memberCounts, entry.Provider)
	}
}

// HasProviders reports whether providers affect placement.
func (f *Fleet) HasProviders() bool { return len(f.Providers.memberCounts) > 1 }

// FindCommonProvider returns the provider of all the workers, or "". It also returns
// "" unless one more replica completes the version's floor.
func (f *Fleet) FindCommonProvider(version placement.Version, groups ...[]placement.Worker) (common string) {
	if !f.HasProviders() || version.Floor() < 2 {
		return ""
	}
	count := 0
	for _, workers := range groups {
		for _, worker := range workers {
			if count++; count == 1 {
				common = worker.Spec().GetProvider()
			} else if common != worker.Spec().GetProvider() {
				return ""
			}
		}
	}
	if count+1 < version.Floor() {
		return ""
	}
	return common
}

// HasProvider is false for the empty name.
func (n *Node) HasProvider(name string) bool { return name != "" && n.Entry.Provider == name }
