package addresslist

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

var logger = slog.New(slog.DiscardHandler)

func TestLearn(t *testing.T) {
	for name, test := range map[string]struct {
		configured string
		isOverride bool
		// Each announcement starts with the dialed address.
		announcements []string
		expected      string
	}{
		"one replacement":             {"a b c", false, []string{"b x b c"}, "x b c a"},
		"every scheduler is replaced": {"a b c", false, []string{"b x b c", "x x y c", "y x y z"}, "x y z a b c"},
		"a token names proxies":       {"p q r", false, []string{"p a b c", "q x b c"}, "p q r"},
		"an override names one proxy": {"p b c", true, []string{"b a b c", "b x b c"}, "p b c"},
		"an override names a subset":  {"b", true, []string{"b a b c"}, "b"},
		"an override names no proxy":  {"c b a", true, []string{"b a b c", "b x b c"}, "x b c a"},
		"a response has no addresses": {"a b c", false, []string{"b"}, "a b c"},
		"a scheduler returns":         {"a b c", false, []string{"b x b c", "b a b c"}, "a b c"},
	} {
		t.Run(name, func(t *testing.T) {
			list := New(Config{Addresses: strings.Fields(test.configured), IsOverride: test.isOverride})
			for _, announcement := range test.announcements {
				fields := strings.Fields(announcement)
				list.Learn(fields[0], fields[1:], logger)
			}
			assert.Equal(t, strings.Fields(test.expected), list.GetAll())
			assert.ElementsMatch(t, list.GetAll(), list.GetShuffled())
		})
	}
}

func TestRecordAppliesOnlyToItsConfiguredList(t *testing.T) {
	var saved []Record
	config := Config{Addresses: []string{"a", "b"}, Save: func(record Record) error {
		saved = append(saved, record)
		return errors.New("the disk is full")
	}}
	list := New(config)
	for _, announced := range [][]string{{"b", "a"}, {"x", "b"}, {"x", "b"}} {
		list.Learn("b", announced, logger)
	}
	assert.Equal(t, []string{"x", "b"}, list.GetCurrent())
	assert.Len(t, saved, 1)

	config.Stored = saved[0]
	assert.Equal(t, []string{"x", "b"}, New(config).GetCurrent())
	config.Addresses, config.IsOverride = []string{"p", "q"}, true
	assert.Equal(t, []string{"p", "q"}, New(config).GetAll())
}
