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

// sourceSample says that the stream of node ended at endByte when that node's clock showed time.
type sourceSample struct {
	node    ids.NodeID
	time    time.Duration
	endByte uint64
}

// rateMeter smooths the rate of a counter over windows of at least rateWindow.
type rateMeter struct {
	startTime   time.Duration
	startValue  uint64
	windowCount int
	rate        float64
}

func (m *rateMeter) beginWindow(now time.Duration, value uint64) {
	m.startTime = now
	m.startValue = value
}

func (m *rateMeter) recordValue(now time.Duration, value uint64) {
	if elapsed := now - m.startTime; elapsed >= rateWindow {
		m.windowCount++
		m.rate += max(rateSmoothing,
			1/float64(m.windowCount)) * (float64(value-m.startValue)/elapsed.Seconds() - m.rate)
		m.beginWindow(now, value)
	}
}

// progressMeter measures the transfer rate R and the write rate W of one recovery. Both include the time that the
// recovery spent waiting for a slot. W uses the source's clock, because a slow receiver gets chunks late. It is pure.
type progressMeter struct {
	source                      sourceSample
	receivedBytes, positionByte uint64
	transfer, writes            rateMeter
	lastError                   string
}

// recordChunk notes that a chunk of byteCount bytes from source brought the receiver to positionByte.
func (p *progressMeter) recordChunk(now time.Duration, byteCount int, positionByte uint64, source sourceSample) {
	previous := p.source
	p.source = source
	p.receivedBytes = p.receivedBytes + uint64(byteCount)
	p.positionByte = positionByte
	p.lastError = ""
	if source.node != previous.node || source.endByte < previous.endByte || source.time < previous.time {
		// The samples of two nodes or processes say nothing about W.
		p.transfer.beginWindow(now, p.receivedBytes)
		p.writes.beginWindow(source.time, source.endByte)
		return
	}
	p.transfer.recordValue(now, p.receivedBytes)
	p.writes.recordValue(source.time, source.endByte)
}

func (p *progressMeter) isDiverging() bool {
	return p.transfer.windowCount >= minDivergenceWindows && p.transfer.rate <= p.writes.rate
}

// computeTransferRate returns R as of now. A transfer that has stopped ends no window, so an overdue one counts too.
func (p *progressMeter) computeTransferRate(now time.Duration) float64 {
	if elapsed := now - p.transfer.startTime; elapsed > minDivergenceWindows*rateWindow {
		return min(p.transfer.rate, float64(p.receivedBytes-p.transfer.startValue)/elapsed.Seconds())
	}
	return p.transfer.rate
}

func (p *progressMeter) computeProgress(log ids.LogID, now time.Duration) Progress {
	progress := Progress{
		Log: log, Source: p.source.node, ReceivedBytes: p.receivedBytes, PositionByte: p.positionByte,
		RemainingBytes: p.source.endByte - min(p.source.endByte, p.positionByte),
		TransferRate:   p.computeTransferRate(now), WriteRate: p.writes.rate,
		Diverging: p.isDiverging(), LastError: p.lastError,
	}
	// W is measured late if the first chunks wait in buffers.
	if gain := progress.TransferRate - p.writes.rate; gain > 0 && p.writes.windowCount > 0 {
		const maxSeconds = 1e9 // keeps the conversion within the range of a Duration
		progress.HasTimeLeft = true
		progress.TimeLeft = time.Duration(min(float64(progress.RemainingBytes)/gain, maxSeconds) * float64(time.Second))
	}
	return progress
}

// estimateRemainingBytes assumes that a waiting recovery lacks at least the mean of the running ones. Only a chunk tells
// how far the source is ahead.
func estimateRemainingBytes(list []Progress) {
	var runningBytes, runningCount uint64
	for i := range list {
		if list[i].IsTransferring && list[i].ReceivedBytes > 0 {
			runningBytes += list[i].RemainingBytes
			runningCount++
		}
	}
	for i := range list {
		list[i].EstimatedBytes = list[i].RemainingBytes
		if !list[i].IsTransferring || list[i].ReceivedBytes == 0 {
			list[i].EstimatedBytes = max(list[i].RemainingBytes, runningBytes/max(runningCount, 1))
		}
	}
}
