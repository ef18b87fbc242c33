package fetcher

import (
	"context"
	"fmt"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transfer"
	"github.com/saltmarsh/weir/internal/peer/transport"
	"github.com/saltmarsh/weir/internal/storage/iosched"
)

// peerSource is the Source for a replica on another node.
type peerSource struct {
	fetcher *Fetcher
	replica ids.ReplicaID
	isMove  bool
	// predictFileOffset is that of transfer.Pull for FetchFrames, and bytesPerSecond its expected rate or 0.
	predictFileOffset func(streamByte uint64) uint64
	bytesPerSecond    float64
}

// callHeader begins each request that is addressed to a replica.
type callHeader struct {
	Kind transfer.RequestKind
	// Class is that of the source's disk reads.
	Class   iosched.Class
	Log     ids.LogID
	Replica ids.ReplicaID
}

// call sends a request with arguments, and returns the payload of its result. onNotice is that of transfer.Pull.
func (p *peerSource) call(ctx context.Context, header callHeader, arguments []byte, onNotice func([]byte) error) ([]byte, error) {
	header.Replica = p.replica
	kind, result, err := p.fetcher.config.Endpoint.Pull(ctx, p.replica.Node(), transfer.Pull{
		EncodeRequest: func(uint32) []byte { return append(transfer.Encode(header), arguments...) },
		OnNotice:      onNotice,
	})
	if err == nil && kind != transfer.ReplyResult {
		err = fmt.Errorf("%w: request of kind=%d has a reply of kind=%d", transport.ErrMalformed, header.Kind, kind)
	}
	return result, err
}

// serveCall answers a request of peerSource.call with the result of serve, if the node hosts the replica that it names.
func (f *Fetcher) serveCall(stream *transport.Stream, body []byte,
	serve func(response *transfer.Response, header callHeader, arguments []byte) ([]byte, error)) error {
	var header callHeader
	arguments, err := transfer.Decode(body, &header)
	if err != nil || header.Class >= iosched.ClassCount {
		return fmt.Errorf("%w: request has bodyBytes=%d class=%d", transport.ErrMalformed, len(body), header.Class)
	}
	checkReplica := func() error {
		if hosted := f.config.GetHostedReplica(header.Log); hosted != header.Replica {
			return fmt.Errorf("log=%d has replica=%d here, expected %d", header.Log, hosted, header.Replica)
		}
		return nil
	}
	// A client or a commit may wait for these requests, so transfers of chunks must not take all their room.
	return f.config.Endpoint.Respond(stream, true, func(response *transfer.Response) (transfer.ReplyKind, []byte, error) {
		if err := checkReplica(); err != nil {
			return 0, nil, err
		}
		result, err := serve(response, header, arguments)
		if err == nil {
			err = checkReplica() // Another replica may have replaced it meanwhile.
		}
		return transfer.ReplyResult, result, err
	})
}
