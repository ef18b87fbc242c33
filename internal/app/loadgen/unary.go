package loadgen

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync/atomic"

	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/server/security"
)

// maxUnaryCalls bounds the outstanding calls of one unary appender. An append beyond it counts as busy.
const maxUnaryCalls = 10_000

var errTooManyCalls = fmt.Errorf("%w: the generator has %d calls outstanding", client.ErrBusy, maxUnaryCalls)

// Credentials are those of a secured cluster. The zero value selects plain TCP.
type Credentials struct {
	TLS   *tls.Config
	Token string
}

// unaryEndpoint is the connection to one node.
type unaryEndpoint interface {
	connect(ctx context.Context, log string) error
	sendAppend(ctx context.Context, request *weirv1.AppendRequest) (*weirv1.AppendResponse, error)
	Close() error
}

// unaryAppender makes one call per append, without retries, to each node in turn. That is what a plain client
// behind a load balancer does, so most calls are forwarded.
type unaryAppender struct {
	endpoints                   []unaryEndpoint
	callCount, outstandingCount atomic.Int64
}

func (a *unaryAppender) Connect(ctx context.Context, log string) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for _, endpoint := range a.endpoints {
		if err := endpoint.connect(ctx, log); err != nil {
			return err
		}
	}
	return nil
}

func (a *unaryAppender) AppendAsync(
	ctx context.Context, log string, batch client.Batch, callback func(client.AppendResult, error),
) {
	if a.outstandingCount.Add(1) > maxUnaryCalls {
		a.outstandingCount.Add(-1)
		callback(client.AppendResult{}, errTooManyCalls)
		return
	}
	request := &weirv1.AppendRequest{Log: log, IdempotencyKey: batch.IdempotencyKey}
	for _, record := range batch.Records {
		request.Records = append(request.Records, &weirv1.Record{Key: record.Key, Value: record.Value})
	}
	endpoint := a.endpoints[a.callCount.Add(1)%int64(len(a.endpoints))]
	deadline, _ := ctx.Deadline()
	go func() {
		callContext, cancel := context.WithDeadline(context.Background(), deadline)
		response, err := endpoint.sendAppend(callContext, request)
		cancel()
		a.outstandingCount.Add(-1)
		callback(client.AppendResult{Offset: response.GetOffset()}, convertUnaryError(err))
	}()
}

// convertUnaryError marks err with the client's error for the same outcome.
func convertUnaryError(err error) error {
	if err == nil {
		return nil
	}
	switch weirv1.ExtractError(err).GetCode() {
	case weirv1.ErrorCode_ERROR_CODE_BUSY:
		return fmt.Errorf("%w: %w", client.ErrBusy, err)
	case weirv1.ErrorCode_ERROR_CODE_UNSPECIFIED, weirv1.ErrorCode_ERROR_CODE_TIMEOUT, weirv1.ErrorCode_ERROR_CODE_INTERNAL:
		return fmt.Errorf("%w: %w", client.ErrTimeout, err)
	default:
		return err
	}
}

func (a *unaryAppender) Close() (err error) {
	for _, endpoint := range a.endpoints {
		err = errors.Join(err, endpoint.Close())
	}
	return err
}

// NewGRPCAppender returns an appender that calls the unary Append, with gRPC's default settings.
func NewGRPCAppender(addresses []string, secrets Credentials) (Appender, error) {
	transport := insecure.NewCredentials()
	if secrets.TLS != nil {
		transport = credentials.NewTLS(secrets.TLS)
	}
	appender := &unaryAppender{}
	for _, address := range addresses {
		connection, err := grpc.NewClient("passthrough:///"+address,
			grpc.WithTransportCredentials(transport), weirv1.WithKeepalive())
		if err != nil {
			return nil, errors.Join(err, appender.Close())
		}
		appender.endpoints = append(appender.endpoints, grpcEndpoint{connection, secrets.Token})
	}
	return appender, nil
}

type grpcEndpoint struct {
	*grpc.ClientConn
	token string
}

func (e grpcEndpoint) addToken(ctx context.Context) context.Context {
	if e.token == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+e.token)
}

func (e grpcEndpoint) connect(ctx context.Context, log string) error {
	_, err := weirv1.NewLogServiceClient(e).GetRoutes(e.addToken(ctx), &weirv1.GetRoutesRequest{Logs: []string{log}})
	return err
}

func (e grpcEndpoint) sendAppend(ctx context.Context, request *weirv1.AppendRequest) (*weirv1.AppendResponse, error) {
	return weirv1.NewLogServiceClient(e).Append(e.addToken(ctx), request)
}

// NewHTTPAppender returns an appender that posts JSON over HTTP/1.1, which needs a connection for each outstanding
// call.
func NewHTTPAppender(httpAddresses []string, secrets Credentials) Appender {
	scheme := "http://"
	if secrets.TLS != nil {
		scheme = "https://"
	}
	appender := &unaryAppender{}
	for _, address := range httpAddresses {
		const maxConnections = 1000
		transport := &http.Transport{
			TLSClientConfig: secrets.TLS, MaxConnsPerHost: maxConnections, MaxIdleConnsPerHost: maxConnections,
		}
		appender.endpoints = append(appender.endpoints, httpEndpoint{transport, scheme + address, secrets.Token})
	}
	return appender
}

type httpEndpoint struct {
	transport      *http.Transport
	baseURL, token string
}

func (e httpEndpoint) connect(ctx context.Context, _ string) error {
	_, err := e.sendRequest(ctx, http.MethodGet, "/healthz", nil)
	return err
}

func (e httpEndpoint) sendAppend(ctx context.Context, request *weirv1.AppendRequest) (*weirv1.AppendResponse, error) {
	body, err := protojson.Marshal(request)
	if err == nil {
		body, err = e.sendRequest(ctx, http.MethodPost, "/v1/logs/"+url.PathEscape(request.Log)+"/records", body)
	}
	if err != nil {
		return nil, err
	}
	response := &weirv1.AppendResponse{}
	return response, protojson.Unmarshal(body, response)
}

// sendRequest returns the body of a successful response, or the gRPC status that a failed one holds.
func (e httpEndpoint) sendRequest(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	request, err := security.NewHTTPRequest(ctx, method, e.baseURL+path, e.token, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := e.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	if err != nil || response.StatusCode == http.StatusOK {
		return body, err
	}
	failure := &statuspb.Status{}
	if protojson.Unmarshal(body, failure) != nil || failure.Code == 0 {
		return nil, fmt.Errorf("%s %s: %s: %q", method, path, response.Status, body)
	}
	return nil, status.ErrorProto(failure)
}

func (e httpEndpoint) Close() error {
	e.transport.CloseIdleConnections()
	return nil
}
