package fencing

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

func TestConcurrentDeletionFailsNeitherStatusNorVerify(t *testing.T) {
	t.Parallel()
	const networkDelay, callCount = 2 * time.Millisecond, 100
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		observer := f.ListOthers(f.FindLeader(catalogLog))[0]
		f.Network.SetInterface(observer.Name, network.Conditions{Delay: networkDelay}, network.Conditions{Delay: networkDelay})
		var calls sync.WaitGroup
		defer calls.Wait()
		for index := range callCount {
			delay := time.Duration(index) * networkDelay / 2
			calls.Go(func() {
				time.Sleep(delay)
				status, err := observer.Admin.GetStatus(t.Context(), &weirv1.GetStatusRequest{})
				assert.NoError(t, err)
				assert.NotEqual(t, "unavailable", status.GetHealth(), "delay=%v", delay)
			})
			calls.Go(func() {
				time.Sleep(delay)
				result, err := observer.Admin.Verify(t.Context(), &weirv1.VerifyRequest{})
				assert.NoError(t, err)
				assert.Empty(t, result.GetFailures(), "delay=%v", delay)
			})
		}
		time.Sleep(callCount * networkDelay / 4)
		require.NoError(t, f.tryDeletion(f.ListOthers(observer)[0], false))
	})
}
