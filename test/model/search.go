package model

import "slices"

// The promises that Search checks.
const (
	ViolationLoss         = "a leader lacks or contradicts an acknowledged entry"
	ViolationSecondLeader = "a term that has entries gets a second leader"
	ViolationDeadlock     = "no leader can be elected although all replicas answer"
)

// Config bounds a search. Each count is a total over all replicas.
type Config struct {
	ReplicaCount int
	// CandidacyCount also bounds the term.
	CandidacyCount int
	LogLength      int
	TornWriteCount int
	// LossCount bounds the damaged writes and rollbacks.
	LossCount int
	Defect    Defect
	// OnlyViolation, if not empty, makes the search ignore the other violations.
	OnlyViolation string
}

// Result is the outcome of a search.
type Result struct {
	// StateCount is the number of states visited, after renumbering the replicas.
	StateCount int
	// Violation is empty if every promise holds in every state.
	Violation string
	// Trace is a shortest sequence of steps that leads to Violation.
	Trace []string
}

// Search visits every state within the bounds of config, until it finds a violation.
func Search(config Config) Result {
	// states is in the order of discovery, and parentIndexes[i] is the state from which states[i] was reached.
	states := []state{{}}
	parentIndexes := []int32{0}
	visited := map[state]struct{}{{}: {}}
	var result Result
	var currentIndex int32
	e := expander{Config: &config}
	e.visit = func(next *state, _ step, violation string) {
		sorted := next.sortReplicas(config.ReplicaCount)
		_, isVisited := visited[sorted]
		if !isVisited && violation == "" && !e.canElectWithAllReplicas(next) {
			violation = ViolationDeadlock
		}
		if config.OnlyViolation != "" && violation != config.OnlyViolation {
			violation = ""
		}
		if result.Violation != "" || (isVisited && violation == "") {
			return
		}
		result.Violation = violation
		visited[sorted] = struct{}{}
		states = append(states, sorted)
		parentIndexes = append(parentIndexes, currentIndex)
	}
	for ; int(currentIndex) < len(states) && result.Violation == ""; currentIndex++ {
		current := states[currentIndex]
		e.expandState(&current)
	}
	result.StateCount = len(states)
	if result.Violation != "" {
		var path []state
		for index := int32(len(states) - 1); index != 0; index = parentIndexes[index] {
			path = append(path, states[index])
		}
		slices.Reverse(path)
		result.Trace = describePath(&config, path)
	}
	return result
}

// describePath finds the steps along path, whose states are renumbered, in one numbering of the replicas.
func describePath(config *Config, path []state) (trace []string) {
	var current state
	for _, target := range path {
		var description string
		var successor state
		e := expander{Config: config, visit: func(next *state, taken step, _ string) {
			if description == "" && isRenumbering(next, &target, config.ReplicaCount) {
				description = taken.String()
				successor = *next
			}
		}}
		e.expandState(&current)
		trace = append(trace, description)
		current = successor
	}
	return trace
}

// isRenumbering reports whether some order of the replicas turns s into target.
func isRenumbering(s, target *state, replicaCount int) bool {
	var tryOrders func(order []int) bool
	tryOrders = func(order []int) bool {
		if len(order) == replicaCount {
			return s.renumberReplicas(order) == *target
		}
		for index := range replicaCount {
			if !slices.Contains(order, index) && tryOrders(append(order, index)) {
				return true
			}
		}
		return false
	}
	return tryOrders(nil)
}
