package transport

import (
	"encoding/binary"
	"fmt"

	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// protocolVersion covers every frame type and every body, those of other packages included.
	protocolVersion = 2
	// firstProtocolVersion has the same frames. Programs before v0.4.0 know no other; see Config.RefusesOlderPrograms.
	firstProtocolVersion = 1
	helloMagic           = "WEIR"
	maxHelloStringBytes  = 255
	maxHelloBytes        = 1024
)

// verdict is the accepting node's answer to a handshake.
type verdict uint8

const (
	verdictAccepted verdict = iota
	verdictWrongVersion
	verdictWrongCluster
	verdictWrongNode
	verdictUnknownPeer
	verdictDataLoss
)

// helloHeader is the fixed-size part of a hello. Magic and Version keep their position in all versions.
type helloHeader struct {
	Magic   [4]byte
	Version uint16
	Lane    Lane
	// Verdict is meaningful only in the reply.
	Verdict verdict
	// Configured says that the sender's SetPeers lists the receiver.
	Configured bool
	// IsShared offers, and in the reply accepts, that the connection carries the lane in both directions.
	IsShared bool
	From, To ids.NodeID
	// BootEpoch identifies the sender's process, and StartPosition is its durable WAL position at start.
	BootEpoch, StartPosition uint64
	// Witness is what the sender has recorded about the receiver.
	Witness witness
}

// hello is the first frame in each direction of every connection.
type hello struct {
	helloHeader
	clusterID, address string
}

func (h *hello) encode() []byte {
	// binary.Append fails only for types without a fixed size.
	body, _ := binary.Append(nil, binary.LittleEndian, &h.helloHeader)
	for _, text := range []string{h.clusterID, h.address} {
		body = append(append(body, byte(len(text))), text...)
	}
	return body
}

// decodeHello parses body. For an unknown protocol version it fills in only Version.
func decodeHello(body []byte) (hello, error) {
	var h hello
	if len(body) < len(helloMagic)+2 || string(body[:len(helloMagic)]) != helloMagic {
		return h, fmt.Errorf("%w: hello does not begin with %q and a version", ErrMalformed, helloMagic)
	}
	h.Version = binary.LittleEndian.Uint16(body[len(helloMagic):])
	if h.Version < firstProtocolVersion || h.Version > protocolVersion {
		return h, nil
	}
	headerBytes, err := binary.Decode(body, binary.LittleEndian, &h.helloHeader)
	if err != nil {
		return h, fmt.Errorf("%w: hello header: %w", ErrMalformed, err)
	}
	rest := body[headerBytes:]
	for _, text := range []*string{&h.clusterID, &h.address} {
		if len(rest) == 0 || len(rest) <= int(rest[0]) {
			return h, fmt.Errorf("%w: hello of %d bytes is truncated", ErrMalformed, len(body))
		}
		end := 1 + int(rest[0])
		*text = string(rest[1:end])
		rest = rest[end:]
	}
	if len(rest) != 0 || h.Lane > laneSnapshot || h.From == 0 {
		return h, fmt.Errorf("%w: hello has lane=%d from=%d trailingBytes=%d", ErrMalformed, h.Lane, h.From, len(rest))
	}
	return h, nil
}
