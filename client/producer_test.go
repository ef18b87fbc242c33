package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueueIsTooLongOnlyIfItCannotDrainInTime(t *testing.T) {
	for _, test := range []struct {
		windowCount   int
		roundTripTime time.Duration
		expected      bool
	}{
		{minRefusedWindows - 1, time.Second, false},
		{100, 0, false},
		{24, 40 * time.Millisecond, false},
		{25, 40 * time.Millisecond, true},
	} {
		p := &producer{queue: make([]*pendingAppend, test.windowCount*maxWindow), roundTripTime: test.roundTripTime}
		actual := p.isQueueTooLong(&pendingAppend{submitTime: time.Minute, deadline: time.Minute + 2*time.Second})
		require.Equal(t, test.expected, actual, "%+v", test)
	}
}
