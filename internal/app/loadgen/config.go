package loadgen

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

const (
	// DefaultLogPrefix names the logs bench-0, bench-1 and so on.
	DefaultLogPrefix = "bench-"

	maxLogs        = 1_000_000
	maxRate        = 100_000_000
	maxConnections = 100_000
	maxPublishers  = 5000
	maxShards      = 10_000
	// maxPublisherRate is more than one publisher can reach in a closed loop. It sizes the verifier's table.
	maxPublisherRate = 20_000
	// maxVerifiedAppends keeps the verifier's table within 8 GiB.
	maxVerifiedAppends = 1 << 30
)

// Config describes one run. Logs, Rate, Duration and RecordBytes are required.
type Config struct {
	// Logs is the number of logs. They are created if they are absent.
	Logs int
	// LogPrefix defaults to DefaultLogPrefix.
	LogPrefix string
	// Replicas is the replica count of the logs that the run creates. 0 selects 3.
	Replicas int
	// FiveReplicaShare is the fraction of those logs, spread evenly over the indexes, that get 5 replicas instead.
	FiveReplicaShare float64
	// LogSettings, which may be nil, applies to the logs that the run creates.
	LogSettings *weirv1.LogSettings
	// Rate is the number of appends per second, over all logs.
	Rate int
	// Publishers, if not 0, replaces Rate by a closed loop: each publisher submits an append when its previous one
	// has completed, and latency counts from the submission.
	Publishers int
	Duration   time.Duration
	// Steps, if not empty, replaces Rate and Duration. Each step lasts whole seconds, and is also reported separately.
	Steps []Step
	// StopLatency, if not 0, ends the load after a step whose median latency is higher. Misses count as the highest.
	StopLatency time.Duration
	// RecordBytes is the size of each record's value, at least 16.
	RecordBytes int
	// MaxRecordBytes, if not 0, draws each size from RecordBytes to this, uniformly on a logarithmic scale.
	MaxRecordBytes int
	// Zipf is the exponent s by which log k gets a share proportional to 1/(k+1)^s. 0 is uniform.
	Zipf float64
	// HotSpotInterval, if not 0, is the time after which the distribution moves to other logs.
	HotSpotInterval time.Duration
	// Deadline defaults to 2s. The client's append timeout must not be shorter.
	Deadline time.Duration
	// StartTime, if set, delays the load, so that runs on several machines start together.
	StartTime time.Time
	// Shard, if not zero, divides the tailing readers and the verification among those runs. It needs StartTime, and all
	// of the runs must have the same Config otherwise.
	Shard Shard

	// Target, if set, creates and reads the logs in place of the client that Run is given.
	Target Target
	// NewAppender, if set, is called Connections times (by default once), and the appends go through its results.
	// Otherwise they go through the client that Run is given.
	NewAppender func() (Appender, error)
	Connections int
	// SharesLogs makes each of those appenders write to every log, and not to a range of them. Before the load, each
	// appends an empty record to every log, so that the logs know it as they know a long-running publisher.
	SharesLogs bool
	// StartsCold leaves those appenders unconnected until their first append of the load.
	StartsCold bool
	// LogsPerAppender, if not 0, limits each appender of SharesLogs to a sample of about that many logs.
	LogsPerAppender int
	// Repeats is how often an append that failed with busy or a timeout is submitted again. It needs IdempotencyKeys. The
	// statistics have the outcome of the first submission.
	Repeats int
	// RestartAfter, if not 0, is the time in the load at which new, unconnected appenders replace all of those.
	RestartAfter time.Duration

	// Verify reads back everything that the run appended.
	Verify bool
	// AllowReordering keeps Verify from checking the order, for a client that does not promise it.
	AllowReordering bool
	// Keys, if not 0, gives each record one of this many keys.
	Keys int
	// IdempotencyKeys gives each append a distinct idempotency key.
	IdempotencyKeys bool
	// TailReaders is the number of logs, from the busiest, that get a tailing reader.
	TailReaders int
	// ReadRate is the number of linearizable reads per second, spread over the logs like the appends.
	ReadRate int
	// LooksUpKeys makes those reads lookups of the newest record with one of the Keys.
	LooksUpKeys bool

	// GroupByLeader reports separately the logs that each node led when the load began.
	GroupByLeader bool
	// GroupByNodes reports separately the logs that these nodes led when the load began, those that they
	// followed, those that have no majority without them, and the others. It overrides GroupByLeader.
	GroupByNodes []string
	// Groups reports separately the logs of each name. It has one name per log, or is nil. It excludes
	// GroupByLeader and GroupByNodes.
	Groups []string
	// Histograms keeps the encoded histogram in every Statistics, which merging needs.
	Histograms bool

	// OnStart, if set, is called when the load begins.
	OnStart func()
	// OnSecond, if set, is called for each second in order, once all appends due in it have completed.
	OnSecond func(Interval)
}

