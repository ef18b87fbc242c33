package fault

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/saltmarsh/weir/test/fault/history"
)

const (
	// resumeLimit is the bound of P5.
	resumeLimit = 5 * time.Second
	// killWaitLimit bounds an append's wait when a node is killed, and stallWaitLimit when it is frozen or slow.
	killWaitLimit, stallWaitLimit = 300 * time.Millisecond, 1200 * time.Millisecond
	// onsetAllowance is the time after a fault begins that latency targets exclude.
	onsetAllowance = 3 * time.Second
)

// Window selects operations by due time and log. The zero value selects all.
type Window struct {
	// To is exclusive. 0 means no limit.
	From, To time.Duration
	// Logs is nil for every log.
	Logs []*Log
}

// Statistics summarizes operations. An acknowledgement after the deadline counts as late.
type Statistics struct {
	Offered, Acknowledged, Late, Busy, Shed, TimedOut, Refused int
	// MaxSendLag is the longest delay between an operation's due time and its submission.
	MaxSendLag time.Duration
	latencies  *hdrhistogram.Histogram
}

func newStatistics() *Statistics {
	return &Statistics{latencies: hdrhistogram.New(1, time.Minute.Microseconds(), 3)}
}

func (s *Statistics) addOperation(operation *history.Append) {
	s.Offered++
	s.MaxSendLag = max(s.MaxSendLag, operation.StartTime-operation.DueTime)
	switch operation.Outcome {
	case history.Acknowledged:
		latency := operation.EndTime - operation.DueTime
		_ = s.latencies.RecordValue(min(latency, time.Minute).Microseconds()) // The value is inside the range.
		if latency > Deadline {
			s.Late++
		} else {
			s.Acknowledged++
		}
	case history.Busy:
		s.Busy++
	case history.Shed:
		s.Shed++
	case history.TimedOut:
		s.TimedOut++
	default:
		s.Refused++
	}
}

// CountMissed returns the number of operations that were not acknowledged within the deadline.
func (s *Statistics) CountMissed() int { return s.Offered - s.Acknowledged }

// GetPercentile returns a percentile of the time from due time to acknowledgement.
func (s *Statistics) GetPercentile(percent float64) time.Duration {
	return time.Duration(s.latencies.ValueAtQuantile(percent)) * time.Microsecond
}

// FormatOutcomes returns the number of operations with each outcome.
func (s *Statistics) FormatOutcomes() string {
	if s.CountMissed() == 0 {
		return fmt.Sprintf("0 missed of %d", s.Offered)
	}
	return fmt.Sprintf("%d missed of %d (busy %d, shed by the client %d, timed out %d, late %d, other %d)",
		s.CountMissed(), s.Offered, s.Busy, s.Shed, s.TimedOut, s.Late, s.Refused)
}

// FormatLatency returns the percentiles.
func (s *Statistics) FormatLatency() string {
	return fmt.Sprintf("p99 %.1f ms (p50 %.1f, p99.9 %.1f, max %.0f; n=%d)", convertToMilliseconds(s.GetPercentile(99)), convertToMilliseconds(s.GetPercentile(50)),
		convertToMilliseconds(s.GetPercentile(99.9)), convertToMilliseconds(s.GetPercentile(100)), s.Acknowledged+s.Late)
}

func convertToMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }

func (r *Run) filterOperations(window Window, operations iter.Seq[*history.Append]) iter.Seq[*history.Append] {
	isSelected := slices.Repeat([]bool{window.Logs == nil}, len(r.Logs))
	for _, log := range window.Logs {
		isSelected[log.Index] = true
	}
	return func(yield func(*history.Append) bool) {
		for operation := range operations {
			isDue := operation.DueTime >= window.From && (window.To == 0 || operation.DueTime < window.To)
			if isDue && isSelected[operation.Log] && !yield(operation) {
				return
			}
		}
	}
}

// Summarize returns the statistics of the appends of loads, which must have stopped.
func Summarize(window Window, loads ...*Load) *Statistics {
	statistics := newStatistics()
	for _, load := range loads {
		for operation := range load.run.filterOperations(window, load.writer.Appends()) {
			statistics.addOperation(operation)
		}
	}
	return statistics
}

// SummarizeReads returns the statistics of the reads of a load that has stopped.
func (l *Load) SummarizeReads(window Window) *Statistics {
	statistics := newStatistics()
	for operation := range l.run.filterOperations(window, func(yield func(*history.Append) bool) {
		for index := 0; index < len(l.reads) && yield(&l.reads[index]); index++ {
		}
	}) {
		statistics.addOperation(operation)
	}
	return statistics
}

