package promises

// This file gives the Go client, plain gRPC and HTTP one set of methods.

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/server/security"
	"github.com/saltmarsh/weir/test/fault"
)

const (
	viaGo    = "go"
	viaGRPC  = "grpc"
	viaHTTP  = "http"
	viaKafka = "kafka"
)

// logAPI is a part of weirv1.LogServiceClient.
type logAPI interface {
	Append(context.Context, *weirv1.AppendRequest, ...grpc.CallOption) (*weirv1.AppendResponse, error)
	Read(context.Context, *weirv1.ReadRequest, ...grpc.CallOption) (*weirv1.ReadResponse, error)
	LookupKey(context.Context, *weirv1.LookupKeyRequest, ...grpc.CallOption) (*weirv1.LookupKeyResponse, error)
	SetCursor(context.Context, *weirv1.SetCursorRequest, ...grpc.CallOption) (*weirv1.SetCursorResponse, error)
	GetCursor(context.Context, *weirv1.GetCursorRequest, ...grpc.CallOption) (*weirv1.GetCursorResponse, error)
}

// failFast keeps a gRPC call from waiting for a node that is down.
var failFast = grpc.WaitForReady(false)

// clients reaches a cluster with one token. The lists have two Go clients, and one gRPC and HTTP client for each node.
type clients struct {
	run         *fault.Run
	token       string
	goClients   []*client.Client
	connections []*grpc.ClientConn
	httpClients []httpAPI
	// kafkaClient does not retry, and names topics in its commits.
	kafkaClient    *kgo.Client
	kafkaAddresses []string
	tlsConfig      *tls.Config
}

func newClients(r *fault.Run, token string) *clients {
	created := &clients{run: r, token: token, kafkaAddresses: r.Cluster.KafkaAddresses(), tlsConfig: r.TLSConfig}
	versions := kversion.Stable()
	versions.SetMaxKeyVersion(kmsg.OffsetCommit.Int16(), 8)
	versions.SetMaxKeyVersion(kmsg.OffsetFetch.Int16(), 7)
	created.kafkaClient = created.newKafkaClient(kgo.RequestRetries(0), kgo.MaxVersions(versions))
	r.AddCleanup(created.kafkaClient.Close)
	for range 2 {
		created.goClients = append(created.goClients, r.NewClient(client.WithToken(token), client.WithCompression(true)))
	}
	transport := &http.Transport{TLSClientConfig: r.TLSConfig.Clone(), MaxIdleConnsPerHost: 16}
	r.AddCleanup(transport.CloseIdleConnections)
	for _, node := range r.Cluster.Nodes {
		created.connections = append(created.connections, r.DialWithToken(node, token))
		created.httpClients = append(created.httpClients, httpAPI{transport, node.HTTPURL, token})
	}
	return created
}

func drawElement[T any](elements []T) T { return elements[rand.IntN(len(elements))] }

func (c *clients) getAPI(via string) logAPI {
	switch via {
	case viaGo:
		return goAPI{drawElement(c.goClients)}
	case viaGRPC:
		return weirv1.NewLogServiceClient(drawElement(c.connections))
	default:
		return drawElement(c.httpClients)
	}
}

func drawVia() string { return drawElement([]string{viaGo, viaGRPC, viaHTTP}) }

var goErrorCodes = map[error]weirv1.ErrorCode{
	client.ErrBusy:                weirv1.ErrorCode_ERROR_CODE_BUSY,
	client.ErrNotFound:            weirv1.ErrorCode_ERROR_CODE_NOT_FOUND,
	client.ErrInvalid:             weirv1.ErrorCode_ERROR_CODE_INVALID,
	client.ErrConditionFailed:     weirv1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
	client.ErrIdempotencyConflict: weirv1.ErrorCode_ERROR_CODE_IDEMPOTENCY_CONFLICT,
	client.ErrOffsetOutOfRange:    weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE,
	client.ErrUnauthenticated:     weirv1.ErrorCode_ERROR_CODE_UNAUTHENTICATED,
	client.ErrPermissionDenied:    weirv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
	client.ErrTimeout:             weirv1.ErrorCode_ERROR_CODE_TIMEOUT,
}

