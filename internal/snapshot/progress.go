package snapshot

import (
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

const (
	rateWindow = time.Second
	// minDivergenceWindows keeps one slow second from marking a recovery as diverging.
	minDivergenceWindows = 3
	rateSmoothing        = 0.3
)

// progressSample is the state of a transfer after one chunk.
type progressSample struct {
	time                     time.Time
	source                   ids.NodeID
	receivedBytes            uint64
	positionByte, sourceByte uint64
}

// progressMeter measures the transfer rate R and the write rate W of one recovery. Both include the time
// that the recovery spent waiting for a slot. It is pure.
type progressMeter struct {
	progressSample
	windowStart             progressSample
	windowCount             int
	transferRate, writeRate float64
	lastError               string
}

// recordChunk notes that a chunk of byteCount bytes brought the receiver to positionByte while the stream
// of source ended at sourceByte.
func (p *progressMeter) recordChunk(now time.Time, source ids.NodeID, byteCount int, positionByte, sourceByte uint64) {
	p.progressSample = progressSample{now, source, p.receivedBytes + uint64(byteCount), positionByte, sourceByte}
	p.lastError = ""
	start := p.windowStart
	if source != start.source || sourceByte < start.sourceByte {
		p.windowStart = p.progressSample // The ends of two sources' streams say nothing about W.
		return
	}
	elapsed := now.Sub(start.time)
	if elapsed < rateWindow {
		return
	}
	p.windowCount++
	weight := max(rateSmoothing, 1/float64(p.windowCount))
	p.transferRate += weight * (float64(p.receivedBytes-start.receivedBytes)/elapsed.Seconds() - p.transferRate)
	p.writeRate += weight * (float64(sourceByte-start.sourceByte)/elapsed.Seconds() - p.writeRate)
	p.windowStart = p.progressSample
}

func (p *progressMeter) isDiverging() bool {
	return p.windowCount >= minDivergenceWindows && p.transferRate <= p.writeRate
}

func (p *progressMeter) computeProgress(log ids.LogID) Progress {
	progress := Progress{
		Log: log, Source: p.source, ReceivedBytes: p.receivedBytes, PositionByte: p.positionByte,
		RemainingBytes: p.sourceByte - min(p.sourceByte, p.positionByte),
		TransferRate:   p.transferRate, WriteRate: p.writeRate,
		Diverging: p.isDiverging(), LastError: p.lastError,
	}
	if gain := p.transferRate - p.writeRate; gain > 0 {
		const maxSeconds = 1e9 // keeps the conversion within the range of a Duration
		progress.TimeLeft = time.Duration(min(float64(progress.RemainingBytes)/gain, maxSeconds) * float64(time.Second))
	}
	return progress
}
