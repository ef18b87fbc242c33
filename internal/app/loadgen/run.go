package loadgen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// callTimeout limits one call of the preparation or the verification, retries included.
	callTimeout        = time.Minute
	prepareConcurrency = 64
	retryDelay         = 200 * time.Millisecond
)

// logState is what a run knows about one log.
type logState struct {
	name       string
	groupIndex int
	// startOffset is the end of the log before the load.
	startOffset uint64
	// acknowledgedEnd is past the highest acknowledged offset.
	acknowledgedEnd atomic.Uint64
	// longestWait has SlowLog.WaitMs in its upper half, and SlowLog.Second in its lower.
	longestWait atomic.Uint64
}

// run is the state of one call to Run.
type run struct {
	config Config
	client *client.Client
	// appenders is nil without Config.NewAppender.
	appenders atomic.Pointer[appenderSet]
	workload  *workload
	schedule  schedule
	logs      []logState
	// groupNames is [""] for a run without groups.
	groupNames []string
	startTime  time.Time
	// history is nil without Config.Verify.
	history history

	firstError atomic.Pointer[error]
	// isStopped means that Config.StopLatency has ended the load.
	isStopped atomic.Bool
	requests  sync.Pool
	// repeats counts the appends whose repeats have not ended.
	repeats sync.WaitGroup
}

// Run creates the logs, offers the load, waits for every outcome and verifies. It returns an error only if
// it could not do that, or if ctx ended; see Result.CheckCorrectness for the verdict.
func Run(ctx context.Context, cluster *client.Client, config Config) (*Result, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	if config.Target == nil {
		config.Target = clientTarget{cluster}
	}
	r := &run{config: config, client: cluster, workload: newWorkload(&config), schedule: config.getSchedule()}
	if err := r.prepareLogs(ctx); err != nil {
		return nil, err
	}
	defer func() { r.appenders.Load().close() }()
	if err := r.connectAppenders(ctx); err != nil {
		return nil, err
	}
	if config.Verify {
		r.history = make(history, r.schedule.countOperations())
	}
	result, err := r.measureLoad(ctx)
	if err == nil && config.Verify {
		result.Verify, err = r.verifyLogs(ctx)
	}
	if err != nil {
		return nil, err
	}
	return result, nil
}

func (r *run) prepareLogs(ctx context.Context) error {
	r.logs = make([]logState, r.config.Logs)
	names := make([]string, r.config.Logs)
	namesByReplicaCount := make(map[int][]string)
	for index := range names {
		names[index] = r.config.FormatLogName(index)
		r.logs[index].name = names[index]
		replicaCount := r.config.getReplicaCount(index)
		namesByReplicaCount[replicaCount] = append(namesByReplicaCount[replicaCount], names[index])
	}
	for _, replicaCount := range slices.Sorted(maps.Keys(namesByReplicaCount)) {
		err := r.config.Target.CreateLogs(ctx, namesByReplicaCount[replicaCount], replicaCount, r.config.LogSettings)
		if err != nil {
			return err
		}
	}
	err := r.forEachLog(ctx, prepareConcurrency, func(ctx context.Context, index int) (err error) {
		r.logs[index].startOffset, err = r.config.Target.FetchEndOffset(ctx, names[index])
		return err
	})
	if err != nil {
		return err
	}
	return r.assignGroups(ctx)
}

// readPage outlasts an outage of up to callTimeout.
func readPage(
	ctx context.Context, cluster *client.Client, log string, start client.Position, limit int,
) (client.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for {
		page, err := cluster.Read(ctx, log, start, limit)
		if !errors.Is(err, client.ErrTimeout) || ctx.Err() != nil {
			return page, err
		}
	}
}

func (r *run) forEachLog(
	ctx context.Context, concurrency int, action func(ctx context.Context, index int) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for index := range r.logs {
		group.Go(func() error {
			if err := action(ctx, index); err != nil {
				return fmt.Errorf("log %s: %w", r.logs[index].name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (r *run) measureLoad(ctx context.Context) (*Result, error) {
	if delay := time.Since(r.config.StartTime); delay > 0 && r.config.Shard.Count > 1 {
		return nil, fmt.Errorf("the preparation ended %v after the start time: choose a later one",
			delay.Round(time.Millisecond))
	}
	tails := r.startTailReaders(ctx)
	defer tails.close()
	if !timer.WaitUntil(ctx, r.config.StartTime) {
		return nil, ctx.Err()
	}
	if r.config.OnStart != nil {
		r.config.OnStart()
	}
	usageBefore := sampleCPUUsage()
	r.startTime = time.Now()
	tails.startTime.Store(&r.startTime)
	result := &Result{StartTime: r.startTime, DurationSeconds: r.schedule.getDuration().Seconds()}

	seconds := newSecondTable(r)
	var goroutines sync.WaitGroup
	for generatorIndex := range r.countGenerators() {
		goroutines.Go(func() { r.generateAppends(ctx, generatorIndex, seconds) })
	}
	if r.config.ReadRate > 0 {
		goroutines.Go(func() { result.Reads, result.StaleReads = r.generateReads(ctx) })
	}
	var restartErr error
	if r.config.RestartAfter > 0 {
		goroutines.Go(func() { restartErr = r.restartAppenders(ctx) })
	}
	seconds.reportSeconds(ctx, result)
	goroutines.Wait()
	if ctx.Err() == nil {
		r.repeats.Wait()
	}
	if err := cmp.Or(ctx.Err(), restartErr); err != nil {
		return nil, fmt.Errorf("the load was interrupted: %w", err)
	}
	result.setCPUUsage(usageBefore, sampleCPUUsage())
	result.SlowestLogs = r.listSlowestLogs()
	result.Tail = tails.finish(ctx)
	result.AcknowledgedPerSecond = float64(result.Acknowledged) / result.DurationSeconds
	if err := r.firstError.Load(); err != nil {
		result.FirstError = (*err).Error()
	}
	return result, nil
}

// raiseTo sets maximum to value if that is higher.
func raiseTo(maximum *atomic.Uint64, value uint64) {
	for current := maximum.Load(); current < value && !maximum.CompareAndSwap(current, value); {
		current = maximum.Load()
	}
}
