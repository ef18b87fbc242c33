package tails

import (
	"hash/maphash"
	"slices"
)

// Config bounds a search. Each count is a total over all replicas.
type Config struct {
	// ReplicaCount includes the three first voters.
	ReplicaCount int
	LogLength    int
	// ChangeCount bounds the changes of voters in one log.
	ChangeCount int
	// ElectionCount excludes the first leader, which is A.
	ElectionCount int
	// FaultCount bounds the destroyed and rolled-back disks.
	FaultCount int
	Defect     Defect
	// OnlyViolation, if not empty, makes the search ignore the other violations.
	OnlyViolation string
}

// Result is the outcome of a search.
type Result struct {
	StateCount int
	// Violation is empty if every promise holds in every state.
	Violation string
	// Trace is a shortest sequence of steps that leads to Violation.
	Trace []string
}

// Search visits every state within the bounds of config, until it finds a violation. It keeps only a 64-bit hash of each
// state, so with 100 million states it misses one in about one search of 4,000.
func Search(config Config) Result {
	seed := maphash.MakeSeed()
	initial := newInitialState()
	// parents maps the hash of each visited state to that of the state from which it was reached.
	parents := map[uint64]uint64{maphash.Comparable(seed, initial): 0}
	var result Result
	var current state
	var currentHash, violatingHash uint64
	var nextLevel []state
	e := expander{Config: &config, visit: func(next *state, _ step) {
		if result.Violation != "" {
			return
		}
		hash := maphash.Comparable(seed, *next)
		result.Violation = findViolation(&current, next, config.OnlyViolation)
		if _, isVisited := parents[hash]; result.Violation != "" {
			violatingHash = hash
		} else if !isVisited {
			parents[hash] = currentHash
			nextLevel = append(nextLevel, *next)
		}
	}}
	for level := []state{initial}; len(level) > 0; level, nextLevel = nextLevel, level[:0] {
		for _, current = range level {
			currentHash = maphash.Comparable(seed, current)
			e.expandState(&current)
			if result.Violation != "" {
				path := []uint64{violatingHash}
				for hash := currentHash; parents[hash] != 0; hash = parents[hash] {
					path = append(path, hash)
				}
				slices.Reverse(path)
				result.StateCount = len(parents)
				result.Trace = describePath(&config, seed, path)
				return result
			}
		}
	}
	result.StateCount = len(parents)
	return result
}

// describePath finds the steps from the initial state to the states with the hashes in path.
func describePath(config *Config, seed maphash.Seed, path []uint64) (trace []string) {
	current := newInitialState()
	for _, hash := range path {
		successor, taken, _ := findSuccessor(config, &current, func(next *state, _ step) bool {
			return maphash.Comparable(seed, *next) == hash
		})
		trace = append(trace, taken.String())
		current = successor
	}
	return trace
}

// findSuccessor returns the first successor of current that matches.
func findSuccessor(config *Config, current *state, matches func(*state, step) bool) (successor state, taken step, isFound bool) {
	expander{Config: config, visit: func(next *state, candidate step) {
		if !isFound && matches(next, candidate) {
			successor, taken, isFound = *next, candidate, true
		}
	}}.expandState(current)
	return successor, taken, isFound
}
