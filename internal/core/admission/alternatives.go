package admission

import (
	"os"
	"time"
)

// Rule selects the limit of an overloaded node, for a comparison. The default is capacity times allowed delay. "queue"
// adjusts a window by the measured queueing time, without a rate. "fixed" allows a constant delay, without probes.
var Rule = os.Getenv("WEIR_ADMISSION_RULE")

func (c *Controller) applyAlternativeRule(step time.Duration) {
	switch {
	case !c.state.IsOverloaded():
		c.windowBytes = float64(c.heldBytes)
	case Rule == "fixed":
		c.queueDelay = steadyQueueDelay
	case Rule == "queue" && c.state == Overloaded:
		// In each commit delay, the window goes half of the way to the size that would give the target.
		delay := max(c.estimator.delay, sampleInterval)
		excess := float64(delay-c.computeAllowedDelay(minQueueDelay)) / float64(delay)
		c.windowBytes *= 1 - max(excess, -1)*min(float64(step)/float64(delay), 1)/2
		c.windowBytes = min(max(c.windowBytes, minLimitBytes), float64(c.budgetBytes))
	}
}
