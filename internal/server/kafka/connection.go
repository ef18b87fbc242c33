package kafka

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/server"
)

const (
	frameLengthBytes = 4
	apiKeyBytes      = 2
	// smallFrameBytes limits a request before authentication. A larger buffer is allocated only as its bytes arrive.
	smallFrameBytes = 8 << 10
	// maxPendingRequests is the number of unanswered requests at which a connection stops reading.
	maxPendingRequests = 128
	// exchangeBytes is the memory of any queued request, besides its client ID and its body.
	exchangeBytes = 1 << 10
	// unreservedBodyBytes is the largest body that Gateway.ReserveRequest does not charge.
	unreservedBodyBytes = 4 << 10
	// flushBytes is the size at which responses are written although more are ready.
	flushBytes = 32 << 10

	handshakeTimeout = 10 * time.Second
	writeTimeout     = time.Minute
)

// errProtocol marks a reason for closing a connection that the operator should see.
var errProtocol = errors.New("request refused")

var outputBuffers = sync.Pool{New: func() any { return new([]byte) }}

// exchange is a request whose response has not been sent.
type exchange struct {
	header requestHeader
	// heldBytes is charged to the connection, with exchangeBytes, until the request is answered.
	heldBytes int
	// blocksProduce means that the exchange is counted in connection.produceBlockers.
	blocksProduce bool
	// ready is closed once buildResponse does not block. It is nil if buildResponse may always block.
	ready <-chan struct{}
	// buildResponse is called once, even if the connection has ended. It returns nil if there is no response.
	buildResponse func(ctx context.Context) (kmsg.Response, error)
}

type connection struct {
	server *Server
	socket server.Socket
	// stream is socket, or TLS over it.
	stream    net.Conn
	exchanges chan *exchange
	// produceBlockers counts the exchanges that must end before the reader receives a Produce request.
	produceBlockers sync.WaitGroup

	// session, mayBeLibrdkafka, mayBeKafkaJSBootstrap, readGap, droppedBatches and prefixBuffer belong to the reader.
	session               session
	mayBeLibrdkafka       bool
	mayBeKafkaJSBootstrap bool
	readGap               readGap
	// droppedBatches are missing from the last frame.
	droppedBatches []droppedBatch
	prefixBuffer   [frameLengthBytes + apiKeyBytes]byte
	// output holds the responses that are not yet written, and is nil without any. It belongs to the writer.
	output *[]byte
	// splices complete the last response in output, which is written before another is built. They belong to the writer.
	splices []splice
	// borrowedBuffers return to weirv1.BufferPool once their response is encoded or, with a splice, written. They belong to the writer.
	borrowedBuffers []*[]byte
	// readAheads, leaderSearch, acknowledgements and catalogOutage belong to the writer.
	readAheads       readAheadTable
	leaderSearch     leaderSearch
	catalogOutage    readGap
	gaps             gapTracker
	acknowledgements acknowledgementTracker
}

func (s *Server) serveConnection(ctx context.Context, socket server.Socket) {
	c := &connection{server: s, socket: socket, stream: socket, exchanges: make(chan *exchange, maxPendingRequests)}
	if s.config.TLS != nil {
		c.stream = tls.Server(socket, s.config.TLS)
	} else {
		c.session = session{isAuthenticated: true, caller: s.config.Gateway.Guard.GetCaller(ctx)}
	}
	c.gaps.socket = socket
	c.session.clientAddress = socket.RemoteAddr()
	c.session.clientHost, _, _ = net.SplitHostPort(socket.RemoteAddr().String())
	defer c.readAheads.goroutines.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	go func() {
		defer close(c.exchanges)
		if err := c.readRequests(ctx); err != nil {
			cancel(err)
		}
	}()
	for pending := range c.exchanges {
		if err := c.answerRequest(ctx, pending); err != nil {
			_ = socket.Close() // cancel closes it only later, and no response may follow a missing one.
			cancel(err)
		}
		socket.HoldBytes(-int64(exchangeBytes + pending.heldBytes))
		if pending.blocksProduce {
			c.produceBlockers.Done()
		}
	}
	_ = c.flush() // The connection ends either way.
	if err := context.Cause(ctx); errors.Is(err, errProtocol) {
		s.warnings.Do(func() {
			s.config.Logger.Warn("closing a Kafka connection", "client", socket.RemoteAddr().String(), "error", err)
		})
	}
}

