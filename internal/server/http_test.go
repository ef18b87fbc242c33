package server

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health/grpc_health_v1"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/test/virtual/bubble"
)

const (
	recordsPath = "/v1/logs/orders/records"
	appendBody  = `{"records": [{"value": "YQ=="}]}`
)

type httpResult struct {
	statusCode int
	header     http.Header
	body       string
}

// sendHTTP sends a request with the content type of `curl -d`. headers alternates names and values.
func (m *fakeMember) sendHTTP(t *testing.T, method, path, body string, headers ...string) httpResult {
	request, err := http.NewRequestWithContext(t.Context(), method, m.httpURL+path, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	if host := request.Header.Get("Host"); host != "" {
		request.Host = host
	}
	transport := &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		return m.fixture.sockets.Dial(ctx, address)
	}}
	defer transport.CloseIdleConnections()
	response, err := (&http.Client{Transport: transport}).Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return httpResult{response.StatusCode, response.Header, string(content)}
}

func TestHTTPWritesZeroValues(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		member := newFixture(t).members[4]
		require.JSONEq(t, `{"offset": "0", "duplicate": false}`, member.sendHTTP(t, "POST", recordsPath, appendBody).body)
		require.JSONEq(t, `{"offset": "1", "duplicate": false}`, member.sendHTTP(t, "POST", recordsPath,
			"\ufeff"+appendBody+"\r\n").body)
		require.JSONEq(t, `{"records": [{"offset": "0", "key": "", "value": "YQ==", "headers": [], "timestampUnixNanos": "0"}],
		"nextOffset": "1", "endOffset": "2", "firstOffset": "0", "recoveryGeneration": 0}`,
			member.sendHTTP(t, "GET", recordsPath+"?from=0&limit=1", "").body)
	})
}

func TestHTTPStatusOfAppendErrors(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		f := newFixture(t)
		for code, expectedStatus := range map[weirv1.ErrorCode]int{
			weirv1.ErrorCode_ERROR_CODE_BUSY:                 http.StatusTooManyRequests,
			weirv1.ErrorCode_ERROR_CODE_TIMEOUT:              http.StatusGatewayTimeout,
			weirv1.ErrorCode_ERROR_CODE_CONDITION_FAILED:     http.StatusConflict,
			weirv1.ErrorCode_ERROR_CODE_IDEMPOTENCY_CONFLICT: http.StatusConflict,
		} {
			f.setAppendInterceptor(func(node.Append) error { return &weirv1.Error{Code: code, RetryAfterMs: 1200} })
			result := f.members[2].sendHTTP(t, "POST", recordsPath, appendBody)
			require.Equal(t, expectedStatus, result.statusCode, "code=%v", code)
			if expectedStatus == http.StatusTooManyRequests {
				require.Equal(t, "2", result.header.Get("Retry-After"))
			}
		}
	})
}

func TestHTTPRefusesBadRequests(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		f := newFixture(t)
		for _, testCase := range []struct {
			method, path, body string
			headers            []string
			expectedStatus     int
			expectedText       string
		}{
			{"POST", recordsPath, `{"records": [`, nil, 400, "unexpected EOF"},
			{"POST", recordsPath, `{"records": [{"value": "*"}]}`, nil, 400, "value"},
			{"POST", recordsPath, `{"records": [{}], "idempotencyKy": "k"}`, nil, 400, "idempotencyKy"},
			{"POST", "/v1/logs/absent/records", appendBody, nil, 404, "absent"},
			{"POST", "/v1/logs/..%2Fx/records", appendBody, nil, 400, "../x"},
			{"POST", recordsPath, "\xff", nil, 400, "syntax error"},
			{"DELETE", "/v1/logs/orders/cursors/..", "", nil, 400, "has a segment"},
			{"DELETE", "/v1/logs//orders", "", nil, 400, "has a segment"},
			{"POST", "/v1/logs/absent/../orders/records", appendBody, nil, 400, "has a segment"},
			{"GET", recordsPath + "?from=-1", "", nil, 400, "from"},
			{"GET", recordsPath + "?from=0&from_time_unix_nanos=1", "", nil, 400, "exclude each other"},
			{"POST", recordsPath, appendBody, []string{"Origin", "https://page.example"}, 403, "cross-origin"},
			{"POST", recordsPath, appendBody, []string{"Host", "page.example"}, 403, "not a loopback host"},
			{"POST", recordsPath, appendBody, []string{"Sec-Fetch-Site", "cross-site"}, 403, "cross-origin"},
			{
				"POST", recordsPath, appendBody, []string{"Content-Type", "text/plain;charset=UTF-8"}, 415,
				"application/json",
			},
		} {
			result := f.members[1].sendHTTP(t, testCase.method, testCase.path, testCase.body, testCase.headers...)
			require.Equal(t, testCase.expectedStatus, result.statusCode, "testCase=%v body=%s", testCase, result.body)
			require.Contains(t, result.body, testCase.expectedText)
		}
		require.Zero(t, f.getAppendCount())
	})
}

func TestReadinessFollowsMembership(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		member := newFixture(t).members[1]
		for _, isJoined := range []bool{false, true} {
			member.isJoined.Store(isJoined)
			require.Equal(t, http.StatusOK, member.sendHTTP(t, "GET", "/healthz", "").statusCode)
			require.Equal(t, isJoined, member.sendHTTP(t, "GET", "/readyz", "").statusCode == http.StatusOK)
			response, err := grpc_health_v1.NewHealthClient(member.connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
			require.NoError(t, err)
			require.Equal(t, isJoined, response.Status == grpc_health_v1.HealthCheckResponse_SERVING)
		}
	})
}

func TestHTTPRefusesSecondValueInBody(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		f := newFixture(t)
		require.Equal(t, http.StatusBadRequest,
			f.members[1].sendHTTP(t, "POST", recordsPath, appendBody+"\n"+appendBody).statusCode)
		require.Zero(t, f.getAppendCount())
	})
}

// A client's pool reuses its latest connection first, so it would prefer a refused one to its idle, admitted ones.
func TestHTTPConnectionBeyondTheLimitIsNotReused(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		member := newFixture(t).members[1]
		for statusCode := http.StatusOK; statusCode == http.StatusOK; {
			transport := &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
				return member.fixture.sockets.Dial(ctx, address)
			}}
			defer transport.CloseIdleConnections()
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, member.httpURL+recordsPath, strings.NewReader(appendBody))
			require.NoError(t, err)
			response, err := transport.RoundTrip(request)
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			statusCode = response.StatusCode
			require.Equal(t, statusCode != http.StatusOK, strings.Contains(string(body), "client connections"), "body=%s", body)
			require.Equal(t, statusCode != http.StatusOK, response.Close, "statusCode=%d", statusCode)
		}
	})
}
