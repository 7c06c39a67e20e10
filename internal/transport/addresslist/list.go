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
	// Learned is the last accepted announcement.
	Learned []string `json:"learned"`
}

// Config describes a List.
type Config struct {
	Addresses []string
	// IsOverride means that Addresses are not those of the token or the credentials.
	IsOverride bool
	// Stored is the last argument of Save, if any.
	Stored Record
	// Save may be nil, for a list in memory only.
	Save func(Record) error
}

// List is safe for concurrent use.
type List struct {
	configured []string
	save       func(Record) error

	mutex sync.Mutex
	// learned is nil while an override has equalled no announcement.
	learned []string
}

// New returns a list that starts from what an earlier process has learned.
func New(config Config) *List {
	list := &List{configured: config.Addresses, save: config.Save}
	if len(config.Stored.Learned) > 0 && AreEqual(config.Stored.Configured, config.Addresses) {
		list.learned = config.Stored.Learned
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
func (l *List) GetAll() []string { return l.appendConfigured(l.GetCurrent()) }

// GetShuffled is GetAll with the current addresses in random order.
func (l *List) GetShuffled() []string {
	addresses := l.GetCurrent()
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return l.appendConfigured(addresses)
}

func (l *List) appendConfigured(addresses []string) []string {
	for _, address := range l.configured {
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
	if !slices.Contains(announced, dialedAddress) || AreEqual(announced, l.learned) || l.learned == nil && !AreEqual(announced, l.configured) {
		return
	}
	if l.learned == nil {
		announced = l.configured // The same addresses, in the user's order.
	}
	l.learned = announced
	logger.Info("learned the scheduler addresses", "addresses", announced)
	if l.save == nil {
		return
	}
	if err := l.save(Record{Configured: l.configured, Learned: announced}); err != nil {
		logger.Warn("cannot store the scheduler addresses; they apply until this process ends", "error", err)
	}
}
