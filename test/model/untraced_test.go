package model

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// A rule sees only the disks of the replicas that answer. This test finds two runs after which a restarted majority has
// equal disks. In the first no disk has failed and no entry is lost, so P5 demands a leader while the third replica is
// dead. In the second one disk was rolled back without a trace and neither holds an acknowledged entry, so P1 forbids it.
func TestNoRuleSurvivesARollbackWithoutTrace(t *testing.T) {
	config := Config{ReplicaCount: 3, CandidacyCount: 1, LogLength: 1}
	mustElect := map[[2]disk]bool{}
	for _, s := range listReachableStates(config) {
		mustElect[[2]disk{s.replicas[1].disk, s.replicas[2].disk}] = true
	}
	listConflicts := func(defect Defect) (conflicts []state) {
		config.LossCount = 1
		config.Defect = defect
		return slices.DeleteFunc(listReachableStates(config), func(s state) bool {
			majority := [2]disk{s.replicas[1].disk, s.replicas[2].disk}
			mustWait := !majority[0].log.hasPrefix(s.acknowledgedLog) && !majority[1].log.hasPrefix(s.acknowledgedLog)
			return !mustWait || !mustElect[majority]
		})
	}
	require.Empty(t, listConflicts(NoDefect), "a rollback with a trace must be distinguishable")
	conflicts := listConflicts(IgnoreRollback)
	require.NotEmpty(t, conflicts)
	t.Logf("equal disks: %+v and %+v", conflicts[0].replicas[1].disk, conflicts[0].replicas[2].disk)
}

// listReachableStates does not renumber replicas.
func listReachableStates(config Config) []state {
	states := []state{{}}
	isVisited := map[state]bool{{}: true}
	e := expander{Config: &config, visit: func(next *state, _ step, _ string) {
		if !isVisited[*next] {
			isVisited[*next] = true
			states = append(states, *next)
		}
	}}
	for index := 0; index < len(states); index++ {
		current := states[index]
		e.expandState(&current)
	}
	return states
}