// convertError returns the failure of a call through via. Only ErrTimeout leaves the outcome of a Go client's call unknown.
func convertError(via string, err error) *weirv1.Error {
	if err == nil {
		return nil
	}
	if via != viaGo {
		if carried := weirv1.ExtractError(err); carried != nil {
			return carried
		}
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_TIMEOUT, "%v", err)
	}
	failure := weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", err)
	for sentinel, code := range goErrorCodes {
		if errors.Is(err, sentinel) && failure.Code != weirv1.ErrorCode_ERROR_CODE_TIMEOUT {
			failure.Code = code
		}
	}
	if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal {
		failure.FirstOffset = refusal.FirstOffset
		failure.NextOffset = refusal.NextOffset
		failure.OriginalOffset = refusal.OriginalOffset
	}
	return failure
}

type goAPI struct{ client *client.Client }

func convertToGoBatch(request *weirv1.AppendRequest) client.Batch {
	converted := client.Batch{IdempotencyKey: request.IdempotencyKey, ExpectedOffset: request.ExpectedOffset}
	for _, record := range request.Records {
		added := client.Record{Key: record.Key, Value: record.Value}
		for _, header := range record.Headers {
			added.Headers = append(added.Headers, client.Header{Key: header.Key, Value: header.Value})
		}
		converted.Records = append(converted.Records, added)
	}
	return converted
}

func convertGoRecords(records []client.StoredRecord) (converted []*weirv1.StoredRecord) {
	for _, record := range records {
		added := &weirv1.StoredRecord{
			Offset: record.Offset, Key: record.Key, Value: record.Value, NullValue: &record.NullValue, TimestampUnixNanos: record.Timestamp.UnixNano(),
		}
		if record.HasProducerTimestamp {
			added.ProducerTimestampUnixMillis = new(record.ProducerTimestamp.UnixMilli())
		}
		for _, header := range record.Headers {
			added.Headers = append(added.Headers, &weirv1.Header{Key: header.Key, Value: header.Value})
		}
		converted = append(converted, added)
	}
	return converted
}

func (a goAPI) Append(ctx context.Context, request *weirv1.AppendRequest, _ ...grpc.CallOption) (*weirv1.AppendResponse, error) {
	result, err := a.client.AppendBatch(ctx, request.Log, convertToGoBatch(request))
	return &weirv1.AppendResponse{Offset: result.Offset, Duplicate: result.Duplicate}, err
}

func (a goAPI) Read(ctx context.Context, request *weirv1.ReadRequest, _ ...grpc.CallOption) (*weirv1.ReadResponse, error) {
	var start client.Position
	if request.From != nil {
		start = client.AtOffset(*request.From)
	} else if request.FromTimeUnixNanos != nil {
		start = client.AtTime(time.Unix(0, *request.FromTimeUnixNanos))
	}
	page, err := a.client.Read(ctx, request.Log, start, int(request.Limit))
	return &weirv1.ReadResponse{Records: convertGoRecords(page.Records), FirstOffset: page.FirstOffset, EndOffset: page.EndOffset}, err
}

func (a goAPI) LookupKey(ctx context.Context, request *weirv1.LookupKeyRequest, _ ...grpc.CallOption) (*weirv1.LookupKeyResponse, error) {
	var records []client.StoredRecord
	var err error
	if request.BeforeOffset == nil {
		records, err = a.client.LookupKey(ctx, request.Log, request.Key, int(request.Limit))
	} else {
		records, err = a.client.LookupKeyBefore(ctx, request.Log, request.Key, *request.BeforeOffset, int(request.Limit))
	}
	return &weirv1.LookupKeyResponse{Records: convertGoRecords(records)}, err
}

