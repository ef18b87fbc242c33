package forward

import (
	"context"
	"sync"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
)

// clockReadingLifetime keeps the drift between two clocks to about a millisecond.
const clockReadingLifetime = 10 * time.Second

// clockCache holds a recent reading of the clock of each node to which this one forwards appends.
type clockCache struct {
	readings sync.Map // ids.NodeID to clockReading.
}

type clockReading struct {
	nodeTime    *weirv1.NodeTime
	receiveTime time.Time
}

// estimateTime returns a time that the clock of node has reached. A reading that takes maxDelay is used only once.
func (c *clockCache) estimateTime(
	ctx context.Context, node ids.NodeID, client weirv1.LogServiceClient, maxDelay time.Duration,
) (*weirv1.NodeTime, error) {
	cached, _ := c.readings.Load(node)
	reading, isFound := cached.(clockReading)
	if !isFound || time.Since(reading.receiveTime) >= clockReadingLifetime {
		startTime := time.Now()
		response, err := client.GetRoutes(ctx, &weirv1.GetRoutesRequest{})
		if err != nil {
			return nil, err
		}
		reading = clockReading{nodeTime: response.NodeTime, receiveTime: time.Now()}
		// The delay of a reading shortens the timeout of every append that uses it.
		if reading.receiveTime.Sub(startTime) < maxDelay {
			c.readings.Store(node, reading)
		}
	}
	elapsedMs := reading.nodeTime.GetElapsedMs() + uint64(time.Since(reading.receiveTime).Milliseconds())
	return &weirv1.NodeTime{ClockId: reading.nodeTime.GetClockId(), ElapsedMs: elapsedMs}, nil
}

// discardReading forgets the clock of a node that may have restarted.
func (c *clockCache) discardReading(node ids.NodeID) { c.readings.Delete(node) }
