// Package addresslist says which cluster a node or client belongs to, and where its schedulers are.
//
// Each request names the caller's copy ID, and a scheduler of another cluster refuses it without
// announcing anything. So no address identifies a cluster, and every known one may be dialed.
// A clone that was not declared a copy has its source's IDs, and differs by its branch ID.
//
// Configured addresses can be those of proxies, which an announcement must not
// bypass. So a list accepts an announcement only from an address that it contains.
// A list that overrides the cluster's own must first equal an announcement.
package addresslist

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
)

// Record is the durable part of a List.
type Record struct {
	// The other fields derive from Configured and CopyID. A list with another value of either ignores the record.
	Configured []string `json:"configured"`
	CopyID     string   `json:"copy_id,omitempty"`
	// IsDefault is Config.IsDefault. A list that is not the default ignores such a record.
	IsDefault bool `json:"is_default,omitempty"`
	// Learned is the last accepted announcement. It is nil while an override has equalled none.
	Learned []string `json:"learned"`
	// ClusterID is that of the last cluster in use that has answered.
	ClusterID string `json:"cluster_id,omitempty"`
	// BranchID is the BranchIDHeader of that answer.
	BranchID string `json:"branch_id,omitempty"`
}

// Config describes a List.
type Config struct {
	Addresses []string
	// CopyID is empty unless the cluster is a copy with its source's CA.
	CopyID string
	// IsOverride means that Addresses are not those of the token or the credentials.
	IsOverride bool
	// IsDefault means that neither --schedulers nor client.yaml has named Addresses.
	IsDefault bool
	// Stored is the last argument of Save, if any.
	Stored Record
	// Save may be nil, for a list in memory only.
	Save func(Record) error
}

// List is safe for concurrent use.
type List struct {
	config Config

	mutex  sync.Mutex
	record Record
}

// New returns a list that starts from what an earlier process has learned.
func New(config Config) *List {
	list, stored := &List{config: config}, config.Stored
	list.SetCopyID(config.CopyID)
	if isNewlyNamed := stored.IsDefault &&
		!config.IsDefault; AreEqual(stored.Configured, config.Addresses) && stored.CopyID == config.CopyID &&
		!isNewlyNamed {
		list.record.ClusterID, list.record.BranchID = stored.ClusterID, stored.BranchID
		if len(stored.Learned) > 0 {
			list.record.Learned = stored.Learned
		}
	}
	return list
}

// SetCopyID makes the list that of another cluster, and forgets what it has learned. It stores nothing.
func (l *List) SetCopyID(copyID string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.record = Record{Configured: l.config.Addresses, CopyID: copyID, IsDefault: l.config.IsDefault}
	if !l.config.IsOverride {
		l.record.Learned = l.config.Addresses
	}
}

func (l *List) getRecord() Record {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.record
}

// GetCopyID returns Config.CopyID, or the last argument of SetCopyID.
func (l *List) GetCopyID() string { return l.getRecord().CopyID }

// AreEqual compares two lists in any order.
func AreEqual(a, b []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

// GetConfigured returns Config.Addresses.
func (l *List) GetConfigured() []string { return l.config.Addresses }

// GetCurrent returns the addresses at which the schedulers are expected.
func (l *List) GetCurrent() []string {
	if learned := l.getRecord().Learned; learned != nil {
		return slices.Clone(learned)
	}
	return slices.Clone(l.config.Addresses)
}

// GetAll returns the current addresses, and then the other configured ones: a replacement
// may have been undone, and a scheduler may advertise an address that only its peers can reach.
func (l *List) GetAll() []string { return appendMissing(l.GetCurrent(), l.config.Addresses) }

// GetShuffled is GetAll with the current addresses in random order.
func (l *List) GetShuffled() []string {
	addresses := l.GetCurrent()
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return appendMissing(addresses, l.config.Addresses)
}

func appendMissing(addresses, candidates []string) []string {
	for _, address := range candidates {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// Learn handles an announcement of the authenticated scheduler at dialedAddress.
func (l *List) Learn(dialedAddress string, announced []string, logger *slog.Logger) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if AreEqual(announced, l.record.Learned) || !slices.Contains(announced, dialedAddress) {
		return
	}
	if l.record.Learned == nil {
		if !AreEqual(announced, l.config.Addresses) {
			return
		}
		announced = l.config.Addresses // The same addresses, in the user's order.
	}
	l.record.Learned = announced
	logger.Info("learned the scheduler addresses", "addresses", announced)
	l.saveRecord(logger)
}

func (l *List) learnClusterID(clusterID string, logger *slog.Logger) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if clusterID != "" && clusterID != l.record.ClusterID {
		l.record.ClusterID = clusterID
		l.saveRecord(logger)
	}
}

func (l *List) learnBranchID(branchID string, logger *slog.Logger) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if branchID != l.record.BranchID {
		l.record.BranchID = branchID
		l.saveRecord(logger)
	}
}

// saveRecord requires the mutex.
func (l *List) saveRecord(logger *slog.Logger) {
	if l.config.Save == nil {
		return
	}
	if err := l.config.Save(l.record); err != nil {
		logger.Warn("cannot store the scheduler addresses; they apply until this process ends", "error", err)
	}
}
