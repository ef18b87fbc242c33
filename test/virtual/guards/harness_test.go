package guards

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/test/virtual"
)

const (
	logName       = "payments"
	memoryBytes   = 128 << 20
	maxFrameBytes = 16 << 10
	largeWindow   = 1 << 30
)

// runSecuredNode runs test on one node with the lowest memory limit and the empty log logName.
func runSecuredNode(t *testing.T, test func(*testing.T, *virtual.Cluster, *virtual.Node)) {
	options := virtual.Options{NodeCount: 1, IsSecure: true, Configure: func(settings *config.Node) {
		settings.MemoryLimit = memoryBytes
		settings.MaxAppendBytes = memoryBytes / 256
	}}
	virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, logName)
		test(t, c, c.Nodes[0])
	})
}

func createToken(t *testing.T, c *virtual.Cluster, name string, right weirv1.Right) (secret string) {
	token, err := c.Admin().CreateToken(t.Context(), &weirv1.CreateTokenRequest{
		Name: name, Grants: []*weirv1.Grant{{Right: right}},
	})
	require.NoError(t, err)
	return token.Secret
}

// rawClient writes HTTP/2 frames. It ignores write errors, because a test checks isClosed.
type rawClient struct {
	framer       *http2.Framer
	secret       string
	nextStreamID uint32
	isClosed     atomic.Bool
	// dataBytes is the sum of the received DATA frames.
	dataBytes atomic.Int64
	// settings receives the node's first settings.
	settings chan map[http2.SettingID]uint32
	// endedStreams maps a stream ID to its grpc-status, which is empty after a reset.
	endedStreams sync.Map
}

// connectRaw returns a client whose streams can receive windowBytes. secret may be empty.
func connectRaw(c *virtual.Cluster, address, secret string, windowBytes uint32) *rawClient {
	return connectRawFrom(c, virtual.ClientHost, address, secret, windowBytes)
}

func connectRawFrom(c *virtual.Cluster, host, address, secret string, windowBytes uint32) *rawClient {
	connection := c.DialHTTP2(host, address)
	r := &rawClient{
		framer: http2.NewFramer(connection, nil), secret: secret, nextStreamID: 1,
		settings: make(chan map[http2.SettingID]uint32, 1),
	}
	_, _ = io.WriteString(connection, http2.ClientPreface)
	_ = r.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: windowBytes})
	_ = r.framer.WriteWindowUpdate(0, largeWindow)
	go r.readFrames(connection)
	return r
}

func (r *rawClient) readFrames(connection net.Conn) {
	defer r.isClosed.Store(true)
	framer := http2.NewFramer(nil, connection)
	framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	for frame, err := framer.ReadFrame(); err == nil; frame, err = framer.ReadFrame() {
		switch typed := frame.(type) {
		case *http2.SettingsFrame:
			if !typed.IsAck() {
				values := make(map[http2.SettingID]uint32)
				for index := range typed.NumSettings() {
					values[typed.Setting(index).ID] = typed.Setting(index).Val
				}
				r.settings <- values
			}
		case *http2.DataFrame:
			r.dataBytes.Add(int64(len(typed.Data())))
		case *http2.RSTStreamFrame:
			r.endedStreams.LoadOrStore(typed.StreamID, "")
		case *http2.MetaHeadersFrame:
			for _, field := range typed.Fields {
				if field.Name == "grpc-status" {
					r.endedStreams.Store(typed.StreamID, field.Value)
				}
			}
		}
	}
}

func (r *rawClient) hasEnded(streamID uint32) bool {
	_, hasEnded := r.endedStreams.Load(streamID)
	return hasEnded || r.isClosed.Load()
}

func (r *rawClient) getStatus(streamID uint32) any {
	status, _ := r.endedStreams.Load(streamID)
	return status
}

func (r *rawClient) openStream(method, path string) (streamID uint32) {
	fields := [][2]string{
		{":method", method}, {":scheme", "https"}, {":path", path}, {":authority", "n1"},
		{"content-type", "application/grpc"},
	}
	if r.secret != "" {
		fields = append(fields, [2]string{"authorization", "Bearer " + r.secret})
	}
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range fields {
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	streamID = r.nextStreamID
	r.nextStreamID += 2
	_ = r.framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: method == "GET",
	})
	return streamID
}

func (r *rawClient) sendData(streamID uint32, data []byte, endsStream bool) {
	for chunk := range slices.Chunk(data, maxFrameBytes) {
		_ = r.framer.WriteData(streamID, false, chunk)
	}
	if endsStream {
		_ = r.framer.WriteData(streamID, true, nil)
	}
}

func (r *rawClient) sendCall(fullMethodName string, request proto.Message) (streamID uint32) {
	streamID = r.openStream("POST", fullMethodName)
	r.sendData(streamID, encodeMessage(request), true)
	return streamID
}

// beginMessage opens a call, and sends sizeBytes of a message that is larger.
func (r *rawClient) beginMessage(fullMethodName string, sizeBytes int) (streamID uint32) {
	streamID = r.openStream("POST", fullMethodName)
	prefix := binary.BigEndian.AppendUint32([]byte{0}, weirv1.MaxMessageBytes)
	r.sendData(streamID, append(prefix, make([]byte, sizeBytes)...), false)
	return streamID
}

func encodeMessage(message proto.Message) []byte {
	encoded, _ := proto.Marshal(message)
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...)
}

func newAppend(valueBytes int) *weirv1.AppendRequest {
	return &weirv1.AppendRequest{Log: logName, Records: []*weirv1.Record{{Value: make([]byte, valueBytes)}}}
}