func (a goAPI) SetCursor(ctx context.Context, request *weirv1.SetCursorRequest, _ ...grpc.CallOption) (*weirv1.SetCursorResponse, error) {
	return nil, a.client.SetCursor(ctx, request.Log, request.Name, request.Offset)
}

func (a goAPI) GetCursor(ctx context.Context, request *weirv1.GetCursorRequest, _ ...grpc.CallOption) (*weirv1.GetCursorResponse, error) {
	cursor, err := a.client.GetCursor(ctx, request.Log, request.Name)
	return &weirv1.GetCursorResponse{Cursor: &weirv1.Cursor{Offset: cursor.Offset}}, err
}

type httpAPI struct {
	transport  *http.Transport
	url, token string
}

// sendRequest decodes the answer into response, or into a gRPC status. body may be nil.
func (a httpAPI) sendRequest(ctx context.Context, method, path string, body, response proto.Message) error {
	var content []byte
	if body != nil {
		content = []byte(protojson.Format(body))
	}
	request, err := security.NewHTTPRequest(ctx, method, a.url+"/v1/logs/"+path, a.token, bytes.NewReader(content))
	if err != nil {
		return err
	}
	answer, err := a.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	content, err = io.ReadAll(answer.Body)
	if err != nil {
		return err
	}
	if answer.StatusCode == http.StatusOK {
		return protojson.Unmarshal(content, response)
	}
	var refusal statuspb.Status
	if err := protojson.Unmarshal(content, &refusal); err != nil || refusal.Code == 0 {
		return fmt.Errorf("status=%s body=%q", answer.Status, content)
	}
	return status.ErrorProto(&refusal)
}

func (a httpAPI) Append(ctx context.Context, request *weirv1.AppendRequest, _ ...grpc.CallOption) (*weirv1.AppendResponse, error) {
	response := &weirv1.AppendResponse{}
	return response, a.sendRequest(ctx, http.MethodPost, request.Log+"/records", request, response)
}

func (a httpAPI) Read(ctx context.Context, request *weirv1.ReadRequest, _ ...grpc.CallOption) (*weirv1.ReadResponse, error) {
	path := fmt.Sprintf("%s/records?limit=%d", request.Log, request.Limit)
	if request.From != nil {
		path += fmt.Sprint("&from=", *request.From)
	} else if request.FromTimeUnixNanos != nil {
		path += fmt.Sprint("&fromTimeUnixNanos=", *request.FromTimeUnixNanos)
	}
	response := &weirv1.ReadResponse{}
	return response, a.sendRequest(ctx, http.MethodGet, path, nil, response)
}

func (a httpAPI) LookupKey(ctx context.Context, request *weirv1.LookupKeyRequest, _ ...grpc.CallOption) (*weirv1.LookupKeyResponse, error) {
	path := fmt.Sprintf("%s/lookup?limit=%d&key=%s", request.Log, request.Limit, base64.URLEncoding.EncodeToString(request.Key))
	if request.BeforeOffset != nil {
		path += fmt.Sprint("&beforeOffset=", *request.BeforeOffset)
	}
	response := &weirv1.LookupKeyResponse{}
	return response, a.sendRequest(ctx, http.MethodGet, path, nil, response)
}

func (a httpAPI) SetCursor(ctx context.Context, request *weirv1.SetCursorRequest, _ ...grpc.CallOption) (*weirv1.SetCursorResponse, error) {
	response := &weirv1.SetCursorResponse{}
	return response, a.sendRequest(ctx, http.MethodPut, request.Log+"/cursors/"+request.Name, request, response)
}

func (a httpAPI) GetCursor(ctx context.Context, request *weirv1.GetCursorRequest, _ ...grpc.CallOption) (*weirv1.GetCursorResponse, error) {
	response := &weirv1.GetCursorResponse{}
	return response, a.sendRequest(ctx, http.MethodGet, request.Log+"/cursors/"+request.Name, nil, response)
}