// MeasureGoodput returns the rate per second of the timely acknowledgements that arrived between from and to.
func MeasureGoodput(from, to time.Duration, loads ...*Load) float64 {
	count := 0
	for _, load := range loads {
		for operation := range load.writer.Appends() {
			if operation.Outcome == history.Acknowledged && operation.EndTime >= from && operation.EndTime < to &&
				operation.EndTime-operation.DueTime <= Deadline {
				count++
			}
		}
	}
	return float64(count) / (to - from).Seconds()
}

// ExpectNoMiss reports the missed deadlines while a majority is healthy. A small run tolerates one only near
// a stall of the test machine, and only if flow control refused no append and most were acknowledged (I5).
func (r *Run) ExpectNoMiss(load *Load, window Window) {
	statistics := Summarize(window, load)
	r.ExpectAtFullSize(statistics.CountMissed() == 0, "no missed deadline", "%s; max send lag %.0f ms",
		statistics.FormatOutcomes(), convertToMilliseconds(statistics.MaxSendLag))
	if statistics.Busy > 0 {
		r.Note("first busy error", "%v", *load.firstBusy.Load())
	}
	if !r.IsFullSize {
		r.Require(statistics.Busy == 0 && statistics.Acknowledged > statistics.Offered/2,
			"a healthy majority keeps accepting appends (I5)", "%s", statistics.FormatOutcomes())
		unstalled := load.summarizeOutsideStalls(window)
		r.Require(unstalled.CountMissed() == 0, "no missed deadline outside stalls of the machine", "%s; %d near stalls",
			unstalled.FormatOutcomes(), statistics.Offered-unstalled.Offered)
	}
}

// summarizeOutsideStalls omits the appends that were due within Deadline of a stall, because its queue outlasts it.
func (l *Load) summarizeOutsideStalls(window Window) *Statistics {
	statistics := newStatistics()
	now := l.run.Now()
	for operation := range l.run.filterOperations(window, l.writer.Appends()) {
		if !l.run.stalls.hasStall(now, operation.DueTime-Deadline, operation.DueTime+Deadline) {
			statistics.addOperation(operation)
		}
	}
	return statistics
}

// ExpectLatency reports the p99 of statistics against limit.
func (r *Run) ExpectLatency(statistics *Statistics, limit time.Duration, subject string) {
	r.ExpectAtFullSize(statistics.Acknowledged > 0 && statistics.GetPercentile(99) <= limit,
		fmt.Sprintf("p99 <= %v, %s", limit, subject), "%s", statistics.FormatLatency())
}

// ExpectLongestWait reports the longest time from due time to acknowledgement in statistics against limit.
// A small run adds two delays that are each too short to count as a stall.
func (r *Run) ExpectLongestWait(statistics *Statistics, limit time.Duration, subject string) {
	limit += Select(r, 2*minStallDuration, 0)
	r.Target(statistics.CountMissed() == 0 &&
		statistics.GetPercentile(100) <= limit, fmt.Sprintf("longest wait <= %v, %s", limit, subject), "%s; %s",
		statistics.FormatLatency(), statistics.FormatOutcomes())
}

// RequireResume checks P5: each log that the load addresses often enough acknowledges, within 5 s of
// failureTime, an append that was sent after it.
func (r *Run) RequireResume(load *Load, failureTime time.Duration) {
	const minAppendCount = 50
	appendCounts := make([]int, len(r.Logs))
	resumeTimes := slices.Repeat([]time.Duration{math.MaxInt64}, len(r.Logs))
	for operation := range r.filterOperations(Window{
		From: failureTime, To: failureTime + resumeLimit,
	}, load.writer.Appends()) {
		appendCounts[operation.Log]++
		if operation.Outcome == history.Acknowledged {
			resumeTimes[operation.Log] = min(resumeTimes[operation.Log], operation.EndTime-failureTime)
		}
	}
	var slowest time.Duration
	logCount := 0
	for index, appendCount := range appendCounts {
		if appendCount >= minAppendCount {
			slowest = max(slowest, resumeTimes[index])
			logCount++
		}
	}
	r.Require(logCount > 0 && slowest <= resumeLimit, "appends resume within 5 s (P5)", "%v on the slowest of %d logs",
		slowest.Round(time.Millisecond), logCount)
}
