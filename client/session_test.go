package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchIntervalFollowsTheRoundTrip(t *testing.T) {
	for _, test := range []struct{ configured, roundTrip, expected time.Duration }{
		{DefaultBatchInterval, 0, DefaultBatchInterval},
		{DefaultBatchInterval, 20 * time.Microsecond, DefaultBatchInterval},
		{DefaultBatchInterval, time.Millisecond, 2 * time.Millisecond},
		{DefaultBatchInterval, time.Second, maxAdaptedInterval},
		{maxBatchInterval, time.Second, maxBatchInterval},
		{0, time.Second, 0},
	} {
		require.Equal(t, test.expected, computeBatchInterval(test.configured, test.roundTrip), "%+v", test)
	}
}
