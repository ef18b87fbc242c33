package model

import (
	"cmp"
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var isLarge = flag.Bool("large", false, "search within larger bounds, which takes minutes and over 30 GiB of memory")

func TestRuleKeepsEveryPromise(t *testing.T) {
	configs := []Config{
		{ReplicaCount: 3, CandidacyCount: 2, LogLength: 2, TornWriteCount: 2, LossCount: 1},
		{ReplicaCount: 5, CandidacyCount: 2, LogLength: 1, TornWriteCount: 1, LossCount: 1},
	}
	if *isLarge {
		configs = []Config{
			{ReplicaCount: 3, CandidacyCount: 2, LogLength: 2, TornWriteCount: 3, LossCount: 2},
			{ReplicaCount: 3, CandidacyCount: 3, LogLength: 2, TornWriteCount: 3, LossCount: 1},
			{ReplicaCount: 3, CandidacyCount: 3, LogLength: 2, TornWriteCount: 1, LossCount: 2},
			{ReplicaCount: 5, CandidacyCount: 2, LogLength: 1, TornWriteCount: 2, LossCount: 2},
			{ReplicaCount: 5, CandidacyCount: 2, LogLength: 2, TornWriteCount: 1, LossCount: 1},
		}
	}
	for _, config := range configs {
		t.Run(fmt.Sprintf("%+v", config), func(t *testing.T) {
			result := Search(config)
			require.Empty(t, result.Violation, strings.Join(result.Trace, "\n"))
			t.Logf("stateCount=%d", result.StateCount)
		})
	}
}

func requireViolation(t *testing.T, config Config) {
	t.Run(fmt.Sprintf("%s/%d replicas", config.Defect, config.ReplicaCount), func(t *testing.T) {
		result := Search(config)
		require.Equal(t, config.OnlyViolation, result.Violation)
		t.Logf("stateCount=%d: %s", result.StateCount, strings.Join(result.Trace, "; "))
	})
}

func TestSearchFindsTheLossesOfTheFirstRelease(t *testing.T) {
	for _, defect := range []Defect{IgnoreUnreadableWrite, IgnoreRollback, NoVoteFloor} {
		for _, replicaCount := range []int{3, 5} {
			requireViolation(t, Config{
				ReplicaCount: replicaCount, CandidacyCount: 2, LogLength: 1, LossCount: 1,
				Defect: defect, OnlyViolation: ViolationLoss,
			})
		}
	}
}

func TestEachPartOfTheRuleIsNecessary(t *testing.T) {
	for _, config := range []Config{
		{Defect: ForgetHardState},
		{Defect: ClearFloorOnAnyWrite, LogLength: 2},
		{Defect: ReplaceFloor, LogLength: 2, TornWriteCount: 1},
		{Defect: CompareFloorByIndex, CandidacyCount: 3},
		{Defect: TrustOwnVote},
		{Defect: FollowAnyLeader},
		{Defect: GrantRepeatedRequest},
		{Defect: SkipPreVote, ReplicaCount: 5, OnlyViolation: ViolationSecondLeader},
		{Defect: NoUnanimousElection, TornWriteCount: 2, OnlyViolation: ViolationDeadlock},
	} {
		config.ReplicaCount = cmp.Or(config.ReplicaCount, 3)
		config.CandidacyCount = cmp.Or(config.CandidacyCount, 2)
		config.LogLength = cmp.Or(config.LogLength, 1)
		config.LossCount = 1
		config.OnlyViolation = cmp.Or(config.OnlyViolation, ViolationLoss)
		requireViolation(t, config)
	}
}
