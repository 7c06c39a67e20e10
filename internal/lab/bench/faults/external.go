package faults

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/bench/eventlog"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
)

var externalEffects = []string{checker.EffectDown, checker.EffectDegraded, checker.EffectForgery, checker.EffectDiskLoss, checker.EffectClockStep}

// ExternalFault is one line of a faults file. Times are Unix seconds on the
// benchmark's machine. To is zero for a fault that does not end.
type ExternalFault struct {
	Node   string  `json:"node"`
	Effect string  `json:"effect"`
	From   float64 `json:"from"`
	To     float64 `json:"to"`
}

// RecordExternalFaults adds to the history the faults that another program has
// injected and described in a JSON Lines file.
func RecordExternalFaults(path string, log *eventlog.Log) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	convertTime := func(unixSeconds float64) checker.Time {
		return max(1, checker.FromDuration(log.ConvertTime(time.UnixMicro(int64(unixSeconds*1e6)))))
	}
	for index, line := range slices.Collect(bytes.Lines(text)) {
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		fault, err := decodeExternalFault(line)
		if err != nil {
			return fmt.Errorf("%s, line %d: %w", path, index+1, err)
		}
		log.Record(checker.Event{Time: convertTime(fault.From), Fault: &checker.Fault{ID: index, Node: fault.Node, Effect: fault.Effect}})
		if fault.To != 0 {
			log.Record(checker.Event{Time: convertTime(fault.To), Fault: &checker.Fault{ID: index, Ended: true}})
		}
	}
	return nil
}

func decodeExternalFault(line []byte) (fault ExternalFault, err error) {
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&fault)
	switch {
	case err != nil:
		return fault, err
	case fault.Node == "":
		return fault, errors.New("node is missing")
	case !slices.Contains(externalEffects, fault.Effect):
		return fault, fmt.Errorf("invalid effect %q: expected one of %v", fault.Effect, externalEffects)
	case fault.From <= 0 || (fault.To != 0 && fault.To < fault.From):
		return fault, fmt.Errorf("invalid interval from %f to %f: expected Unix seconds in order", fault.From, fault.To)
	}
	return fault, nil
}
