package client_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual/bubble"
)

// One refusal for each round trip would answer only a tenth of the appends before their deadline.
func TestRefusalsAfterARedirectArePipelinedWithoutRetries(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster, c := startCluster(t, client.WithoutRetries(), client.WithAppendTimeout(2*time.Second))
		slowRefusal := busyFault
		slowRefusal.ResultDelay = 100 * time.Millisecond
		injectFaults(cluster, slowRefusal)
		cluster.SetLeader(testLog, 1)
		var pending sync.WaitGroup
		for range 200 {
			pending.Add(1)
			c.AppendAsync(t.Context(), testLog, newBatch("refused"), func(_ client.AppendResult, err error) {
				assert.ErrorIs(t, err, client.ErrBusy)
				pending.Done()
			})
		}
		pending.Wait()
	})
}
