package loadgen

import (
	"fmt"
	"slices"
	"time"
)

// KeepSeconds restricts the statistics of appends to the seconds whose middle is in [from, to). Any overlap would not
// do, because a run begins slightly after Config.StartTime. A zero time sets no limit.
//
// It needs Config.Histograms. The other figures, such as the verification, still cover the whole run.
func (r *Result) KeepSeconds(from, to time.Time) error {
	if from.IsZero() && to.IsZero() {
		return nil
	}
	r.Seconds = slices.DeleteFunc(r.Seconds, func(interval Interval) bool {
		middle := r.StartTime.Add(time.Duration(interval.Second)*time.Second + time.Second/2)
		return middle.Before(from) || (!to.IsZero() && !middle.Before(to))
	})
	if len(r.Seconds) == 0 {
		return fmt.Errorf("the run began at %v and has no second between from=%v and to=%v", r.StartTime, from, to)
	}
	r.Breakdown, r.StartTime = Breakdown{}, r.StartTime.Add(time.Duration(r.Seconds[0].Second)*time.Second)
	for index := range r.Seconds {
		r.Seconds[index].Second = index
		if err := r.merge(r.Seconds[index].Breakdown); err != nil {
			return err
		}
	}
	r.DurationSeconds = float64(len(r.Seconds))
	r.AcknowledgedPerSecond = float64(r.Acknowledged) / r.DurationSeconds
	return nil
}
