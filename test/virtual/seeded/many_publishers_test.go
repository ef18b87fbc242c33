package seeded

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// manyPublishersInterval is the mean pause between the appends of all those publishers together.
	manyPublishersInterval = 40 * time.Millisecond
	// manyPublishersStream numbers their random source, apart from those of the actions.
	manyPublishersStream = 1 << 32
)

// startManyPublishers starts so many publishers, in half of the seeds, that they and the other Go clients use entry nodes. Most
// of their appends have a key and overlap no other, and so have no sequence number.
func (s *scenario) startManyPublishers(ctx context.Context, seed uint64, calls *sync.WaitGroup) {
	random := rand.New(rand.NewPCG(seed, manyPublishersStream))
	publisherCount := drawElement(random, 0, 0, 0, 150, 200, 400)
	s.logEvent("starts many publishers", "publisher_count", publisherCount)
	for range publisherCount {
		// A publisher with the low rate also has direct sessions.
		directRate := drawElement(random, 0.01, client.DefaultDirectRate, client.DefaultDirectRate)
		publisher := s.NewClient(drawElement(random, clientHosts...), client.WithDirectRate(directRate))
		writer := s.history.AddWriter(valueBytes, true)
		own := rand.New(rand.NewPCG(random.Uint64(), 0))
		calls.Go(func() {
			for isRunning := true; isRunning; {
				log := drawElement(own, s.logs...)
				for range drawElement(own, 1, 1, 1, 2, maxBurstLength) {
					s.submitAppend(publisher, writer, log, own.IntN(4) > 0, calls)
					time.Sleep(drawElement(own, 0, time.Millisecond, manyPublishersInterval))
				}
				isRunning = timer.Wait(ctx, drawDuration(own, 0, 2*time.Duration(publisherCount)*manyPublishersInterval))
			}
		})
	}
}