// Shard identifies one of Count concurrent runs.
type Shard struct{ Index, Count int }

func (s Shard) containsLog(logIndex int) bool { return logIndex%max(s.Count, 1) == s.Index }

// FormatLogName returns the name of the log with the given index. Index 0 is the busiest.
func (c *Config) FormatLogName(index int) string {
	return cmp.Or(c.LogPrefix, DefaultLogPrefix) + strconv.Itoa(index)
}

func (c *Config) getDeadline() time.Duration { return cmp.Or(c.Deadline, weirv1.DefaultAppendTimeout) }

func (c *Config) getConnections() int { return max(c.Connections, 1) }

// getSchedule uses an upper bound of the rate for a closed loop.
func (c *Config) getSchedule() schedule {
	if len(c.Steps) > 0 {
		return c.Steps
	}
	return schedule{{Rate: cmp.Or(c.Publishers*maxPublisherRate, c.Rate), Duration: c.Duration}}
}

func (c *Config) getReplicaCount(logIndex int) int {
	if int(float64(logIndex+1)*c.FiveReplicaShare) > int(float64(logIndex)*c.FiveReplicaShare) {
		return 5
	}
	return c.Replicas
}

func (c *Config) validateSchedule() error {
	steps := c.getSchedule()
	for _, step := range steps {
		switch {
		case step.Rate < 1 || step.Rate > maxRate:
			return fmt.Errorf("rate=%d is not between 1 and %d", step.Rate, maxRate)
		case step.Duration <= 0:
			return fmt.Errorf("duration=%v is not positive", step.Duration)
		case len(c.Steps) > 0 && step.Duration%time.Second != 0:
			return fmt.Errorf("duration=%v of a step is not a whole number of seconds", step.Duration)
		}
	}
	switch {
	case c.Publishers > 0 && (len(c.Steps) > 0 || c.HotSpotInterval != 0):
		return fmt.Errorf("steps and a moving hot spot need an open loop, but publishers=%d", c.Publishers)
	case c.HotSpotInterval < 0 || c.StopLatency < 0:
		return fmt.Errorf("hot spot interval=%v or stop latency=%v is negative", c.HotSpotInterval, c.StopLatency)
	case c.RestartAfter < 0 || c.RestartAfter >= steps.getDuration():
		return fmt.Errorf("restart after=%v is not within the load of %v", c.RestartAfter, steps.getDuration())
	case c.Verify && steps.countOperations()*uint64(max(c.Shard.Count, 1)) > maxVerifiedAppends:
		return fmt.Errorf("%d appends on each of %d generators exceed the %d that one run can verify",
			steps.countOperations(), max(c.Shard.Count, 1), maxVerifiedAppends)
	}
	return nil
}

