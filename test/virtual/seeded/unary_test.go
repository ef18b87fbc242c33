package seeded

import (
	"bytes"
	"context"
	"encoding/hex"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/fault/history"
)

const (
	// A keyed append is repeated for keyedRetryDuration. Its last attempt, which a node gives up within the default
	// append timeout, therefore ends within idempotencyWindow of its first.
	keyedRetryDuration  = 1500 * time.Millisecond
	idempotencyWindow   = keyedRetryDuration + weirv1.DefaultAppendTimeout + keyedAttemptTimeout
	keyedAttemptTimeout = 500 * time.Millisecond
	keyedRetryDelay     = 50 * time.Millisecond
)

type endpoint struct {
	logs        weirv1.LogServiceClient
	httpAddress string
}

// unaryPublisher appends without the Go client, by gRPC or HTTP and through any node, which forwards the call.
type unaryPublisher struct {
	*scenario
	writer     *history.Writer
	endpoints  []endpoint
	httpClient *http.Client
}

func (s *scenario) newUnaryPublisher(host string) *unaryPublisher {
	p := &unaryPublisher{scenario: s, writer: s.history.AddWriter(valueBytes, false), httpClient: s.NewHTTPClient(host)}
	for _, node := range s.Nodes {
		logs := weirv1.NewLogServiceClient(node.Connect(host))
		p.endpoints = append(p.endpoints, endpoint{logs: logs, httpAddress: node.Settings.HTTPAddress})
	}
	return p
}

func (p *unaryPublisher) appendWithKey(random *rand.Rand) {
	log := drawElement(random, p.logs...)
	operation, record := p.beginAppend(p.writer, log)
	operation.Outcome = history.Refused
	for ; p.getTime() < operation.StartTime+keyedRetryDuration; time.Sleep(keyedRetryDelay) {
		response, err := p.sendAttempt(random, &weirv1.AppendRequest{
			Log: log.name, Records: []*weirv1.Record{{Key: record.Key, Value: record.Value}},
			IdempotencyKey: hex.EncodeToString(record.Value[:history.MinValueBytes]),
		})
		operation.EndTime = p.getTime()
		if err == nil {
			operation.Outcome = history.Acknowledged
			operation.Offset = response.Offset
			return
		}
		switch weirv1.ExtractError(err).GetCode() {
		case weirv1.ErrorCode_ERROR_CODE_UNSPECIFIED, weirv1.ErrorCode_ERROR_CODE_TIMEOUT,
			weirv1.ErrorCode_ERROR_CODE_INTERNAL:
			operation.Outcome = history.TimedOut
		}
	}
}

func (p *unaryPublisher) sendAttempt(random *rand.Rand, request *weirv1.AppendRequest) (*weirv1.AppendResponse, error) {
	ctx, cancel := context.WithTimeout(context.Background(), keyedAttemptTimeout)
	defer cancel()
	target := drawElement(random, p.endpoints...)
	routes, err := target.logs.GetRoutes(ctx, &weirv1.GetRoutesRequest{})
	if err != nil {
		return nil, weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the append was not sent: %v", err)
	}
	request.SendTime = routes.NodeTime
	if random.IntN(3) == 0 {
		return p.postAppend(ctx, target.httpAddress, request)
	}
	return target.logs.Append(ctx, request)
}

func (p *unaryPublisher) postAppend(ctx context.Context, address string, request *weirv1.AppendRequest,
) (*weirv1.AppendResponse, error) {
	body, _ := protojson.Marshal(request) // Its strings are ASCII.
	url := "http://" + address + "/v1/logs/" + request.Log + "/records"
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	httpResponse, err := p.httpClient.Do(httpRequest)
	if err != nil {
		return nil, err
	}
	defer httpResponse.Body.Close()
	body, err = io.ReadAll(httpResponse.Body)
	if err != nil {
		return nil, err
	}
	if httpResponse.StatusCode == http.StatusOK {
		response := &weirv1.AppendResponse{}
		return response, protojson.Unmarshal(body, response)
	}
	refusal := &statuspb.Status{}
	if err := protojson.Unmarshal(body, refusal); err != nil {
		return nil, err
	}
	return nil, status.ErrorProto(refusal)
}
