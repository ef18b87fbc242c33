package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/machine"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestMain(m *testing.M) { os.Exit(machine.RunShared(m.Run)) }

func TestEachRecordIsRelayedOnceByConcurrentProcessesThatCrash(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		// The offsets of a recreated log do not start at 0.
		c.CreateLogs(3, "payments", "ledger")
		_, err := c.Client.Append(t.Context(), "ledger", client.Record{})
		require.NoError(t, err)
		_, err = c.Admin().DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "ledger"})
		require.NoError(t, err)
		c.CreateLogs(3, "ledger")

		relays := []*client.Client{c.NewClient("relay1"), c.NewClient("relay2")}
		random := rand.New(rand.NewPCG(1, 1))
		var expected []string
		for round := range 60 {
			value := fmt.Sprint("payment-", round)
			_, err := c.Client.AppendBatch(t.Context(), "payments", client.Batch{IdempotencyKey: value, Records: []client.Record{{Value: []byte(value)}}})
			require.NoError(t, err)
			expected = append(expected, fmt.Sprint("PAYMENT-", round))
			var processes sync.WaitGroup
			for _, relay := range relays {
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.Int64N(int64(20*time.Millisecond))))
				processes.Go(func() {
					defer cancel()
					_ = relayRecords(ctx, relay, "payments", "ledger") // The end of ctx stands for a crash.
				})
			}
			if round%20 == 10 {
				n := c.Nodes[round/20]
				n.LosePower()
				n.Start()
				c.WaitUntilHealthy()
			}
			processes.Wait()
		}
		require.NoError(t, relayRecords(t.Context(), relays[0], "payments", "ledger"))

		page, err := c.Client.Read(t.Context(), "ledger", client.Position{}, 0)
		require.NoError(t, err)
		var actual []string
		for _, record := range page.Records {
			actual = append(actual, string(record.Value))
		}
		require.Equal(t, expected, actual)
	})
}
