package network

import (
	"bytes"
	"errors"
	"syscall"
	"time"

	"github.com/saltmarsh/weir/internal/sys/socket"
)

// maxSegmentBytes is what a connection sends in one turn at a limited rate.
const maxSegmentBytes = 8 * packetBytes

// segment is a run of bytes that arrive together or, if err is set, the end of the stream.
type segment struct {
	sizeBytes   int
	err         error
	arrivalTime time.Time
}

// pipe is one direction of a connection. Its methods need the network's mutex.
type pipe struct {
	route
	network          *Network
	sender, receiver *connection
	reverse          *pipe

	// data has the bytes of segments, followed by unsentBytes.
	data        bytes.Buffer
	segments    []segment
	unsentBytes int
	// unsentEnds follow the unsent bytes: io.EOF for a FIN and ECONNRESET for a reset.
	unsentEnds []error

	// sendTime is the earliest time for the next segment. sendTimer is nil until a segment has had to wait for it.
	sendTime  time.Time
	sendTimer *time.Timer
	// dropTime is when the oldest unsent segment was first dropped, or zero.
	dropTime        time.Time
	lastArrivalTime time.Time
	// resetTime is when a reset arrives, or zero.
	resetTime time.Time
	info      socket.TCPInfo
}

func (p *pipe) hasUnsentSegments() bool { return p.unsentBytes > 0 || len(p.unsentEnds) > 0 }

// transmit sends what the conditions allow now, and schedules the calls that wait on the pipe. It follows every change.
func (p *pipe) transmit() {
	now := time.Now()
	for p.hasUnsentSegments() && p.prepareToSend(now) {
		p.sendSegment(now)
	}
	if p.receiver.isClosed && p.discardSegments() > 0 && p.reverse.resetTime.IsZero() {
		p.reverse.queueReset()
		p.reverse.transmit()
	}
	p.receiver.scheduleRead()
	p.receiver.scheduleWrite()
	p.sender.scheduleWrite()
}

// prepareToSend reports whether a segment can leave at now. Otherwise sendTimer or a change of conditions calls
// transmit.
func (p *pipe) prepareToSend(now time.Time) bool {
	if p.sender.process.isFrozen || p.isHolding() {
		return false
	}
	if p.isDropping() {
		if p.dropTime.IsZero() {
			p.dropTime = now
		}
		return false
	}
	if !p.dropTime.IsZero() {
		p.sendTime = findRetransmissionTime(p.dropTime, now)
	}
	if !p.sendTime.After(now) {
		p.dropTime = time.Time{}
		return true
	}
	if p.sendTimer == nil {
		p.sendTimer = p.transmitAfter(p.sendTime.Sub(now), func() {})
	}
	p.sendTimer.Reset(p.sendTime.Sub(now))
	return false
}

func (p *pipe) transmitAfter(delay time.Duration, change func()) *time.Timer {
	return time.AfterFunc(delay, func() {
		p.network.mutex.Lock()
		defer p.network.mutex.Unlock()
		change()
		p.transmit()
	})
}

func (p *pipe) sendSegment(now time.Time) {
	sent := segment{sizeBytes: min(p.unsentBytes, maxSegmentBytes)}
	p.unsentBytes -= sent.sizeBytes
	if sent.sizeBytes == 0 {
		sent.err = p.unsentEnds[0]
		p.unsentEnds = p.unsentEnds[1:]
	}
	roundTrip := p.network.computeRoundTrip(&p.route, &p.reverse.route)
	packetCount := (sent.sizeBytes + packetBytes - 1) / packetBytes
	extraDelay, lossCount := p.drawExtraDelay(p.network.random, packetCount, roundTrip)
	p.sendTime = p.reserveRate(now, sent.sizeBytes)
	p.lastArrivalTime = selectLater(p.lastArrivalTime, p.sendTime.Add(p.network.BaseDelay+p.sumDelays()+extraDelay))
	sent.arrivalTime = p.lastArrivalTime
	p.segments = append(p.segments, sent)
	if errors.Is(sent.err, syscall.ECONNRESET) && p.resetTime.IsZero() {
		p.resetTime = sent.arrivalTime
	}
	p.info.AcknowledgedBytes += int64(sent.sizeBytes)
	p.info.SentCount += uint32(packetCount + lossCount)
	p.info.RetransmittedCount += uint32(lossCount)
	p.info.RoundTrip += (roundTrip + p.sendTime.Sub(now) - p.info.RoundTrip) / 8
	p.info.MinRoundTrip = min(p.info.MinRoundTrip, roundTrip)
}

// discardSegments returns the number of bytes that were sent and not read.
func (p *pipe) discardSegments() int {
	p.segments = nil
	return len(p.data.Next(p.data.Len() - p.unsentBytes))
}

// discardUnsent empties the sender's buffer. Bytes that the route holds have left it.
func (p *pipe) discardUnsent() {
	if !p.isHolding() {
		p.data.Truncate(p.data.Len() - p.unsentBytes)
		p.unsentBytes = 0
		p.unsentEnds = nil
	}
}

func (p *pipe) queueReset() {
	p.discardUnsent()
	p.unsentEnds = append(p.unsentEnds, syscall.ECONNRESET)
	p.sender.isReset = true
}
