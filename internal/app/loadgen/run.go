package loadgen

import (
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
)

// logState is what a run knows about one log.
type logState struct {
	name       string
	groupIndex int
	// startOffset is the end of the log before the load.
	startOffset uint64
	// acknowledgedEnd is past the highest acknowledged offset.
	acknowledgedEnd atomic.Uint64
}

// run is the state of one call to Run.
type run struct {
	config Config
	client *client.Client
	// appenders is nil without Config.NewAppender.
	appenders []Appender
	workload  *workload
	schedule  schedule
	logs      []logState
	// groupNames is [""] for a run without groups.
	groupNames []string
	startTime  time.Time
	// history is nil without Config.Verify.
	history history

	firstError atomic.Pointer[error]
	maxSendLag atomic.Int64
	requests   sync.Pool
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
	defer r.closeAppenders()
	if err := r.connectAppenders(ctx); err != nil {
		return nil, err
	}
	if config.Verify {
		r.history = make(history, r.schedule.countDueBefore(config.Duration))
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
	tails := r.openTailReaders()
	defer tails.close()
	if !timer.WaitUntil(ctx, r.config.StartTime) {
		return nil, ctx.Err()
	}
	if r.config.OnStart != nil {
		r.config.OnStart()
	}
	usageBefore := sampleCPUUsage()
	r.startTime = time.Now()
	result := &Result{StartTime: r.startTime, DurationSeconds: r.config.Duration.Seconds()}

	seconds := newSecondTable(r)
	var goroutines sync.WaitGroup
	for generatorIndex := range r.countGenerators() {
		goroutines.Go(func() { r.generateAppends(ctx, generatorIndex, seconds) })
	}
	if r.config.ReadRate > 0 {
		goroutines.Go(func() { result.Reads, result.StaleReads = r.generateReads(ctx) })
	}
	tails.start(ctx)
	result.Breakdown, result.Seconds = seconds.reportSeconds(ctx)
	goroutines.Wait()
	if ctx.Err() != nil {
		return nil, fmt.Errorf("the load was interrupted: %w", ctx.Err())
	}
	result.ClientCPUSeconds, result.CPUStealPercent = sampleCPUUsage().subtract(usageBefore)
	result.Tail = tails.finish(ctx)
	result.AcknowledgedPerSecond = float64(result.Acknowledged) / result.DurationSeconds
	result.MaxSendLagMs = float64(r.maxSendLag.Load()) / float64(time.Millisecond)
	if err := r.firstError.Load(); err != nil {
		result.FirstError = (*err).Error()
	}
	return result, nil
}

// raiseTo sets maximum to value if that is higher.
func raiseTo[T int64 | uint64](maximum interface {
	Load() T
	CompareAndSwap(old, updated T) bool
}, value T,
) {
	for current := maximum.Load(); current < value && !maximum.CompareAndSwap(current, value); {
		current = maximum.Load()
	}
}
