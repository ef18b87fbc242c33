package kafka

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"reflect"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/server"
)

// errNotMember closes a connection, so that the client tries another node.
var errNotMember = errors.New("the node is starting or has not joined a cluster yet")

type requestHeader struct {
	key           kmsg.Key
	version       int16
	correlationID int32
}

// call describes the sender of one request.
type call struct {
	session
	clientID string
	// mayBeLibrdkafka is not set for Produce.
	mayBeLibrdkafka bool
	// mayBeKafkaJSBootstrap is true for the first request, besides SASL, after KafkaJS's ApiVersions request.
	mayBeKafkaJSBootstrap bool
	// age is not set for Produce.
	age requestAge
	// queuedExchanges is the connection's queue, of which a handler only reads the length. It is not set for Produce.
	queuedExchanges <-chan *exchange
	socket          server.Socket
	// node is the local node, and not nil.
	node *node.Node
	// leaderSearch, borrowedBuffers and readAheads belong to the connection's writer.
	leaderSearch    *leaderSearch
	borrowedBuffers *[]*[]byte
	readAheads      *readAheadTable
}

// getMaxProduceBytes returns how much of a Produce request the node keeps. See produceTrimmer.
func (s *Server) getMaxProduceBytes() int {
	return int(min(s.config.BufferBytes/2, weirv1.MaxMessageBytes))
}

// getMaxRequestBytes returns the size limit of any other request. Before it finds that a request is truncated, kmsg may
// allocate over a hundred times its size.
func (s *Server) getMaxRequestBytes() int {
	return int(min(s.config.BufferBytes/32, weirv1.MaxMessageBytes))
}

// parseHeader returns an empty request of the right type and version, and its encoding. clientID aliases frame.
func parseHeader(frame []byte) (header requestHeader, clientID []byte, request kmsg.Request, body []byte, err error) {
	reader := kbin.Reader{Src: frame}
	header.key = kmsg.Key(reader.Int16())
	header.version = reader.Int16()
	header.correlationID = reader.Int32()
	clientID = reader.Span(max(int(reader.Int16()), 0))
	served, isServed := apis[header.key]
	if !isServed || header.version < served.minVersion || header.version > served.maxVersion {
		return header, nil, nil, nil, fmt.Errorf("%w: key=%d (%s) version=%d",
			errors.ErrUnsupported, header.key, header.key.Name(), header.version)
	}
	request = header.key.Request()
	request.SetVersion(header.version)
	if request.IsFlexible() {
		kmsg.SkipTags(&reader)
	}
	return header, clientID, request, reader.Src, reader.Complete()
}

// startExchange keeps no reference to frame. An error closes the connection, as it does in Kafka.
func (c *connection) startExchange(ctx context.Context, frame []byte) (*exchange, error) {
	header, clientID, request, body, err := parseHeader(frame)
	switch {
	case c.session.deferredError != nil:
		return nil, c.session.deferredError
	case header.key == kmsg.ApiVersions:
		c.mayBeLibrdkafka = matchesLibrdkafka(header.version, body)
		c.mayBeKafkaJSBootstrap = matchesKafkaJS(header)
		return answerAPIVersions(header, err), c.server.checkBootstrap(header.version)
	case err != nil:
		return nil, err
	case header.key == kmsg.SASLHandshake || header.key == kmsg.SASLAuthenticate:
		response, err := c.authenticate(ctx, request, body)
		return newAnsweredExchange(header, response), err
	}
	sender := call{session: c.session, socket: c.socket, node: c.server.config.Cluster.Node(), leaderSearch: &c.leaderSearch}
	sender.mayBeKafkaJSBootstrap, c.mayBeKafkaJSBootstrap = c.mayBeKafkaJSBootstrap, false
	if err := c.admitCall(&sender); err != nil {
		c.recordRefusal(header.key, "", err)
		return nil, err
	}
	if produceRequest, isProduce := request.(*kmsg.ProduceRequest); isProduce {
		return c.startProduce(ctx, &sender, header, produceRequest, body)
	}
	sender.age = c.newRequestAge()
	sender.borrowedBuffers = &c.borrowedBuffers
	sender.readAheads = &c.readAheads
	sender.queuedExchanges = c.exchanges
	sender.clientID = string(clientID)
	sender.mayBeLibrdkafka = c.mayBeLibrdkafka
	pending, err := c.server.prepareHandler(ctx, sender, header, request, body)
	if err == nil {
		pending.heldBytes = len(clientID) + min(len(body), unreservedBodyBytes)
		// Producers send Metadata between their appends. It changes no existing topic, and no append changes its response.
		pending.blocksProduce = header.key != kmsg.Metadata
	}
	return pending, err
}