// readRequests returns nil if the connection is to be closed after the pending responses.
func (c *connection) readRequests(ctx context.Context) error {
	if !c.session.isAuthenticated {
		_ = c.socket.SetDeadline(time.Now().Add(handshakeTimeout)) // It fails only on a closed socket.
	}
	for !c.session.hasFailed {
		c.socket.YieldCPU()
		frame, err := c.readFrame(ctx)
		if err != nil {
			return err
		}
		c.socket.ChargeCall()
		readTime := time.Now()
		pending, err := c.startExchange(ctx, *frame)
		c.socket.ReleaseMessage(len(*frame))
		weirv1.BufferPool.Put(frame)
		if errors.Is(err, errNoBootstrap) {
			c.resetOnClose()
		}
		if err != nil {
			return fmt.Errorf("%w: %w", errProtocol, err)
		}
		c.socket.HoldBytes(int64(exchangeBytes + pending.heldBytes))
		if pending.blocksProduce {
			c.produceBlockers.Add(1)
		}
		c.exchanges <- pending
		c.readGap.recordInterval(readTime, time.Now())
	}
	return nil
}

// readFrame returns a request in a buffer from weirv1.BufferPool. The connection is charged for its length.
func (c *connection) readFrame(ctx context.Context) (*[]byte, error) {
	length, key := c.prefixBuffer[:frameLengthBytes], c.prefixBuffer[frameLengthBytes:]
	if _, err := io.ReadFull(c.stream, length); err != nil {
		return nil, err
	}
	sizeBytes := int(binary.BigEndian.Uint32(length))
	limitBytes, wireLimitBytes := smallFrameBytes, smallFrameBytes
	if c.session.isAuthenticated {
		// Without authentication, the first request admits the connection.
		if err := c.socket.AdmitClient(c.session.caller); err != nil {
			return nil, fmt.Errorf("%w: %w", errProtocol, err)
		}
		limitBytes, wireLimitBytes = c.server.getMaxProduceBytes(), maxWireBytes
	}
	if sizeBytes < apiKeyBytes {
		return nil, fmt.Errorf("%w: it has %d bytes, too few for a header", errProtocol, sizeBytes)
	}
	if sizeBytes > wireLimitBytes {
		return nil, fmt.Errorf("%w: it has %d bytes, the limit is %d", errProtocol, sizeBytes, limitBytes)
	}
	if _, err := io.ReadFull(c.stream, key); err != nil {
		return nil, err
	}
	if kmsg.Key(binary.BigEndian.Uint16(key)) == kmsg.Produce {
		if err := c.waitForProduceBlockers(ctx); err != nil {
			return nil, err
		}
	}
	if sizeBytes <= limitBytes {
		frame := weirv1.BufferPool.Get(min(sizeBytes, smallFrameBytes))
		*frame = append((*frame)[:0], key...)
		c.socket.HoldBytes(apiKeyBytes)
		return extendFrame(frame, sizeBytes, sizeBytes, c.stream, c.socket.HoldBytes)
	}
	source := io.LimitedReader{R: io.MultiReader(bytes.NewReader(key), c.stream), N: int64(sizeBytes)}
	trimmer := produceTrimmer{source: source, holdBytes: c.socket.HoldBytes, limitBytes: limitBytes}
	err := trimmer.trimRequest()
	c.droppedBatches = trimmer.dropped
	return trimmer.frame, err
}

// waitForProduceBlockers precedes the body of a Produce request, so that its batches wait in the socket. In a frame
// they would occupy the listener's budget for the duration of a long poll, and the listener would close connections.
func (c *connection) waitForProduceBlockers(ctx context.Context) error {
	startTime := time.Now()
	c.produceBlockers.Wait()
	c.readGap.recordInterval(startTime, time.Now())
	return ctx.Err()
}

