package scenario

import (
	"maps"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// actionKeys lists the keys of an action besides at, action, every and times.
type actionKeys struct{ required, optional string }

const workerTargetKeys = "count operators provider class select"

var keysByAction = map[Action]actionKeys{
	JoinWorkers:         {"count", "class"},
	CrashWorkers:        {"", workerTargetKeys + " duration disk disk_age"},
	DrainWorkers:        {"", workerTargetKeys},
	PauseWorkers:        {"duration", workerTargetKeys},
	LagWorkers:          {"duration delay", workerTargetKeys},
	SlowWorkers:         {"duration factor", workerTargetKeys},
	PartitionWorkers:    {"duration from", workerTargetKeys},
	CorruptReplicas:     {"count", "class select"},
	FillDisks:           {"duration", workerTargetKeys},
	BreakDisks:          {"duration mode", workerTargetKeys},
	DenyOrigin:          {"duration", workerTargetKeys},
	ForgeAnswers:        {"duration", workerTargetKeys},
	HangSchedulerDisks:  {"target duration", ""},
	PartitionSite:       {"site duration", ""},
	LagGateways:         {"count duration delay", ""},
	PartitionGateways:   {"count duration", ""},
	CrashGateways:       {"count duration", ""},
	CrashSchedulers:     {"target duration", "disk disk_age"},
	PauseSchedulers:     {"target duration", ""},
	PartitionSchedulers: {"target duration", ""},
	ArchiveOutage:       {"duration", ""},
	OriginOutage:        {"duration", ""},
	CorrectChunks:       {"count", "dataset atomic changed_fraction"},
	ReorganizeHead:      {"count", "dataset"},
	RevertChange:        {"", ""},
	RepartitionChunks:   {"count into", "dataset"},
	AppendChunks:        {"count", "dataset"},
	SetQueryRate:        {"rate", ""},
	ShiftPopularity:     {"", ""},
	StepClocks:          {"role count offset", ""},
}

func (e *Event) bindKeys() map[string]decoder {
	return map[string]decoder{
		"at":               bindDuration(&e.At, 0),
		"action":           bindText(new(string)),
		"every":            bindDuration(&e.Every, time.Millisecond),
		"times":            bindInt(&e.Times, 1, maxTimelineEvents),
		"count":            bindInt(&e.Count, 1, maxChunks),
		"operators":        bindInt(&e.Operators, 1, maxWorkers),
		"class":            bindText(&e.Class),
		"provider":         bindText(&e.Provider),
		"select":           bindChoice(&e.Select, SelectRandom, SelectHottest, SelectDownloading),
		"duration":         bindDuration(&e.Duration, time.Millisecond),
		"disk":             bindChoice(&e.Disk, DiskIntact, DiskEmpty, DiskOld),
		"disk_age":         bindDuration(&e.DiskAge, time.Millisecond),
		"delay":            bindDuration(&e.Delay, time.Millisecond),
		"offset":           bindDuration(&e.Offset, -maxDuration),
		"factor":           bindFloat(&e.Factor, 1e-6, 1),
		"rate":             bindRate(&e.Rate),
		"from":             bindChoice(&e.From, FromSchedulers, FromGateways, FromGatewaysOnly, FromOrigin, FromAll),
		"target":           bindChoice(&e.Target, TargetLeader, TargetFollower, TargetAll),
		"role":             bindChoice(&e.Role, RoleWorker, RoleGateway, RoleScheduler),
		"dataset":          bindText(&e.Dataset),
		"atomic":           bindBool(&e.Atomic),
		"mode":             bindChoice(&e.Mode, ModeHang, ModeIOError, ModeReadOnly),
		"site":             bindText(&e.Site),
		"changed_fraction": bindFloat(&e.ChangedFraction, 0, 1),
		"into":             bindInt(&e.Into, 1, maxChunks),
	}
}

// decodeAction reads the action first, because it determines the other keys.
func decodeAction(node *yaml.Node) (Action, error) {
	if node.Kind != yaml.MappingNode {
		return "", newLineError(node.Line, "an event must be a mapping of keys to values")
	}
	for pair := range slices.Chunk(node.Content, 2) {
		if pair[0].Value != "action" {
			continue
		}
		var action string
		var choices []string
		for _, choice := range slices.Sorted(maps.Keys(keysByAction)) {
			choices = append(choices, string(choice))
		}
		if err := bindChoice(&action, choices...)(resolveAlias(pair[1])); err != nil {
			return "", newLineError(pair[0].Line, "action: %v", err)
		}
		return Action(action), nil
	}
	return "", newLineError(node.Line, `missing key "action" in an event`)
}

func (s *Scenario) decodeEvent(node *yaml.Node) error {
	action, err := decodeAction(node)
	if err != nil {
		return err
	}
	event := Event{Action: action, Line: node.Line, Select: SelectRandom, Disk: DiskIntact, ChangedFraction: 1}
	keys := keysByAction[action]
	required := strings.Fields("at action " + keys.required)
	allowed := slices.Concat(required, strings.Fields("every times "+keys.optional))
	decoders := event.bindKeys()
	maps.DeleteFunc(decoders, func(key string, _ decoder) bool { return !slices.Contains(allowed, key) })
	if err := decodeMapping(node, "a "+string(action)+" event", decoders, required...); err != nil {
		return err
	}
	switch {
	case slices.Contains(allowed, "operators") && (event.Count == 0) == (event.Operators == 0) && (event.Count > 0 || event.Provider == ""):
		return newLineError(
			node.Line,
			"%s needs exactly one of the keys count and operators, or only the key provider",
			action,
		)
	case (event.Every == 0) != (event.Times == 0):
		return newLineError(node.Line, "the keys every and times must be given together")
	case (event.Disk == DiskOld) != (event.DiskAge != 0):
		return newLineError(node.Line, "disk: old and the key disk_age must be given together")
	case event.Disk != DiskIntact && event.Duration == 0:
		return newLineError(node.Line, "disk: %s needs the key duration, without which the worker never returns", event.Disk)
	}
	event.Times, event.Description = max(event.Times, 1), describeEvent(action, node)
	s.Events = append(s.Events, event)
	return nil
}

func describeEvent(action Action, node *yaml.Node) string {
	parts := []string{string(action)}
	for pair := range slices.Chunk(node.Content, 2) {
		if !slices.Contains([]string{"at", "action", "every", "times"}, pair[0].Value) {
			parts = append(parts, pair[0].Value+": "+resolveAlias(pair[1]).Value)
		}
	}
	return strings.Join(parts, ", ")
}
