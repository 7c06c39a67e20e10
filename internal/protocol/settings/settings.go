// Package settings defines the replicated cluster settings and the timeouts
// that derive from them.
package settings

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/units"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Settings are the values that every node of a cluster shares.
type Settings struct {
	Cycle             time.Duration
	GraceWindow       time.Duration
	HeartbeatInterval time.Duration
	RepairDelay       time.Duration
	MaxQueryDuration  time.Duration
	// OriginBudget limits the fleet's downloads, in bytes per second. Zero is unlimited.
	OriginBudget float64
	// WorkerQueryCapacity is the chunk reads per second assumed of a worker that declares none.
	WorkerQueryCapacity float64
	PauseRebalance      bool
	PauseDeletions      bool
	// PauseDownloads leaves only the adoption of copies that workers already hold.
	PauseDownloads bool
	// Migrating withholds the downloads of imported chunks, and pauses deletions and rebalancing.
	Migrating bool
	// PreferOrigin makes copies of existing versions come from the origin, not from peers.
	PreferOrigin bool
}

// Default returns the settings of a new cluster.
func Default() Settings {
	return Settings{
		Cycle:               time.Second,
		GraceWindow:         10 * time.Minute,
		HeartbeatInterval:   2 * time.Second,
		RepairDelay:         2 * time.Minute,
		MaxQueryDuration:    30 * time.Minute,
		WorkerQueryCapacity: 2000,
	}
}

// Retention is how long a retired copy stays on disk.
func (s Settings) Retention() time.Duration { return s.GraceWindow + s.MaxQueryDuration }

// OverdueTimeout is the time after which a silent worker is overdue, and its most
// urgent work starts elsewhere.
func (s Settings) OverdueTimeout() time.Duration { return s.HeartbeatInterval * 3 / 2 }

// SilenceTimeout is the time after which a silent node is suspect, and a node
// that has left a number unapplied is lagging.
func (s Settings) SilenceTimeout() time.Duration { return 3 * s.HeartbeatInterval }

// WitnessLease is how long a worker votes for a leader after its last acknowledged report. It outlasts a failover.
func (s Settings) WitnessLease() time.Duration { return 10 * s.HeartbeatInterval }

// AttemptTimeout is how long a gateway waits for a worker's first byte, the dial included.
func (s Settings) AttemptTimeout() time.Duration { return 15 * s.HeartbeatInterval }

// field converts one setting to and from text.
type field struct {
	parse  func(text string) error
	format func() string
}

func bindField[T any](target *T, parse func(string) (T, error), format func(T) string) field {
	return field{
		parse:  func(text string) (err error) { *target, err = parse(text); return err },
		format: func() string { return format(*target) },
	}
}

func (s *Settings) bindFields() map[string]field {
	bindDuration := func(target *time.Duration) field { return bindField(target, parseDuration, time.Duration.String) }
	bindSwitch := func(target *bool) field { return bindField(target, strconv.ParseBool, strconv.FormatBool) }
	return map[string]field{
		"cycle":              bindDuration(&s.Cycle),
		"grace_window":       bindDuration(&s.GraceWindow),
		"heartbeat_interval": bindDuration(&s.HeartbeatInterval),
		"repair_delay":       bindDuration(&s.RepairDelay),
		"max_query_duration": bindDuration(&s.MaxQueryDuration),
		"origin_budget":      bindField(&s.OriginBudget, units.ParseByteRate, units.FormatExactByteRate),
		"worker_query_capacity": bindField(&s.WorkerQueryCapacity, units.ParseEventRate, func(rate float64) string {
			return strconv.FormatFloat(rate, 'f', -1, 64) + "/s"
		}),
		"prefer_origin":   bindSwitch(&s.PreferOrigin),
		"migrating":       bindSwitch(&s.Migrating),
		"pause_rebalance": bindSwitch(&s.PauseRebalance),
		"pause_deletions": bindSwitch(&s.PauseDeletions),
		"pause_downloads": bindSwitch(&s.PauseDownloads),
	}
}

func parseDuration(text string) (time.Duration, error) {
	const minimum, maximum = time.Millisecond, 365 * 24 * time.Hour
	duration, err := time.ParseDuration(text)
	if err != nil || duration < minimum || duration > maximum {
		return 0, fmt.Errorf("invalid duration %q: expected a value from %s to %s, such as 90s or 1h30m", text, minimum, maximum)
	}
	return duration, nil
}

// Keys returns the names of all settings, sorted.
func Keys() []string {
	return slices.Sorted(maps.Keys(new(Settings).bindFields()))
}

// With returns s with the given values applied. It refuses unknown keys and
// inconsistent results.
func (s Settings) With(values map[string]string) (Settings, error) {
	fields := s.bindFields()
	for _, key := range slices.Sorted(maps.Keys(values)) {
		field, known := fields[key]
		if !known {
			return Settings{}, fmt.Errorf("unknown setting %q: expected one of %s", key, strings.Join(Keys(), ", "))
		}
		if err := field.parse(strings.TrimSpace(values[key])); err != nil {
			return Settings{}, fmt.Errorf("setting %s: %w", key, err)
		}
	}
	if err := s.validate(); err != nil {
		return Settings{}, err
	}
	return s, nil
}

func (s Settings) validate() error {
	switch {
	case s.RepairDelay < s.SilenceTimeout():
		return fmt.Errorf("repair_delay %s must be at least three times heartbeat_interval %s", s.RepairDelay, s.HeartbeatInterval)
	case s.GraceWindow < s.SilenceTimeout():
		return fmt.Errorf("grace_window %s must be at least three times heartbeat_interval %s", s.GraceWindow, s.HeartbeatInterval)
	case s.OriginBudget > 1e12:
		// The encoding, in bytes per hour, must stay exact.
		return fmt.Errorf("origin_budget %s/s must be at most 1TB/s; 0 is unlimited", units.FormatSize(int64(s.OriginBudget)))
	case s.WorkerQueryCapacity <= 0:
		return errors.New("worker_query_capacity must be above 0/s")
	}
	return nil
}

// CheckRetention refuses values that raise a part of the retention above a day, because a committed retention
// cannot be withdrawn. It is separate from With, which must accept what earlier releases have committed.
func (s Settings) CheckRetention(values map[string]string) error {
	const maximum = 24 * time.Hour
	checkValue := func(key string, current time.Duration) error {
		// With reports a value that does not parse.
		if value, _ := time.ParseDuration(strings.TrimSpace(values[key])); value > max(maximum, current) {
			return fmt.Errorf("%s %s must be at most %s, because copies are retained for that long even after it is lowered; to keep them longer, pause deletions", key, value, maximum)
		}
		return nil
	}
	return errors.Join(checkValue("grace_window", s.GraceWindow), checkValue("max_query_duration", s.MaxQueryDuration))
}

// ToProto encodes every setting.
func (s Settings) ToProto() *pb.Settings {
	values := map[string]string{}
	for key, field := range s.bindFields() {
		values[key] = field.format()
	}
	return &pb.Settings{Values: values}
}

// FromProto decodes committed settings. It ignores keys of a newer release.
func FromProto(message *pb.Settings) (Settings, error) {
	known := new(Settings).bindFields()
	values := maps.Clone(message.GetValues())
	maps.DeleteFunc(values, func(key, _ string) bool { _, ok := known[key]; return !ok })
	return Default().With(values)
}
