package recoverymodel

import (
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

var isLarge = flag.Bool("large", false, "check the large configurations, which take roughly 30 minutes on 8 cores and 50 GB")

var smallModels = []model{
	{maxTerm: 2, maxLogLength: 2, budget: budget{diskFaults: 1}},
	{maxTerm: 2, maxLogLength: 1, budget: budget{diskFaults: 1, diskCopies: 1}},
	{maxTerm: 2, maxLogLength: 1, budget: budget{diskFaults: 1, delayedRequests: 1}},
	{maxTerm: 1, maxLogLength: 1, budget: budget{restarts: 3}},
	{maxTerm: 1, maxLogLength: 1, budget: budget{restarts: 3, diskFaults: 2}},
	{maxTerm: 1, maxLogLength: 1, budget: budget{restarts: 1, vouches: 1, diskFaults: 1}},
	{maxTerm: 2, maxLogLength: 1, budget: budget{moves: 1}},
	{maxTerm: 2, maxLogLength: 1, budget: budget{restarts: 1, delayedRequests: 1}},
	{maxTerm: 1, maxLogLength: 1, budget: budget{diskFaults: 2, diskCopies: 1}},
}

var largeModels = []model{
	{maxTerm: 4, maxLogLength: 1, budget: budget{diskFaults: 1, diskCopies: 1}},
	{maxTerm: 1, maxLogLength: 1, budget: budget{restarts: 3, diskFaults: 1}},
	{maxTerm: 2, maxLogLength: 2, budget: budget{restarts: 3, diskFaults: 2}},
	{maxTerm: 3, maxLogLength: 2, budget: budget{restarts: 1, diskFaults: 2}},
	{maxTerm: 4, maxLogLength: 2, budget: budget{diskFaults: 1, diskCopies: 1}},
	{maxTerm: 3, maxLogLength: 2, budget: budget{diskFaults: 1, diskCopies: 1, delayedRequests: 1}},
	{maxTerm: 2, maxLogLength: 1, budget: budget{diskFaults: 2, diskCopies: 1, delayedRequests: 1}},
	{maxTerm: 2, maxLogLength: 1, budget: budget{restarts: 1, vouches: 1, diskFaults: 1}},
	{maxTerm: 3, maxLogLength: 2, budget: budget{diskFaults: 1, diskCopies: 1}},
	{maxTerm: 2, maxLogLength: 1, budget: budget{restarts: 1, moves: 1}},
	{maxTerm: 2, maxLogLength: 1, budget: budget{diskFaults: 1, moves: 1}},
	{maxTerm: 1, maxLogLength: 1, budget: budget{restarts: 2, diskFaults: 1, diskCopies: 1}},
	{maxTerm: 1, maxLogLength: 1, budget: budget{restarts: 1, diskFaults: 1, delayedRequests: 1}},
	{maxTerm: 1, maxLogLength: 1, budget: budget{restarts: 1, diskFaults: 2}},
	{maxTerm: 2, maxLogLength: 1, budget: budget{restarts: 1, diskFaults: 2}},
}

func TestRuleIsSafeAndFreeOfDeadlock(t *testing.T) {
	models := smallModels
	if *isLarge {
		models = largeModels
	}
	for _, m := range models {
		t.Run(fmt.Sprintf("marks=%t,terms=%d,entries=%d,faults=%v", m.omission != omitMarks, m.maxTerm, m.maxLogLength, m.budget), func(t *testing.T) {
			outcome := m.check()
			require.Equal(t, noViolation, outcome.violation, "%s:\n%s", outcome.violation, outcome.trace)
			t.Logf("%d states, depth %d", outcome.stateCount, outcome.depth)
		})
	}
}

func TestEachPartOfTheRuleIsNecessary(t *testing.T) {
	oneFault, oldDisk := budget{diskFaults: 1}, budget{diskFaults: 1, diskCopies: 1, skipsBootstrap: true}
	for _, test := range []struct {
		name     string
		model    model
		expected violation
	}{
		{"ask both peers", model{1, 1, oneFault, omitSecondPeer}, twoLeadersInOneTerm},
		{"reject leaders below the highest term", model{2, 1, oneFault, omitTermFloor}, committedEntryLost},
		{"abstain in the highest term", model{1, 1, oneFault, omitAbstention}, twoLeadersInOneTerm},
		{"refuse votes for a short log", model{2, 1, oneFault, omitInboundVoteGate}, committedEntryLost},
		{"do not campaign with a short log", model{2, 1, oneFault, omitOutboundVoteGate}, committedEntryLost},
		{"keep asking", model{1, 1, budget{restarts: 1, diskFaults: 1}, omitRepeatedQueries}, deadlock},
		{"answer while recovering", model{1, 1, oneFault, omitAnswersWhileAsking}, deadlock},
		{"lose one disk at a time", model{2, 1, budget{diskFaults: 2}, omitSingleFaultAssumption}, twoLeadersInOneTerm},
		{"compare the mark's term", model{1, 1, oldDisk, omitMarkTerm}, twoLeadersInOneTerm},
		{"compare the mark's position", model{2, 1, oldDisk, omitMarkPosition}, committedEntryLost},
		{"update the mark before each promise", model{1, 1, oldDisk, omitMarkUpdates}, twoLeadersInOneTerm},
		{"create the mark after the recovery", model{2, 1, budget{restarts: 1, diskFaults: 1, skipsBootstrap: true}, omitRecoveryBeforeMark}, committedEntryLost},
		{"keep the mark out of copies", model{1, 1, oldDisk, omitVolatileMark}, twoLeadersInOneTerm},
		{"have a peer confirm the mark", model{1, 1, budget{moves: 1}, omitConfirmation}, twoLeadersInOneTerm},
		{"abandon a mark that no peer confirms", model{2, 1, budget{moves: 1}, omitNewIncarnation}, committedEntryLost},
		{"vouch once", model{1, 1, budget{vouches: 1, diskFaults: 1}, omitSingleVouch}, twoLeadersInOneTerm},
	} {
		t.Run(test.name, func(t *testing.T) {
			outcome := test.model.check()
			require.Equal(t, test.expected, outcome.violation, "%s:\n%s", outcome.violation, outcome.trace)
			t.Logf("%s after %d states:\n%s", outcome.violation, outcome.stateCount, outcome.trace)
		})
	}
}

func TestBudgetAboveMaxFaultCountIsRejected(t *testing.T) {
	for _, excessive := range []budget{{restarts: maxFaultCount + 1}, {diskFaults: maxFaultCount + 1}} {
		require.Panics(t, func() { (&model{budget: excessive}).check() })
	}
}
