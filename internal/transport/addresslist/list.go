// Package addresslist holds the scheduler addresses of a node or client, and
// updates them from the addresses that the schedulers announce.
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

// Header carries an announcement in a scheduler's responses: the advertised
// host:port of each scheduler, separated by commas.
const Header = "Chunksched-Schedulers"

// Record is the durable part of a List.
type Record struct {
	// Configured is the list that Learned derives from. Another one ignores the record.
	Configured []string `json:"configured"`
	// IsDefault is Config.IsDefault. A list that is not the default ignores such a record.
	IsDefault bool `json:"is_default,omitempty"`
	// Learned is the last accepted announcement.
	Learned []string `json:"learned"`
	// Indirect is the last announcement, if it differs from Learned and lacked the dialed
	// address. It identifies the cluster in CheckAddress, and is never dialed.
	Indirect []string `json:"indirect,omitempty"`
}

// Config describes a List.
type Config struct {
	Addresses []string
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
	configured []string
	isDefault  bool
	save       func(Record) error

	mutex sync.Mutex
	// learned is nil while an override has equalled no announcement.
	learned []string
	// indirect is Record.Indirect.
	indirect []string
}

// New returns a list that starts from what an earlier process has learned.
func New(config Config) *List {
	list := &List{configured: config.Addresses, isDefault: config.IsDefault, save: config.Save}
	isNewlyNamed := config.Stored.IsDefault && !config.IsDefault
	if len(config.Stored.Learned) > 0 && AreEqual(config.Stored.Configured, config.Addresses) && !isNewlyNamed {
		list.learned, list.indirect = config.Stored.Learned, config.Stored.Indirect
	} else if !config.IsOverride {
		list.learned = config.Addresses
	}
	return list
}

// AreEqual compares two lists in any order.
func AreEqual(a, b []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

// GetConfigured returns Config.Addresses.
func (l *List) GetConfigured() []string { return l.configured }

// GetCurrent returns the addresses at which the schedulers are expected.
func (l *List) GetCurrent() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.learned == nil {
		return slices.Clone(l.configured)
	}
	return slices.Clone(l.learned)
}

// GetAll returns the current addresses, and then the other configured ones: a
// scheduler may advertise an address that only its peers can reach. Another
// cluster can have such a fallback address by now, which CheckAddress detects.
func (l *List) GetAll() []string { return appendMissing(l.GetCurrent(), l.configured) }

// GetShuffled is GetAll with the current addresses in random order.
func (l *List) GetShuffled() []string {
	addresses := l.GetCurrent()
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return appendMissing(addresses, l.configured)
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
	if AreEqual(announced, l.learned) {
		l.setIndirect(nil, logger)
		return
	}
	if !slices.Contains(announced, dialedAddress) {
		// A list that equals the configured one has no fallback address to check.
		if len(announced) > 0 && l.learned != nil && !AreEqual(l.learned, l.configured) {
			l.setIndirect(announced, logger)
		}
		return
	}
	if l.learned == nil && !AreEqual(announced, l.configured) {
		return
	}
	if l.learned == nil {
		announced = l.configured // The same addresses, in the user's order.
	}
	l.learned, l.indirect = announced, nil
	logger.Info("learned the scheduler addresses", "addresses", announced)
	l.saveRecord(logger)
}

// appendIndirect appends the addresses of Record.Indirect that addresses lacks.
func (l *List) appendIndirect(addresses []string) []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return appendMissing(addresses, l.indirect)
}

// setIndirect requires the mutex.
func (l *List) setIndirect(announced []string, logger *slog.Logger) {
	if !AreEqual(announced, l.indirect) {
		l.indirect = announced
		l.saveRecord(logger)
	}
}

// saveRecord requires the mutex.
func (l *List) saveRecord(logger *slog.Logger) {
	if l.save == nil {
		return
	}
	if err := l.save(Record{Configured: l.configured, IsDefault: l.isDefault, Learned: l.learned, Indirect: l.indirect}); err != nil {
		logger.Warn("cannot store the scheduler addresses; they apply until this process ends", "error", err)
	}
}
