package tails

import (
	"cmp"
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var isLarge = flag.Bool("large", false, "search within larger bounds, which takes half an hour and over 20 GiB of memory")

func TestRulesKeepEveryPromise(t *testing.T) {
	configs := []Config{
		{ReplicaCount: 4, LogLength: 7, ChangeCount: 2, FaultCount: 1},
		{ReplicaCount: 4, LogLength: 5, ChangeCount: 1, ElectionCount: 1},
		{ReplicaCount: 4, LogLength: 4, ChangeCount: 1, FaultCount: 2},
	}
	if *isLarge {
		configs = []Config{
			{ReplicaCount: 4, LogLength: 7, ChangeCount: 2, FaultCount: 2},
			{ReplicaCount: 4, LogLength: 8, ChangeCount: 2, ElectionCount: 1},
			{ReplicaCount: 4, LogLength: 5, ChangeCount: 1, ElectionCount: 2},
			{ReplicaCount: 4, LogLength: 5, ChangeCount: 1, ElectionCount: 1, FaultCount: 2},
			{ReplicaCount: 4, LogLength: 6, ChangeCount: 2, ElectionCount: 1, FaultCount: 1},
			{ReplicaCount: 5, LogLength: 6, ChangeCount: 2, FaultCount: 1},
		}
	}
	for _, config := range configs {
		t.Run(fmt.Sprintf("%+v", config), func(t *testing.T) {
			t.Parallel()
			result := Search(config)
			require.Empty(t, result.Violation, strings.Join(result.Trace, "\n"))
			t.Logf("stateCount=%d", result.StateCount)
		})
	}
}

func TestEachRuleIsNecessary(t *testing.T) {
	for _, config := range []Config{
		{Defect: ChangeWithoutHistory, OnlyViolation: ViolationMinority},
		{Defect: CountAtEarlierIndex, OnlyViolation: ViolationMinority},
		{Defect: CountEarlierTerms, OnlyViolation: ViolationMinority, LogLength: 5, ChangeCount: 1, ElectionCount: 2},
		{Defect: CountRemovedHolders, OnlyViolation: ViolationMinority},
		{Defect: TailDropsEntries, OnlyViolation: ViolationLoss, FaultCount: 1},
		{Defect: TailEndsRestriction, OnlyViolation: ViolationLoss, FaultCount: 2},
		{Defect: ReleaseAfterMajority, OnlyViolation: ViolationDeletion},
		{Defect: DeleteOnRemoval, OnlyViolation: ViolationDeletion},
		{Defect: ReturnAfterRelease, OnlyViolation: ViolationDeletion},
	} {
		t.Run(string(config.Defect), func(t *testing.T) {
			t.Parallel()
			config.ReplicaCount = 4
			config.LogLength = cmp.Or(config.LogLength, 7)
			config.ChangeCount = cmp.Or(config.ChangeCount, 2)
			result := Search(config)
			require.Equal(t, config.OnlyViolation, result.Violation)
			t.Logf("stateCount=%d: %s", result.StateCount, strings.Join(result.Trace, "; "))
		})
	}
}
