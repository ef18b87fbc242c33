package main

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/saltmarsh/weir/bench/internal/hardware"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	latencyObjective = 50 * time.Millisecond
	maxRSSBytes      = 1 << 30
	// saturationRatio is the share of the offered rate below which goodput ends the search for the peak.
	saturationRatio = 0.9
	// The strides are in units of rateIndex.
	holdSearchStride, searchStride = 4, 2
	// restDivisor gives the idle time after a failed hold, in which the system and the disk recover.
	restDivisor = 4
	// A backlog is flat if its late maximum is at most backlogTolerance times its early one, plus the bytes that
	// arrive in latencyObjective. Growth at a constant rate from 0 gives the factor 1.5.
	backlogTolerance = 1.25
)

// preferredNumbers is the R40 series of ISO 3, in which each number is about 6% above the one before.
var preferredNumbers = [...]int{
	100, 106, 112, 118, 125, 132, 140, 150, 160, 170, 180, 190, 200, 212, 224, 236, 250, 265, 280, 300,
	315, 335, 355, 375, 400, 425, 450, 475, 500, 530, 560, 600, 630, 670, 710, 750, 800, 850, 900, 950,
}

// rateIndex numbers the preferred numbers from 100 upwards, through all decades.
type rateIndex int

// findRateIndex returns the index of the lowest rate that is at least rate.
func findRateIndex(rate int) (index rateIndex) {
	for index.getRate() < rate {
		index++
	}
	return index
}

func (i rateIndex) getRate() int {
	return preferredNumbers[int(i)%len(preferredNumbers)] * int(math.Pow10(int(i)/len(preferredNumbers)))
}

// searchRates ascends from start until failureLimit consecutive rates fail. If none has passed, it descends from
// start until one does. It returns the index of the last rate that passed, or -1.
func searchRates(start, stride rateIndex, failureLimit int, isPassing func(rate int) (bool, error)) (rateIndex, error) {
	passed := rateIndex(-1)
	for index, failureCount := start, 0; failureCount < failureLimit && index.getRate() <= maxRate; index += stride {
		isPassed, err := isPassing(index.getRate())
		if err != nil {
			return passed, err
		}
		failureCount++
		if isPassed {
			passed = index
			failureCount = 0
		}
	}
	// The descent accelerates, because the system may be far slower than expected.
	for index := start - stride; passed < 0 && index >= 0; index, stride = index-stride, stride+1 {
		if isPassed, err := isPassing(index.getRate()); err != nil || isPassed {
			return index, err
		}
	}
	return passed, nil
}

func (s *stepResult) meetsObjective() bool { return s.MissedCount == 0 && s.P99 <= latencyObjective }

func (s *stepResult) hasFlatBacklog(recordBytes int) bool {
	slackBytes := float64(s.Rate*recordBytes) * latencyObjective.Seconds()
	return float64(s.Usage.LateBacklogBytes) <= backlogTolerance*float64(s.Usage.EarlyBacklogBytes)+slackBytes
}

// newObjectiveMonitor returns a shouldEnd that ends a step once it can no longer meet the objective.
func newObjectiveMonitor() func(*step) bool {
	var checkedCount, slowCount, expiredCount int
	return func(s *step) bool {
		for limit := s.countDueBefore(2 * latencyObjective); checkedCount < limit; checkedCount++ {
			if latency, isAcknowledged := s.outcomes[checkedCount].getLatency(); !isAcknowledged || latency > latencyObjective {
				slowCount++
			}
		}
		for limit := s.countDueBefore(appendTimeout); expiredCount < limit; expiredCount++ {
			if s.outcomes[expiredCount].endOffset.Load() == 0 {
				return true
			}
		}
		return slowCount > len(s.outcomes)/100
	}
}

// offerUntilViolation reports whether rate met the objective for all of duration.
func (t *trial) offerUntilViolation(
	ctx context.Context, name string, rate int, duration time.Duration,
) (*stepResult, bool, error) {
	isViolated := false
	monitor := newObjectiveMonitor()
	result, err := t.offerRate(ctx, name, rate, duration, func(s *step) bool {
		isViolated = monitor(s)
		return isViolated
	})
	return result, !isViolated && result.meetsObjective(), err
}

