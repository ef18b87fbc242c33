package fencing

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// The recovered catalog has the first of three retentions, and a node that has missed the last carries over the second.
func TestRecoveredCatalogLowersARetentionOnlyByAnUpdate(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		survivor, former, carrier := f.ListOthers(replicas...)[0], replicas[0], replicas[1]
		f.setRetention(former, time.Minute)
		f.isolateAndRecover(survivor, catalogLog)
		f.setRetention(former, 2*time.Minute)
		time.Sleep(healTime)
		carrier.Stop()
		f.setRetention(former, time.Hour)
		time.Sleep(3 * time.Minute)
		f.appendValues(former, testLog, "later")

		// Only the carrier reaches the recovered catalog. The log's entries still reach the carrier.
		f.Network.Heal()
		blocked := network.Conditions{RefusedPort: strconv.Itoa(config.DefaultBasePort)}
		f.Network.SetLinks(virtual.ListNames(f.ListOthers(survivor, carrier)...), virtual.ListNames(survivor, carrier), blocked)
		carrier.Start()
		time.Sleep(2 * healTime)
		// The third replica misses an append, so the carrier wins the next election.
		replicas[2].Kill()
		request := &weirv1.AppendRequest{Log: testLog, Records: []*weirv1.Record{{Value: []byte("last")}}, IdempotencyKey: "last"}
		f.WaitUntil("one of the two leads", func(context.Context) (err error) {
			for _, node := range []*virtual.Node{former, carrier} {
				_, err = node.Logs.Append(f.newContext(time.Second), request)
				if err == nil {
					break
				}
			}
			return err
		})
		former.Kill()
		replicas[2].Start()
		time.Sleep(2 * healTime)
		former.Start()
		f.healPartition()
		time.Sleep(2 * healTime)
		f.requireRetention(time.Hour)
		f.requireValues(testLog, "shared", "later", "last")

		f.setRetention(survivor, 3*time.Minute)
		time.Sleep(2 * time.Second)
		page, err := survivor.Logs.Read(t.Context(), &weirv1.ReadRequest{Log: testLog})
		require.NoError(t, err)
		require.Equal(t, []string{"later", "last"}, listValues(page.Records))
	})
}
