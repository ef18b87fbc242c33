package loadgen

import (
	"context"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// connectConcurrency is high because 30 clients that each write to 2,000 logs make 60,000 calls.
const connectConcurrency = 4096

// Appender is one publisher's set of connections to the cluster.
type Appender interface {
	// Connect prepares the connections and the route that appends to log need.
	Connect(ctx context.Context, log string) error
	// AppendAsync has the contract of client.Client.AppendAsync.
	AppendAsync(ctx context.Context, log string, batch client.Batch, callback func(client.AppendResult, error))
	Close() error
}

// StreamAppender appends through the Go client.
type StreamAppender struct{ *client.Client }

// Connect implements Appender.
func (a StreamAppender) Connect(ctx context.Context, log string) error {
	_, err := readPage(ctx, a.Client, log, client.Position{}, 1)
	return err
}

// appendValue appends one record outside the load at least once. It outlasts an outage of up to callTimeout.
func appendValue(ctx context.Context, appender Appender, log string, value []byte) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	batch := client.Batch{Records: []client.Record{{Value: value}}}
	outcome := make(chan error, 1)
	for {
		appender.AppendAsync(ctx, log, batch, func(_ client.AppendResult, err error) { outcome <- err })
		select {
		case err := <-outcome:
			if !isTemporary(err) || !timer.Wait(ctx, retryDelay) {
				return err
			}
		case <-ctx.Done():
			return fmt.Errorf("append to log %s: %w", log, ctx.Err())
		}
	}
}

// appenderSet has one appender per connection.
type appenderSet []Appender

func (s *appenderSet) close() {
	if s == nil {
		return
	}
	var goroutines sync.WaitGroup
	for _, appender := range *s {
		// Every append has its outcome or is past its deadline, or the run has failed already.
		goroutines.Go(func() { _ = appender.Close() })
	}
	goroutines.Wait()
}

func (r *run) createAppenders() (*appenderSet, error) {
	var appenders appenderSet
	for range r.config.getConnections() {
		appender, err := r.config.NewAppender()
		if err != nil {
			appenders.close()
			return nil, err
		}
		appenders = append(appenders, appender)
	}
	return &appenders, nil
}

// connectAppenders creates the run's appenders and connects each to its logs.
func (r *run) connectAppenders(ctx context.Context) error {
	if r.config.NewAppender == nil {
		return nil
	}
	appenders, err := r.createAppenders()
	if err != nil {
		return err
	}
	r.appenders.Store(appenders)
	if r.config.StartsCold {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(connectConcurrency)
	if r.config.SharesLogs {
		// One appender at a time, so that its records share requests.
		for _, appender := range *appenders {
			for index := range r.logs {
				group.Go(func() error { return appendValue(ctx, appender, r.logs[index].name, nil) })
			}
		}
		err := group.Wait()
		// A collection delays all publishers of this process at once, as it would not delay separate processes. One now
		// defers the next as long as possible.
		runtime.GC()
		return err
	}
	for index := range r.logs {
		first, last := r.workload.findConnections(index)
		for _, appender := range (*appenders)[first : last+1] {
			group.Go(func() error { return appender.Connect(ctx, r.logs[index].name) })
		}
	}
	return group.Wait()
}

// restartAppenders replaces the appenders at Config.RestartAfter. The previous ones complete their appends.
func (r *run) restartAppenders(ctx context.Context) error {
	if !timer.WaitUntil(ctx, r.startTime.Add(r.config.RestartAfter)) {
		return nil
	}
	appenders, err := r.createAppenders()
	if err != nil {
		return err
	}
	previous := r.appenders.Swap(appenders)
	timer.Wait(ctx, r.config.getDeadline())
	previous.close()
	return nil
}

func (r *run) selectAppender(number uint64) Appender {
	appenders := r.appenders.Load()
	if appenders == nil {
		return StreamAppender{r.client}
	}
	return (*appenders)[r.workload.selectConnection(number)]
}
