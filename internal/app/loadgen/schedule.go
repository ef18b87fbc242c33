package loadgen

import "time"

// Step is a period with a constant rate of operations per second, which are due evenly from its start.
type Step struct {
	Rate     int
	Duration time.Duration
}

func (s Step) getDueTime(number uint64) time.Duration {
	rate := uint64(s.Rate)
	return time.Duration(number/rate)*time.Second + time.Duration(number%rate*uint64(time.Second)/rate)
}

func (s Step) countOperations() uint64 {
	const second = uint64(time.Second)
	rate := uint64(s.Rate)
	return uint64(s.Duration)/second*rate + (uint64(s.Duration)%second*rate+second-1)/second
}

// schedule numbers the operations of consecutive steps from 0. It is not empty.
type schedule []Step

func (s schedule) getDueTime(number uint64) time.Duration {
	var stepStart time.Duration
	for _, step := range s[:len(s)-1] {
		count := step.countOperations()
		if number < count {
			return stepStart + step.getDueTime(number)
		}
		number -= count
		stepStart += step.Duration
	}
	return stepStart + s[len(s)-1].getDueTime(number)
}

func (s schedule) countOperations() (count uint64) {
	for _, step := range s {
		count += step.countOperations()
	}
	return count
}

func (s schedule) getDuration() (duration time.Duration) {
	for _, step := range s {
		duration += step.Duration
	}
	return duration
}

// countSeconds includes an incomplete last second.
func (s schedule) countSeconds() int { return int((s.getDuration() + time.Second - 1) / time.Second) }