// bisectRates moves from start in growing strides until one rate has passed and one has failed, and then bisects. It
// ends when those are adjacent, or when a rate has passed and hasTimeLeft returns false.
func bisectRates(start rateIndex, hasTimeLeft func() bool, isPassing func(rate int) (bool, error)) error {
	endIndex := findRateIndex(maxRate) + 1
	passed := rateIndex(-1)
	failed := endIndex
	for index, stride := start, rateIndex(holdSearchStride); failed-passed > 1 && (passed < 0 || hasTimeLeft()); stride += searchStride {
		isPassed, err := isPassing(index.getRate())
		if err != nil {
			return err
		}
		if isPassed {
			passed = index
		} else {
			failed = index
		}
		switch {
		case passed < 0:
			index = max(failed-stride, 0)
		case failed == endIndex:
			index = min(passed+stride, endIndex-1)
		default:
			index = (passed + failed) / 2
		}
	}
	return nil
}

func (t *trial) findHighestRate(ctx context.Context) error {
	t.result.Highest = &stepResult{}
	if t.system.holdDuration > 0 {
		return t.findHighestHeldRate(ctx)
	}
	// One stall can fail a short step far below the limit, so one failure does not end the search.
	_, err := searchRates(findRateIndex(t.system.startRate), searchStride, 2, func(rate int) (bool, error) {
		if !t.hasDiskSpace(rate) {
			return false, nil
		}
		result, isPassed, err := t.offerUntilViolation(ctx, "search", rate, t.options.stepDuration)
		if isPassed {
			t.result.Highest = result
		}
		return isPassed, err
	})
	return err
}

// findHighestHeldRate uses no short steps: they measure a cache, and leave it full for the first hold.
func (t *trial) findHighestHeldRate(ctx context.Context) error {
	start := findRateIndex(t.system.startRate)
	if _, err := t.offerRate(ctx, "warm-up", start.getRate(), t.options.stepDuration, nil); err != nil {
		return err
	}
	t.sampler.observable, _ = t.cluster.(observableCluster)
	defer func() { t.sampler.observable = nil }()
	deadline := time.Now().Add(t.system.holdBudget)
	return bisectRates(start, func() bool { return time.Now().Before(deadline) }, func(rate int) (bool, error) {
		result, isPassed, err := t.offerUntilViolation(ctx, "hold", rate, t.system.holdDuration)
		if t.sampler.observable != nil {
			isPassed = isPassed && result.hasFlatBacklog(t.recordBytes) && result.Usage.PeakRSSBytes <= maxRSSBytes
		}
		if isPassed {
			t.result.Highest = result
		} else {
			timer.WaitUntil(ctx, time.Now().Add(t.system.holdDuration/restDivisor))
		}
		return isPassed, err
	})
}

// findPeakGoodput keeps the step with the highest goodput.
func (t *trial) findPeakGoodput(ctx context.Context) error {
	startRate := t.system.peakStartRate
	if highest := t.result.Highest; highest != nil && highest.Rate > 0 {
		startRate = max(startRate, highest.Rate+1)
		t.result.Peak = highest
	}
	_, err := searchRates(findRateIndex(startRate), searchStride, 1, func(rate int) (bool, error) {
		if !t.hasDiskSpace(rate) {
			return false, nil
		}
		result, err := t.offerRate(ctx, phasePeak, rate, t.options.stepDuration, nil)
		if t.result.Peak == nil || result.Goodput > t.result.Peak.Goodput {
			t.result.Peak = result
		}
		return result.Goodput >= saturationRatio*float64(rate), err
	})
	return err
}

// hasDiskSpace reports whether a step at rate fits if every node stores each record twice, with a margin of
// one half. If not, it marks the trial's rates as lower bounds.
func (t *trial) hasDiskSpace(rate int) bool {
	neededBytes := 1.5 * 2 * nodeCount * float64(rate*t.recordBytes) * t.options.stepDuration.Seconds()
	if freeBytes, err := hardware.MeasureFreeBytes(t.sampler.directory); err != nil || neededBytes <= freeBytes {
		return true
	}
	fmt.Fprintf(t.progress, " %d/s not offered: it needs %.0f GB of free disk space\n", rate, neededBytes/1e9)
	t.result.IsLimitedByDiskSpace = true
	return false
}
