package server

// This file carries an append stream's messages by package framing, for a client that asks for it.

import (
	"cmp"
	"net"
	"slices"
	"strconv"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/server/connlimit"
	"github.com/saltmarsh/weir/internal/sys/framing"
)

// maxInlineResults is the most results that a shard sends itself. More are worth the wake-up of a thread.
const maxInlineResults = 32

// addFraming gives each connection of a connlimit.Listener its Framing.
func addFraming(transport credentials.TransportCredentials) credentials.TransportCredentials {
	return &framing.Credentials{
		TransportCredentials: transport, Pool: weirv1.BufferPool, MaxMessageBytes: weirv1.MaxMessageBytes,
		OnConnect: func(netConn net.Conn, connection *framing.Connection) {
			limited := netConn.(*connlimit.Connection)
			limited.Framing = connection
			connection.SetObserver(limited)
			limited.MarkIdle(false)
		},
	}
}

// offerFraming sends the offer if the client supports it, and no other stream of the connection has had one. A failure
// of the framed requests goes to receiveResult.
func (a *appendStream) offerFraming(receiveResult chan<- error) error {
	versions := metadata.ValueFromIncomingContext(a.stream.Context(), weirv1.FramingVersionHeader)
	if !slices.Contains(versions, strconv.Itoa(framing.Version)) {
		return nil
	}
	var receiver requestReceiver
	var err error
	isAdded := a.connection.Framing.AddHandler(func(request mem.BufferSlice) {
		if err != nil {
			return
		}
		err = a.handleFramedRequest(&receiver, request)
		if err != nil {
			receiveResult <- err
		}
	})
	if !isAdded {
		return nil
	}
	return a.connection.Framing.Send(weirv1.BufferPool.Get(framing.HeaderBytes))
}

// handleFramedRequest adds to handleRequest what gRPC and the guard do for any other request.
func (a *appendStream) handleFramedRequest(receiver *requestReceiver, request mem.BufferSlice) error {
	a.isFramed.Store(true)
	if err := cmp.Or(a.stream.Context().Err(), a.caller.CheckRevocation(a.service.cluster.Catalog())); err != nil {
		return err
	}
	if err := (weirv1.Codec{}).Unmarshal(request, &receiver.decoder); err != nil {
		return err
	}
	return a.handleRequest(receiver)
}

// sendResponse blocks while the client does not read.
func (a *appendStream) sendResponse(response *weirv1.AppendStreamResponse) error {
	if !a.isFramed.Load() {
		return a.stream.Send(response)
	}
	if err := a.caller.CheckResponse(a.service.cluster.Catalog(), response); err != nil {
		return err
	}
	message := encodeFramedResponse(response)
	write := &connlimit.PendingWrite{Budget: a.service.responses, SizeBytes: len(*message)}
	a.call.BeginWrite(write)
	defer a.call.EndWrite(write)
	return a.connection.Framing.Send(message)
}

func encodeFramedResponse(response *weirv1.AppendStreamResponse) *[]byte {
	message := weirv1.BufferPool.Get(framing.HeaderBytes + response.SizeVT())
	// The generated code fails only for message types that the response does not contain.
	_, _ = response.MarshalToSizedBufferVT(*message)
	return message
}

// trySendInline sends a few results on the caller's goroutine, if the connection is idle. It never blocks.
func (a *appendStream) trySendInline(results []node.AppendResult) (isSent bool) {
	if !a.isFramed.Load() || len(results) > maxInlineResults || a.isShedding(results) {
		return false
	}
	// Results must not overtake each other, because a client reacts to the first failure of a log.
	a.mutex.Lock()
	defer a.mutex.Unlock()
	isLocked := a.unsentCount == 0 && !a.hasEnded && a.connection.Framing.TryLock()
	if !isLocked {
		return false
	}
	storage := a.buildResponse(results)
	defer responseStorages.Put(storage)
	a.connection.Framing.SendAndUnlock(encodeFramedResponse(&storage.response))
	a.pendingAppends.Release(int64(len(results)))
	return true
}
