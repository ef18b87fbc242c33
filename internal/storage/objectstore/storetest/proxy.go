package storetest

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// Fault handles one request in place of the proxy. upstream forwards a request to the server.
type Fault func(writer http.ResponseWriter, request *http.Request, upstream http.Handler)

// Proxy forwards HTTP requests to a server, and applies faults to them.
type Proxy struct {
	// URL is the proxy's loopback endpoint.
	URL string

	mutex        sync.Mutex
	queuedFaults []Fault
	defaultFault Fault
	requestCount int64
}

// StartProxy starts a proxy for endpoint, which ends with the test.
func StartProxy(t testing.TB, endpoint string) *Proxy {
	target, err := url.Parse(endpoint)
	require.NoError(t, err)
	transport := &http.Transport{DisableCompression: true}
	upstream := &httputil.ReverseProxy{
		Transport: transport,
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(target)
			request.Out.Host = request.In.Host // It is signed.
		},
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}
	proxy := &Proxy{defaultFault: Forward}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		proxy.takeFault()(writer, request, upstream)
	}))
	// net/http would repeat a GET that fails on a reused connection, and so hide the fault.
	server.Config.SetKeepAlivesEnabled(false)
	server.Start()
	t.Cleanup(transport.CloseIdleConnections)
	t.Cleanup(server.Close)
	proxy.URL = server.URL
	return proxy
}

// QueueFaults applies faults to the next requests, one each.
func (p *Proxy) QueueFaults(faults ...Fault) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queuedFaults = append(p.queuedFaults, faults...)
}

// SetDefaultFault applies fault to all requests for which none is queued.
func (p *Proxy) SetDefaultFault(fault Fault) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.defaultFault = fault
}

// RequestCount returns the number of requests received.
func (p *Proxy) RequestCount() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.requestCount
}

func (p *Proxy) takeFault() Fault {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requestCount++
	if len(p.queuedFaults) == 0 {
		return p.defaultFault
	}
	fault := p.queuedFaults[0]
	p.queuedFaults = p.queuedFaults[1:]
	return fault
}

// Forward is the Fault that changes nothing.
func Forward(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
	upstream.ServeHTTP(writer, request)
}

// Reject answers without forwarding. With an empty code the response has no body.
func Reject(status int, code string) Fault {
	return func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) { writeError(writer, status, code) }
}

// RejectAfterEffect forwards the request, and replaces the response with an error.
func RejectAfterEffect(status int, code string) Fault {
	return func(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
		upstream.ServeHTTP(httptest.NewRecorder(), request)
		writeError(writer, status, code)
	}
}

func writeError(writer http.ResponseWriter, status int, code string) {
	writer.WriteHeader(status)
	if code != "" {
		_, _ = fmt.Fprintf(writer, "<Error><Code>%s</Code><Message>%s</Message></Error>", code, http.StatusText(status))
	}
}

// LoseRequest closes the connection without forwarding.
func LoseRequest(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) }

// LoseResponse forwards the request, and then closes the connection.
func LoseResponse(_ http.ResponseWriter, request *http.Request, upstream http.Handler) {
	upstream.ServeHTTP(httptest.NewRecorder(), request)
	panic(http.ErrAbortHandler)
}

// Hang waits until the client has closed the connection.
func Hang(_ http.ResponseWriter, request *http.Request, _ http.Handler) { <-request.Context().Done() }

// ChangeResponseBody replaces the body of a successful response, and keeps its Content-Length. So a shorter body looks
// like a closed connection.
func ChangeResponseBody(change func(body []byte) []byte) Fault {
	return func(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
		response := httptest.NewRecorder()
		upstream.ServeHTTP(response, request)
		body := response.Body.Bytes()
		if len(body) > 0 && response.Code < http.StatusMultipleChoices {
			body = change(body)
		}
		maps.Copy(writer.Header(), response.Header())
		writer.WriteHeader(response.Code)
		_, _ = writer.Write(body)
	}
}

// TruncateResponse sends half of the response's body.
var TruncateResponse = ChangeResponseBody(func(body []byte) []byte { return body[:len(body)/2] })

// CorruptResponse flips a bit in the middle of the response's body.
var CorruptResponse = ChangeResponseBody(flipMiddleBit)

// CorruptRequest flips a bit in the middle of the request's body.
func CorruptRequest(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
	if body, _ := io.ReadAll(request.Body); len(body) > 0 {
		request.Body = io.NopCloser(bytes.NewReader(flipMiddleBit(body)))
	}
	upstream.ServeHTTP(writer, request)
}

func flipMiddleBit(data []byte) []byte {
	data[len(data)/2] ^= 1
	return data
}
