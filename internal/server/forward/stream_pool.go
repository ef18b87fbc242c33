package forward

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/server/security"
)

// minStreamAppends is the number of concurrent appends from which a destination gets a stream. A leader counts a
// stream as that many calls, so streams take no more of its limit than the calls that they replace.
const minStreamAppends = 4

// destinationKey has the token, because the leader checks the rights of a whole stream by one.
type destinationKey struct {
	leader        ids.NodeID
	authorization string
	// connection changes with the path to leader. The stream of the former path then becomes idle and ends.
	connection *grpc.ClientConn
}

// destination is guarded by streamPool.mutex.
type destination struct {
	key destinationKey
	// appendCount is the number of acquisitions that are not released.
	appendCount int
	// stream is nil, or has not ended its run.
	stream *appendStream
}

// streamPool holds the destinations that have an append in progress or a stream. The zero value is empty.
type streamPool struct {
	mutex        sync.Mutex
	destinations map[destinationKey]*destination
}

// acquire counts an append of the incoming call in ctx, until the call of release. stream may be nil.
func (p *streamPool) acquire(
	ctx context.Context, f *Forwarder, leader ids.NodeID, connection *grpc.ClientConn,
) (target *destination, stream *appendStream) {
	key := destinationKey{leader: leader, authorization: security.GetAuthorization(ctx), connection: connection}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target = p.destinations[key]
	if target == nil {
		if p.destinations == nil {
			p.destinations = make(map[destinationKey]*destination)
		}
		target = &destination{key: key}
		p.destinations[key] = target
	}
	target.appendCount++
	if target.stream == nil && target.appendCount >= minStreamAppends {
		target.stream = newAppendStream(f.config.Cluster.Catalog().NodeName(leader),
			func(silenceTime time.Time) { f.leaders.extendEntries(leader, silenceTime) })
		go p.runStream(security.ForwardToken(context.WithoutCancel(ctx)), &f.config, target, target.stream)
	}
	return target, target.stream
}

func (p *streamPool) release(target *destination) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target.appendCount--
	p.maybeRemove(target)
}

func (p *streamPool) runStream(ctx context.Context, config *Config, target *destination, stream *appendStream) {
	stream.run(ctx, config, target.key.connection)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target.stream = nil
	p.maybeRemove(target)
}

// maybeRemove requires p.mutex.
func (p *streamPool) maybeRemove(target *destination) {
	if target.appendCount == 0 && target.stream == nil {
		delete(p.destinations, target.key)
	}
}
