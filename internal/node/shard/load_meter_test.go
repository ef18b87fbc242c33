package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchPeriodFollowsTheLoad(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		coreCount, rate                 int
		isOpenLoop                      bool
		roundTrip, queueDelay, expected time.Duration
	}{
		"idle and distant":         {coreCount: 2, rate: 500, isOpenLoop: true, roundTrip: time.Second},
		"open loop":                {coreCount: 2, rate: 1200, isOpenLoop: true, expected: 4 * ms},
		"faster open loop":         {coreCount: 2, rate: 2000, isOpenLoop: true, expected: 8 * ms},
		"open loop on many cores":  {coreCount: 8, rate: 40_000, isOpenLoop: true},
		"open loop on six cores":   {coreCount: 6, rate: 40_000, isOpenLoop: true, expected: 4 * ms},
		"distant open loop":        {coreCount: 2, rate: 1200, isOpenLoop: true, roundTrip: 2 * ms, expected: 8 * ms},
		"busy open loop":           {coreCount: 2, rate: 10_000, isOpenLoop: true, expected: 8 * ms},
		"closed loop":              {coreCount: 2, rate: 8000, roundTrip: time.Second},
		"busy closed loop":         {coreCount: 2, rate: 100_000, roundTrip: ms / 10},
		"busy distant closed loop": {coreCount: 2, rate: 10_000, roundTrip: ms, expected: 4 * ms},
		"highest rate":             {coreCount: 2, rate: 1_000_000, isOpenLoop: true, expected: 8 * ms},
		"wait for the CPU":         {coreCount: 2, queueDelay: time.Second, expected: 8 * ms},
	} {
		meter := loadMeter{entryCount: test.rate}
		request := Append{IsOpenLoop: test.isOpenLoop}
		request.Origin.QueueDelay = test.queueDelay
		meter.recordAppends([]*Append{&request, &request})
		meter.recordAppends([]*Append{{IsOpenLoop: !test.isOpenLoop}})
		meter.update(time.Second, test.coreCount, test.roundTrip)
		require.Equal(t, test.expected, meter.getCyclePeriod(), name)
		meter.update(2*time.Second, test.coreCount, test.roundTrip)
		require.Zero(t, meter.getCyclePeriod(), "%s, after an idle second", name)
	}
}