// matchesLibrdkafka reports whether librdkafka may have sent the ApiVersions request with version and body. It sends a
// software name on every connection, but each of its bindings has another. Sarama sends a fixed name, or no request.
func matchesLibrdkafka(version int16, body []byte) bool {
	const firstSoftwareNameVersion = 3
	reader := kbin.Reader{Src: body}
	return version >= firstSoftwareNameVersion && reader.UnsafeCompactString() != "sarama" && reader.Ok()
}

// matchesKafkaJS reports whether KafkaJS may have sent the ApiVersions request with header. Java 2.0 has the same version, but
// numbers its requests per client, not per connection. It has used correlationID 0 before it connects for a call such as
// partitionsFor, which would take a topic that a redirect omits for absent.
func matchesKafkaJS(header requestHeader) bool {
	return header.version == kafkaJSAPIVersionsVersion && header.correlationID == 0
}

func (c *connection) admitCall(sender *call) error {
	if !sender.isAuthenticated {
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAUTHENTICATED,
			"the cluster requires a token: use SASL_SSL and PLAIN, with the token as the password")
	}
	if sender.node == nil {
		return errNotMember
	}
	return sender.caller.CheckRevocation(c.server.config.Cluster.Catalog())
}

func newAnsweredExchange(header requestHeader, response kmsg.Response) *exchange {
	getResponse := func(context.Context) (kmsg.Response, error) { return response, nil }
	return &exchange{header: header, buildResponse: getResponse}
}

// prepareHandler decodes a request, and returns the exchange that runs its handler.
func (s *Server) prepareHandler(
	ctx context.Context, sender call, header requestHeader, request kmsg.Request, body []byte,
) (*exchange, error) {
	release, err := s.decodeRequest(ctx, request, body)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", header.key.Name(), err)
	}
	sender.age.timeout = selectChangeTimeout(request)
	runHandler := func(ctx context.Context) (kmsg.Response, error) {
		defer release()
		endHandler, err := s.admitHandler(ctx, &sender, request)
		if err != nil {
			return nil, err
		}
		defer endHandler()
		if err := errors.Join(ctx.Err(), sender.caller.CheckRevocation(s.config.Cluster.Catalog())); err != nil {
			return nil, err
		}
		response := apis[header.key].handle(s, ctx, &sender, request)
		if err := s.checkIsolation(&sender, request, response); err != nil {
			return nil, err
		}
		// A handler that has waited may hold records from after a revocation.
		return response, sender.caller.CheckRevocation(s.config.Cluster.Catalog())
	}
	return &exchange{header: header, buildResponse: runHandler}, nil
}

// decodeRequest fills request from a copy of body, and reserves its memory until the call of release.
func (s *Server) decodeRequest(ctx context.Context, request kmsg.Request, body []byte) (release func(), err error) {
	if len(body) > s.getMaxRequestBytes() {
		return nil, fmt.Errorf("it has %d bytes, the limit is %d", len(body), s.getMaxRequestBytes())
	}
	if err := s.decodingBytes.Acquire(ctx, int64(len(body))); err != nil {
		return nil, err
	}
	defer s.decodingBytes.Release(int64(len(body)))
	if err := request.ReadFrom(bytes.Clone(body)); err != nil {
		return nil, err
	}
	elementCount := countElements(reflect.ValueOf(request).Elem())
	if elementCount > weirv1.MaxRequestElements {
		return nil, weirv1.NewElementLimitError("the request", weirv1.MaxRequestElements)
	}
	return s.config.Gateway.ReserveRequest(elementCount, len(body))
}

// countElements returns the number of list elements and unknown tagged fields in a decoded message.
func countElements(value reflect.Value) (count int) {
	switch {
	case value.Type() == reflect.TypeFor[kmsg.Tags]():
		return value.Addr().Interface().(*kmsg.Tags).Len()
	case value.Kind() == reflect.Struct:
		for index := range value.NumField() {
			count += countElements(value.Field(index))
		}
	case value.Kind() == reflect.Slice && value.Type().Elem().Kind() != reflect.Uint8:
		for index := range value.Len() {
			count += 1 + countElements(value.Index(index))
		}
	}
	return count
}
