package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/raft"
)

func encodeMessagesBody(message raft.Message) []byte {
	return raft.AppendMessage(make([]byte, positionBytes), &message)
}

func requireClosedByPeer(t *testing.T, c *connection) {
	_, err := io.Copy(io.Discard, c)
	require.False(t, errors.Is(err, os.ErrDeadlineExceeded), "the connection stayed open")
}

func TestMalformedFrameClosesOnlyItsConnection(t *testing.T) {
	a := newTestNode(t, 1)
	b := newTestNode(t, 2)
	idle := newTestNode(t, 3)
	connectNodes(t, a, b)
	b.setPeerNodes(a, idle)
	body := encodeMessagesBody(newMessage(3, 2, raft.MessageAppend, 1, []byte("payload")))
	flipped := appendFrame(nil, frameMessages, body)
	flipped[len(flipped)-1] ^= 1
	for name, frame := range map[string][]byte{
		"bit flip": flipped,
		"oversized length": append(binary.LittleEndian.AppendUint32(nil, MaxFrameBytes+1), 0, 0, 0, 0,
			byte(frameMessages)),
		"unknown type":      appendFrame(nil, 200, nil),
		"no position":       appendFrame(nil, frameMessages, []byte{1}),
		"truncated message": appendFrame(nil, frameMessages, body[:len(body)-3]),
		"wrong sender": appendFrame(nil, frameMessages,
			encodeMessagesBody(newMessage(1, 2, raft.MessageVote, 1, nil))),
		"wrong receiver": appendFrame(nil, frameMessages,
			encodeMessagesBody(newMessage(3, 9, raft.MessageVote, 1, nil))),
		"oversized heartbeat": appendFrame(nil, frameHeartbeat, make([]byte, maxHeartbeatBytes+1)),
		"HTTP request":        []byte("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n"),
	} {
		t.Run(name, func(t *testing.T) {
			beforeHello := dialRaw(t, b)
			_, err := beforeHello.Write(frame)
			require.NoError(t, err)
			requireClosedByPeer(t, beforeHello)

			afterHello := dialRaw(t, b)
			require.NoError(t, afterHello.writeHello(idle.newHello(2, LaneReplication)))
			reply, err := afterHello.readHello()
			require.NoError(t, err)
			require.Equal(t, verdictAccepted, reply.Verdict)
			_, err = afterHello.Write(frame)
			require.NoError(t, err)
			requireClosedByPeer(t, afterHello)
		})
	}
	require.Empty(t, b.listMessages())
	a.sendMessage(b, raft.MessageAppend, 2, nil)
	waitUntil(t, "the other connection delivers", func() bool { return b.hasReceived(2) })
}

func TestDeclaredLengthAllocatesNothing(t *testing.T) {
	header := append(binary.LittleEndian.AppendUint32(nil, MaxFrameBytes), 0, 0, 0, 0, byte(frameMessages))
	reader := newFrameReader(bytes.NewReader(header), 1024)
	_, _, err := reader.readFrame(MaxFrameBytes)
	require.ErrorIs(t, err, io.EOF)
	require.Less(t, reader.overflow.Cap(), 64<<10)
}

func FuzzReadFrame(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, frameLinkReset, nil), frameHeartbeat, make([]byte, 100)))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0, 0, 0, 0, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := newFrameReader(bytes.NewReader(data), 32)
		var encoded []byte
		for {
			kind, body, err := reader.readFrame(MaxFrameBytes)
			if err != nil {
				break
			}
			encoded = appendFrame(encoded, kind, body)
		}
		require.True(t, bytes.HasPrefix(data, encoded))
	})
}

func FuzzDecodeMessages(f *testing.F) {
	f.Add(encodeMessagesBody(newMessage(1, 2, raft.MessageAppend, 1, []byte("payload"))))
	f.Add(encodeMessagesBody(newMessage(1, 2, raft.MessageAppendResponse, 1, nil)))
	f.Fuzz(func(t *testing.T, body []byte) {
		_, messages, err := decodeMessages(body, 1, 2, nil)
		if err != nil {
			require.ErrorIs(t, err, ErrMalformed)
		}
		for _, message := range messages {
			require.EqualValues(t, 1, message.From.Node())
			require.EqualValues(t, 2, message.To.Node())
		}
	})
}
