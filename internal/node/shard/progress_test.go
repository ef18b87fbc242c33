package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBusyLoopReportsQueueDelayAndStuckLoopReportsStall(t *testing.T) {
	var m progressMeter
	now := time.Second
	m.beginIteration(now)
	m.advance(now + longIteration/2)
	require.Zero(t, m.getQueueDelay(now+longIteration/2))
	for range 100 {
		now += 100 * time.Millisecond
		m.advance(now)
	}
	require.Zero(t, m.getStall(now))
	require.Equal(t, maxQueueDelay, m.getQueueDelay(now))
	require.Equal(t, time.Second, m.getStall(now+time.Second))
	m.endIteration()
	require.Zero(t, m.getStall(now+maxQueueDelay)+m.getQueueDelay(now+maxQueueDelay))
}
