package loadgen

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/client"
)

// connectConcurrency is high because 30 clients that each write to 2,000 logs make 60,000 calls.
const connectConcurrency = 1024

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

// connectAppenders creates the run's appenders and connects each to its logs.
func (r *run) connectAppenders(ctx context.Context) error {
	if r.config.NewAppender == nil {
		return nil
	}
	for range r.config.getConnections() {
		appender, err := r.config.NewAppender()
		if err != nil {
			return err
		}
		r.appenders = append(r.appenders, appender)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(connectConcurrency)
	for index := range r.logs {
		first, last := r.workload.findConnections(index)
		for _, appender := range r.appenders[first : last+1] {
			group.Go(func() error { return appender.Connect(ctx, r.logs[index].name) })
		}
	}
	return group.Wait()
}

func (r *run) closeAppenders() {
	for _, appender := range r.appenders {
		_ = appender.Close() // Every append has its outcome, or the run has failed already.
	}
}

func (r *run) selectAppender(number uint64) Appender {
	if r.appenders == nil {
		return StreamAppender{r.client}
	}
	return r.appenders[r.workload.selectConnection(number)]
}