func (c *Config) validate() error {
	switch {
	case c.Logs < 1 || c.Logs > maxLogs:
		return fmt.Errorf("logs=%d is not between 1 and %d", c.Logs, maxLogs)
	case c.Replicas < 0 || c.Replicas > math.MaxUint8:
		return fmt.Errorf("replicas=%d is not 1, 3 or 5", c.Replicas)
	case !(c.FiveReplicaShare >= 0 && c.FiveReplicaShare <= 1):
		return fmt.Errorf("five-replica share=%v is not between 0 and 1", c.FiveReplicaShare)
	case c.Connections < 0 || c.Connections > maxConnections:
		return fmt.Errorf("connections=%d is not between 1 and %d", c.Connections, maxConnections)
	case c.Publishers < 0 || c.Publishers > maxPublishers:
		return fmt.Errorf("publishers=%d is not between 0 and %d", c.Publishers, maxPublishers)
	case c.Publishers > 0 && c.TailReaders > 0:
		return fmt.Errorf("tail readers=%d need an open loop, but publishers=%d", c.TailReaders, c.Publishers)
	case c.Shard != Shard{} && (c.Shard.Index < 0 || c.Shard.Index >= c.Shard.Count || c.Shard.Count > maxShards):
		return fmt.Errorf("generator index=%d and count=%d do not satisfy 0 <= index < count <= %d",
			c.Shard.Index, c.Shard.Count, maxShards)
	case c.Shard.Count > 1 && c.StartTime.IsZero():
		return fmt.Errorf("generator count=%d needs a start time", c.Shard.Count)
	case c.RestartAfter != 0 && c.NewAppender == nil:
		return fmt.Errorf("restart after=%v needs separate clients for the appends", c.RestartAfter)
	case c.LogsPerAppender < 0 || c.LogsPerAppender > maxLogs || (c.LogsPerAppender > 0 && !c.StartsCold):
		return fmt.Errorf("logs per publisher=%d needs cold publishers, and must be between 0 and %d",
			c.LogsPerAppender, maxLogs)
	case c.Repeats < 0 || (c.Repeats > 0 && !c.IdempotencyKeys):
		return fmt.Errorf("repeats=%d needs idempotency keys, and must not be negative", c.Repeats)
	case c.ReadRate < 0 || c.ReadRate > maxRate:
		return fmt.Errorf("read rate=%d is not between 0 and %d", c.ReadRate, maxRate)
	case c.Deadline < 0 || c.Deadline > maxLatency:
		return fmt.Errorf("deadline=%v is not between 0 and %v", c.Deadline, maxLatency)
	case c.RecordBytes < identityBytes || c.RecordBytes > weirv1.MaxMessageBytes/2:
		return fmt.Errorf("record bytes=%d is not between %d and %d",
			c.RecordBytes, identityBytes, weirv1.MaxMessageBytes/2)
	case c.MaxRecordBytes != 0 && (c.MaxRecordBytes < c.RecordBytes || c.MaxRecordBytes > weirv1.MaxMessageBytes/2):
		return fmt.Errorf("max record bytes=%d is not between record bytes=%d and %d",
			c.MaxRecordBytes, c.RecordBytes, weirv1.MaxMessageBytes/2)
	case !(c.Zipf >= 0) || math.IsInf(c.Zipf, 0):
		return fmt.Errorf("zipf=%v is not a finite number of at least 0", c.Zipf)
	case c.LooksUpKeys && (c.Keys == 0 || c.ReadRate == 0):
		return fmt.Errorf("lookups of keys need keys=%d and read rate=%d above 0", c.Keys, c.ReadRate)
	case c.Keys < 0:
		return fmt.Errorf("keys=%d is negative", c.Keys)
	case c.TailReaders < 0 || c.TailReaders > c.Logs:
		return fmt.Errorf("tail readers=%d is not between 0 and logs=%d", c.TailReaders, c.Logs)
	case c.Groups != nil && (len(c.Groups) != c.Logs || c.isGroupedByPlacement()):
		return fmt.Errorf("groups has %d names for logs=%d, or is combined with grouping by leader or nodes",
			len(c.Groups), c.Logs)
	}
	return c.validateSchedule()
}
