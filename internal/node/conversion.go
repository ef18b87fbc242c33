package node

import (
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// The passes of convertStores are two conversionIntervals apart while segments remain. The pause then doubles up to
	// idleConversionInterval, because a replica that opens or applies old entries can bring further ones.
	conversionInterval     = time.Second
	idleConversionInterval = time.Minute
	// conversionLogInterval is the shortest time between two log lines of one kind.
	conversionLogInterval = time.Minute
)

// convertStores rewrites the segments of earlier releases in the background, until the node closes.
func (n *Node) convertStores() {
	logger := n.config.Logger
	progress := rate.Sometimes{Interval: conversionLogInterval}
	warnings := rate.Sometimes{Interval: conversionLogInterval}
	var convertedBytes, remainingBytes uint64
	onConverted := func(sizeBytes uint64) {
		convertedBytes += sizeBytes
		remainingBytes -= min(sizeBytes, remainingBytes)
		progress.Do(func() {
			logger.Info("converting stored records to the current format",
				"converted_bytes", convertedBytes, "remaining_bytes", remainingBytes)
		})
	}
	for idleTime := conversionInterval; n.waitForConversionPass(idleTime); {
		remainingBytes = n.countUnconvertedBytes()
		if remainingBytes == 0 {
			if convertedBytes > 0 {
				logger.Info("converted all stored records to the current format", "converted_bytes", convertedBytes)
			}
			convertedBytes = 0
			idleTime = min(2*idleTime, idleConversionInterval)
			continue
		}
		idleTime = conversionInterval
		for log := range n.IterateLogs {
			err := n.engine.ConvertSegments(n.ctx, log, onConverted)
			n.reportDamage(log, err)
			if err != nil && !errors.Is(err, engine.ErrUnknownLog) && n.ctx.Err() == nil {
				warnings.Do(func() { logger.Warn("cannot convert stored records yet", "log", log, "error", err) })
			}
		}
	}
}

// waitForConversionPass waits for conversionInterval, after idleTime or a call of requestConversion. It returns false once the
// node closes.
func (n *Node) waitForConversionPass(idleTime time.Duration) bool {
	select {
	case <-time.After(idleTime):
	case <-n.conversionRequests:
	case <-n.ctx.Done():
	}
	return timer.Wait(n.ctx, conversionInterval)
}

// requestConversion does not block.
func (n *Node) requestConversion() {
	select {
	case n.conversionRequests <- struct{}{}:
	default:
	}
}

func (n *Node) countUnconvertedBytes() (sizeBytes uint64) {
	for log := range n.IterateLogs {
		sizeBytes += n.engine.CountUnconvertedBytes(log)
	}
	return sizeBytes
}
