// Package archivemodel checks the recovery from the archive on abstract models: of its segments, of the fence
// of a former leader, of the committee's leases, and of the rules in package generation. Each Raft history is
// a single process here; package recoverymodel checks the members of one history.
//
// A recovery may start in any state, so no result depends on the rule that triggers one.
package archivemodel

import (
	"slices"
	"strings"
)

// violation is empty in a correct state.
type violation string

// omission names the part of the protocol that a model leaves out.
type omission int

// result has a shortest trace to its violation, if there is one.
type result struct {
	stateCount int
	violation  violation
	trace      string
	// actions holds the actions that were enabled in any state.
	actions map[string]bool
}

// searchStates explores every reachable state, breadth first.
func searchStates[S comparable](initial S, visitSuccessors func(current S, visit func(action string, next S)), findViolation func(S) violation) result {
	type entry struct {
		state       S
		parentIndex int
		action      string
	}
	queue := []entry{{state: initial}}
	isKnown, actions := map[S]bool{queue[0].state: true}, map[string]bool{}
	for index := 0; index < len(queue); index++ {
		if found := findViolation(queue[index].state); found != "" {
			var trace []string
			for ; index > 0; index = queue[index].parentIndex {
				trace = append(trace, queue[index].action)
			}
			slices.Reverse(trace)
			return result{stateCount: len(queue), violation: found, trace: strings.Join(trace, "\n")}
		}
		visitSuccessors(queue[index].state, func(action string, next S) {
			if actions[action] = true; !isKnown[next] {
				isKnown[next], queue = true, append(queue, entry{next, index, action})
			}
		})
	}
	return result{stateCount: len(queue), actions: actions}
}
