package transport

import (
	"fmt"
	"testing"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

// batchCounter is a Handler that signals each delivered frame.
type batchCounter struct {
	*testNode
	frames chan struct{}
}

func (c batchCounter) HandleMessages(ids.NodeID, Lane, []raft.Message) { c.frames <- struct{}{} }

// BenchmarkAppendDelivery measures the time per 1 KiB append from Send to the peer's Handler, with one
// frame in flight.
func BenchmarkAppendDelivery(b *testing.B) {
	for _, batchSize := range []int{1, 16, 128} {
		b.Run(fmt.Sprintf("batchSize=%d", batchSize), func(b *testing.B) {
			frames := make(chan struct{}, 1)
			sender := newTestNode(b, 1)
			connectNodes(b, sender, newTestNode(b, 2, func(n *testNode, c *Config) { c.Handler = batchCounter{n, frames} }))
			message := newMessage(1, 2, raft.MessageAppend, 1, make([]byte, 1024))
			outbox := sender.NewOutbox()
			b.ReportAllocs()
			for count := 1; b.Loop(); count++ {
				outbox.Send(&message)
				if count%batchSize == 0 {
					outbox.Flush()
					<-frames
				}
			}
		})
	}
}
