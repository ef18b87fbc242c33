package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
)

// The successor's catalog lacks the deletion, so it accepts appends until it has sequenced the closing entry.
func TestNewLeaderAcknowledgesNoAppendBehindTheClosingEntry(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	data := encodeAppend(sequencer.Header{}, []byte("record"))
	require.Equal(t, CodeOK, c.appendAndWait(data).Code)
	former := c.findLeader(firstLog)
	c.dropMessage = func(message *raft.Message) bool { return message.To.Node() == former.node.id }
	c.submit(firstLog, data, c.now+clientDeadline, func(AppendResult) {})
	former.drive(func(r *Replica) { r.SetSettings(Settings{IsClosing: true}) })
	c.runFor(100 * time.Millisecond)
	require.False(t, former.replica.IsClosed(), "the closing entry must be uncommitted")
	c.stopNode(former.node.id)
	// After a restart, sequencing waits for the uncommitted append to be read from the WAL.
	for _, node := range c.nodes[1:3] {
		c.stopNode(node.id)
		c.startNode(node.id)
	}

	require.Equal(t, AppendResult{Code: CodeTimeout}, c.appendAndWait(data))
	successor := c.findLeader(firstLog).replica
	require.True(t, successor.IsClosed())
	require.EqualValues(t, 3, successor.state.NextOffset(), "the append must have committed")
	require.Equal(t, CauseClosed, c.appendAndWait(data).Cause)
}
