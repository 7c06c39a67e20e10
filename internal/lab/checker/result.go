package checker

import (
	"fmt"
	"io"
	"strings"
)

// maxExamples limits the examples kept of each rule.
const maxExamples = 5

// Rule is one condition that a history must meet.
type Rule struct {
	// Promise is empty for avoidable failures, which are counted apart.
	Promise string `json:"promise,omitempty"`
	Name    string `json:"rule"`
}

var (
	ruleDeletedInGraceWindow = Rule{"P1", "deleted_in_grace_window"}
	ruleListedWithoutFile    = Rule{"P1", "listed_without_file"}
	ruleProbeMissed          = Rule{"P1", "probe_missed"}
	ruleStaleNotMarked       = Rule{"P1", "stale_not_marked"}
	ruleOverlap              = Rule{"P2", "overlapping_versions"}
	ruleGap                  = Rule{"P2", "replaced_without_successor"}
	ruleRegression           = Rule{"P2", "snapshot_regression"}
	ruleVisibleBelowFloor    = Rule{"P3", "visible_below_floor"}
	ruleVisibleWithoutFile   = Rule{"P3", "visible_without_file"}
	ruleMissingPart          = Rule{"P3", "missing_part"}
	rulePartlyVisible        = Rule{"P3", "partly_visible_change"}
	ruleConflictingSnapshots = Rule{"P4", "conflicting_snapshots"}
	ruleRewrittenVersion     = Rule{"P4", "rewritten_version"}
	ruleConflictingListing   = Rule{"P4", "conflicting_listing"}
	ruleUnpublishedSnapshot  = Rule{"P4", "unpublished_snapshot"}
	ruleBudget               = Rule{"P5", "budget_exceeded"}
	ruleBudgetOnDisk         = Rule{"P5", "budget_exceeded_on_disk"}
	ruleWrongBytes           = Rule{"P6", "wrong_bytes"}
	ruleIncompleteAnswer     = Rule{"P6", "incomplete_answer"}
	ruleWrongVersion         = Rule{"P6", "wrong_version"}
	ruleDeletedInRetention   = Rule{"P6", "deleted_in_retention"}
	ruleCapacity             = Rule{"P7", "capacity_exceeded"}
	ruleAppliedTwice         = Rule{"P8", "applied_twice"}
	ruleLostChange           = Rule{"P8", "lost_change"}
	ruleReorderedChange      = Rule{"P8", "reordered_change"}
	ruleForgedAnswer         = Rule{"P10", "forged_answer"}
	ruleFailureByForger      = Rule{"P10", "failure_by_forger"}
	ruleExpiredLease         = Rule{"P13", "expired_lease"}
	ruleWrongMirror          = Rule{"P14", "wrong_mirror"}
	ruleStalledChange        = Rule{"P11", "stalled_change"}
	ruleStalledRepair        = Rule{"P11", "stalled_repair"}
	ruleStalledJoin          = Rule{"P11", "stalled_join"}
	ruleStalledDrain         = Rule{"P11", "stalled_drain"}
	ruleStalledDeletion      = Rule{"P11", "stalled_deletion"}
	ruleAvoidableFailure     = Rule{"", "avoidable_failure"}
	ruleUnsentQueries        = Rule{"", "unsent_queries"}
)

// Promises names the promises in order.
var Promises = []string{"P1", "P2", "P3", "P4", "P5", "P6", "P7", "P8", "P9", "P10", "P11", "P13", "P14"}

// Example is one violation or avoidable failure.
type Example struct {
	Rule
	Seconds float64 `json:"seconds"`
	Message string  `json:"message"`
}

// String formats the example as one line.
func (e Example) String() string {
	return strings.TrimSpace(fmt.Sprintf("%s %s at %.3f s: %s", e.Promise, e.Name, e.Seconds, e.Message))
}

// QueryCounts classifies the queries of a history.
type QueryCounts struct {
	Total           int64 `json:"total"`
	Wrong           int64 `json:"wrong"`
	Failed          int64 `json:"failed"`
	FailedAvoidable int64 `json:"failed_avoidable"`
	FailedOverload  int64 `json:"failed_overload"`
	// Unsent queries expired in the client's queue for a gateway that was up. They are not among the failed ones.
	Unsent int64 `json:"unsent"`
}

func (q QueryCounts) String() string {
	return fmt.Sprintf("%d total, %d wrong, %d failed (%d avoidable, %d overload), %d unsent",
		q.Total, q.Wrong, q.Failed, q.FailedAvoidable, q.FailedOverload, q.Unsent)
}

// CheckSent returns an error if the load was not the scenario's, so that its latencies mean nothing.
func (q QueryCounts) CheckSent() error {
	if q.Unsent > 0 {
		return fmt.Errorf("%d queries were not sent: a gateway or the machine is too slow for the rate", q.Unsent)
	}
	return nil
}

// Result is the verdict on a history.
type Result struct {
	// Violations has a count for each promise, or nil if the history has no
	// observation that could violate it. P9 counts the violations of the other
	// promises that follow the first disk or clock fault.
	Violations map[string]*int64 `json:"violations"`
	Queries    QueryCounts       `json:"queries"`
	// MaxBudgetUse is the largest number of bytes that one worker requested or uploaded in
	// any n cycles, over n+1 budgets.
	MaxBudgetUse float64 `json:"max_budget_use"`
	// MaxDiskUse is the largest share of its capacity that one worker used.
	MaxDiskUse float64 `json:"max_disk_use"`
	// Observations counts the evidence by kind.
	Observations map[string]int64 `json:"observations"`
	Examples     []Example        `json:"examples"`
}

// Err returns an error that names the violated promises, if there are any.
// Every wrong answer is a violation of P6.
func (r *Result) Err() error {
	var violated []string
	for _, promise := range Promises {
		count := r.Violations[promise]
		if count != nil && *count > 0 {
			violated = append(violated, fmt.Sprintf("%s (%d)", promise, *count))
		}
	}
	if len(violated) == 0 {
		return nil
	}
	return fmt.Errorf("violated promises: %s", strings.Join(violated, ", "))
}

// WriteText prints the counts and the examples.
func (r *Result) WriteText(output io.Writer) {
	for _, promise := range Promises {
		if count := r.Violations[promise]; count != nil {
			fmt.Fprintf(output, "%s: %d violations\n", promise, *count)
		} else {
			fmt.Fprintf(output, "%s: not checked, no relevant observation\n", promise)
		}
	}
	fmt.Fprintf(output, "queries: %s\n", r.Queries)
	fmt.Fprintf(output, "max budget use: %.3f, max disk use: %.3f\n", r.MaxBudgetUse, r.MaxDiskUse)
	for _, example := range r.Examples {
		fmt.Fprintln(output, example)
	}
}
