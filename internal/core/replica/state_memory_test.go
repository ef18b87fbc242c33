package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

func (c *testCluster) appendAs(producer sequencer.Producer) AppendResult {
	return c.appendAndWait(encodeAppend(sequencer.Header{Producer: producer}, []byte("record")))
}

func TestRegistrationNeedsNoEntry(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	lastIndex := c.appendAs(sequencer.Producer{}).Index
	const sequence = ids.FirstSequence + 1
	registration := c.appendAs(sequencer.Producer{ID: 1, Epoch: 1, Sequence: sequence, FirstUnacknowledged: sequence})
	require.Equal(t, sequencer.OutcomeProducerExpired, registration.Result.Outcome)
	result := c.appendAs(sequencer.Producer{ID: 1, Epoch: 2, BeginIndex: registration.Index})
	require.Equal(t, sequencer.OutcomeStored, result.Result.Outcome)
	require.Equal(t, lastIndex+1, result.Index)
}

func TestFullProducerBudgetRefusesUntilProducersAreEvicted(t *testing.T) {
	limits := createTestLimits()
	limits.ProducerBytes = 16 << 10
	c := startCluster(t, limits, 1)
	id := uint64(1)
	for ; c.appendAs(sequencer.Producer{ID: id}).Cause != CauseProducers; id++ {
		require.Less(t, id, uint64(100))
	}
	require.Equal(t, sequencer.OutcomeDuplicate, c.appendAs(sequencer.Producer{ID: 1}).Result.Outcome)
	c.runFor(sequencer.MinProducerRetention + 2*time.Second)
	for node := ids.NodeID(1); node <= 3; node++ {
		require.LessOrEqual(t, c.getMember(node, firstLog).replica.pool.UsedBytes(credit.Producers),
			limits.ProducerBytes/2)
	}
	expired := c.appendAs(sequencer.Producer{ID: 2})
	require.Equal(t, sequencer.OutcomeProducerExpired, expired.Result.Outcome)
	result := c.appendAs(sequencer.Producer{ID: id, BeginIndex: expired.Index})
	require.Equal(t, sequencer.OutcomeStored, result.Result.Outcome)
}

func TestLogAtItsKeyLimitAcceptsKeysOnceTheOldestExpire(t *testing.T) {
	limits := createTestLimits()
	limits.KeyBytes = 16 << 10
	c := startCluster(t, limits, 1)
	keyCount := 0
	appendKey := func() Cause {
		keyCount++
		header := sequencer.Header{Key: sequencer.HashKey(fmt.Sprint(keyCount))}
		return c.appendAndWait(encodeAppend(header, []byte("record"))).Cause
	}
	for range 10 {
		require.Equal(t, CauseNone, appendKey())
	}
	c.runFor(DefaultKeyWindow / 2)
	for appendKey() != CauseKeys {
		require.Less(t, keyCount, 1000)
	}
	c.runFor(DefaultKeyWindow/2 + 3*time.Second)
	require.Equal(t, CauseNone, appendKey())
}

func TestFollowerWithoutRoomLimitsCursorsToTheirShare(t *testing.T) {
	limits := createTestLimits()
	limits.CursorBytes = 16 << 10
	c := startCluster(t, limits, 1)
	leader := c.findLeader(firstLog).replica
	otherLog := c.getMember(leader.id.Node()%3+1, firstLog).replica.pool.NewAccount(false)
	otherLog.SetUsed(credit.Cursors, limits.CursorBytes)
	setCursor := func(number int) Cause { return c.appendAndWait(sequencer.EncodeSetCursor(fmt.Sprint(number), 0)).Cause }
	cursorCount := 0
	for ; setCursor(cursorCount) != CauseCursors; cursorCount++ {
		require.Less(t, cursorCount, sequencer.MaxCursors)
	}
	require.InDelta(t, otherLog.ComputeRoom(credit.Cursors).ShareBytes, leader.state.CursorBytes(), 128)
	require.Equal(t, CauseNone, setCursor(0))
	otherLog.Close()
	require.Equal(t, CauseNone, setCursor(cursorCount))
}
