package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/test/knownbug"
)

// A paused follower learns from this position which of its entries have committed. Until then it cannot serve them to a leader with a tail.
func TestLeaderKnowsTheEndOfATermAfterNineLaterOnes(t *testing.T) {
	l := createTestLog(t)
	l.beginHistory()
	l.commitAppend(Header{}, "value")
	expected := raft.Position{Term: l.term, Index: l.index}
	for range 9 {
		require.Equal(t, expected, l.state.FindTermEnd(expected.Term, l.term))
		l.term++
		l.commitAppend(Header{}, "value")
	}
	actual := l.state.FindTermEnd(expected.Term, l.term)
	knownbug.ExpectFailure(t, "missed-terms", func(t require.TestingT) { require.Equal(t, expected, actual) })
}