// extendFrame reads from source until frame has sizeBytes, and charges each byte to holdBytes. It replaces frame by
// buffers of up to maxBytes from weirv1.BufferPool, as the bytes arrive.
func extendFrame(frame *[]byte, sizeBytes, maxBytes int, source io.Reader, holdBytes func(int64)) (*[]byte, error) {
	for receivedBytes := len(*frame); receivedBytes < sizeBytes; receivedBytes = len(*frame) {
		if receivedBytes == cap(*frame) {
			grown := weirv1.BufferPool.Get(min(maxBytes, max(2*receivedBytes, smallFrameBytes)))
			copy(*grown, *frame)
			weirv1.BufferPool.Put(frame)
			frame = grown
		}
		count, err := source.Read((*frame)[receivedBytes:min(sizeBytes, cap(*frame))])
		holdBytes(int64(count))
		*frame = (*frame)[:receivedBytes+count]
		if err != nil && len(*frame) < sizeBytes {
			return frame, err
		}
	}
	return frame, nil
}

// answerRequest lets the responses that are ready together share one write.
func (c *connection) answerRequest(ctx context.Context, pending *exchange) error {
	select {
	case <-pending.ready:
	default:
		if c.flush() != nil {
			_ = c.socket.Close() // This ends the reader, and so ctx.
		}
	}
	response, err := pending.buildResponse(ctx)
	if err != nil {
		return err
	}
	if response != nil {
		c.auditResponse(response)
		c.encodeResponse(pending.header, response)
		c.returnBuffers()
		if err := c.checkOutputRoom(pending.header.key); err != nil {
			c.output = nil
			return err
		}
	}
	if c.output != nil && (len(c.exchanges) == 0 || len(*c.output) >= flushBytes || len(c.splices) > 0) {
		return c.flush()
	}
	return nil
}

// checkOutputRoom fails if the node has no memory for the output. Produce and Fetch have reserved theirs.
func (c *connection) checkOutputRoom(key kmsg.Key) error {
	if key == kmsg.Produce || key == kmsg.Fetch {
		return nil
	}
	return c.server.config.Gateway.CheckResponseRoom(len(*c.output))
}

func (c *connection) encodeResponse(header requestHeader, response kmsg.Response) {
	if c.output == nil {
		c.output = outputBuffers.Get().(*[]byte)
	}
	response.SetVersion(header.version)
	start := len(*c.output)
	output := kbin.AppendInt32(kbin.AppendInt32(*c.output, 0), header.correlationID)
	if response.IsFlexible() && header.key != kmsg.ApiVersions {
		output = append(output, 0) // The header has no tagged field.
	}
	if fetched, isFetch := response.(*kmsg.FetchResponse); isFetch {
		output, c.splices = appendWithSplices(output, fetched)
	} else {
		output = response.AppendTo(output)
	}
	sizeBytes := len(output) - start - frameLengthBytes
	for _, spliced := range c.splices {
		sizeBytes += len(spliced.batches)
	}
	binary.BigEndian.PutUint32(output[start:], uint32(sizeBytes))
	*c.output = output
}

// returnBuffers returns the borrowed buffers that no splice needs.
func (c *connection) returnBuffers() {
	var kept []*[]byte
	for _, buffer := range c.borrowedBuffers {
		if slices.ContainsFunc(c.splices, func(spliced splice) bool { return spliced.isIn(*buffer) }) {
			kept = append(kept, buffer)
		} else {
			weirv1.BufferPool.Put(buffer)
		}
	}
	c.borrowedBuffers = kept
}

func (c *connection) flush() error {
	output := c.output
	if output == nil {
		return nil
	}
	c.output = nil
	heldBytes := cap(*output)
	for _, spliced := range c.splices {
		heldBytes += cap(spliced.batches)
	}
	defer c.socket.ChargeWrite(heldBytes)()
	_ = c.socket.SetWriteDeadline(time.Now().Add(writeTimeout)) // It fails only on a closed socket.
	err := writeWithSplices(c.stream, *output, c.splices)
	c.splices = nil
	c.returnBuffers()
	*output = (*output)[:0]
	outputBuffers.Put(output)
	return err
}
