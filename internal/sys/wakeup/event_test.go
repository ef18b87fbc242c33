package wakeup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEventLosesNoWakeUp(t *testing.T) {
	const roundCount = 500
	event := NewEvent()
	wakeUps := make(chan int)
	go func() {
		for round := range roundCount {
			event.WaitOnThread()
			<-event.Pending()
			wakeUps <- round
		}
	}()
	for round := range roundCount {
		if round%100 == 0 {
			time.Sleep(2 * threadWaitTimeout) // The wait continues on the channel.
		}
		event.Set()
		require.Equal(t, round, <-wakeUps)
		require.Empty(t, event.Pending())
	}
}

func TestEventMergesCallsOfSet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		event := NewEvent()
		event.WaitOnThread()
		require.Empty(t, event.Pending())
		event.Set()
		event.Set()
		event.WaitOnThread()
		require.Len(t, event.Pending(), 1)
	})
}
