package node

import (
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// conversionInterval is the pause between the passes of convertStores while segments remain, and
	// idleConversionInterval otherwise: a snapshot can still bring frames of version 1.
	conversionInterval     = 5 * time.Second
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
	for interval := conversionInterval; timer.Wait(n.ctx, interval); {
		remainingBytes = n.countUnconvertedBytes()
		if remainingBytes == 0 {
			if convertedBytes > 0 {
				logger.Info("converted all stored records to the current format", "converted_bytes", convertedBytes)
			}
			convertedBytes = 0
			interval = min(2*interval, idleConversionInterval)
			continue
		}
		interval = conversionInterval
		for log := range n.IterateLogs {
			err := n.engine.ConvertSegments(n.ctx, log, onConverted)
			n.reportDamage(log, err)
			if err != nil && !errors.Is(err, engine.ErrUnknownLog) && n.ctx.Err() == nil {
				warnings.Do(func() { logger.Warn("cannot convert stored records yet", "log", log, "error", err) })
			}
		}
	}
}

func (n *Node) countUnconvertedBytes() (sizeBytes uint64) {
	for log := range n.IterateLogs {
		sizeBytes += n.engine.CountUnconvertedBytes(log)
	}
	return sizeBytes
}
