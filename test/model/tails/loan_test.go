package tails

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// history runs named steps in order.
type history struct {
	config    Config
	current   state
	violation string
}

func newHistory(defect Defect) *history {
	config := Config{ReplicaCount: maxReplicaCount, LogLength: maxLogLength, ChangeCount: 2, ElectionCount: 1, FaultCount: 2, Defect: defect}
	return &history{config: config, current: newInitialState()}
}

// tryStep takes the step with description, and reports whether the rules permit it.
func (h *history) tryStep(description string) bool {
	next, _, isFound := findSuccessor(&h.config, &h.current, func(_ *state, taken step) bool { return taken.String() == description })
	if isFound {
		h.violation += findViolation(&h.current, &next, "")
		h.current = next
	}
	return isFound
}

func (h *history) runSteps(t *testing.T, script string) {
	t.Helper()
	for description := range strings.SplitSeq(script, ";") {
		require.True(t, h.tryStep(strings.TrimSpace(description)), "step %q is not possible", description)
	}
}

const lendToL = `A proposes the voters ABL; A sends an entry to B; A commits; A leaves the joint configuration;
	A sends an entry to B; A commits`

// C is down and L is lent. B pauses, and the range commits on A and L. C returns, and B and C install tails beyond it.
func TestLoanEndsOnlyAfterAFetch(t *testing.T) {
	const script = lendToL + `; A proposes the range; A sends an entry to L; A sends an entry to L; A sends an entry to L;
		A commits; A sends a tail to B; A sends a tail to C`
	const endLoan = `A proposes the voters ABC; A sends an entry to B; A commits; A leaves the joint configuration;
		A sends an entry to B; A commits`

	h := newHistory(NoDefect)
	h.runSteps(t, script)
	require.False(t, h.tryStep("A proposes the voters ABC"))
	h.runSteps(t, "B fetches the range;"+endLoan)
	require.False(t, h.tryStep("A releases L"))
	h.runSteps(t, `C fetches the range; A releases L; A sends an entry to B; A commits;
		A sends an entry to L; A sends an entry to L; A sends an entry to L; L deletes its copy`)
	require.Empty(t, h.violation)

	h = newHistory(ChangeWithoutHistory)
	h.runSteps(t, script+";"+endLoan)
	require.Equal(t, ViolationMinority, h.violation)
}

const lendTailToL = "A proposes the range; A sends an entry to B; A commits; C is destroyed; A sends a tail to L;" + lendToL

func TestLogWithALentTailCommitsAfterASecondLoss(t *testing.T) {
	h := newHistory(NoDefect)
	h.runSteps(t, lendTailToL+`; A is destroyed; B is elected by BL;
		B sends an entry to L; B sends an entry to L; B sends an entry to L; B commits`)
	require.False(t, h.current.copies.contains(strings.Index(replicaNames, "L")))
	require.Empty(t, h.violation)
}

func TestSecondLoanWaitsForTheHistoryOfTheFirst(t *testing.T) {
	h := newHistory(NoDefect)
	h.runSteps(t, lendTailToL)
	require.False(t, h.tryStep("A proposes the voters ALM"))
	h.runSteps(t, "L fetches the range; A proposes the voters ALM")
	require.Empty(t, h.violation)
}
