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

func TestEachTransferIsInBothAccountsOnceAfterCrashesAndLateRepeats(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		const idempotencyWindow = 15 * time.Second
		_, err := c.Admin().CreateLogs(t.Context(), &weirv1.CreateLogsRequest{
			Names:    []string{"transfers", "alice", "bob"},
			Settings: &weirv1.LogSettings{IdempotencyWindowMs: uint64(idempotencyWindow.Milliseconds())},
		})
		require.NoError(t, err)
		submit := func(request transfer) error {
			return retryUntilDecided(t.Context(), func() error { return submitTransfer(t.Context(), c.Client, "transfers", request) })
		}
		settlers := []*client.Client{c.NewClient("settler1"), c.NewClient("settler2")}
		random := rand.New(rand.NewPCG(1, 1))
		expected := map[string][]string{}
		for round := range 30 {
			request := transfer{ID: fmt.Sprint("t", round), From: "alice", To: "bob", Amount: int64(round + 1)}
			require.NoError(t, submit(request))
			expected["alice"] = append(expected["alice"], fmt.Sprint(request.ID, " ", -request.Amount))
			expected["bob"] = append(expected["bob"], fmt.Sprint(request.ID, " ", request.Amount))
			var processes sync.WaitGroup
			for _, settler := range settlers {
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.Int64N(int64(30*time.Millisecond))))
				processes.Go(func() {
					defer cancel()
					_ = settleTransfers(ctx, settler, "transfers") // The end of ctx stands for a crash.
				})
			}
			if round%10 == 5 {
				n := c.Nodes[round/10]
				n.LosePower()
				n.Start()
				c.WaitUntilHealthy()
			}
			processes.Wait()
		}
		require.NoError(t, settleTransfers(t.Context(), c.Client, "transfers"))

		time.Sleep(3 * idempotencyWindow)
		require.NoError(t, submit(transfer{ID: "t0", From: "alice", To: "bob", Amount: 1}))
		require.ErrorContains(t, submit(transfer{ID: "t0", From: "alice", To: "bob", Amount: 2}), `for the ID "t0"`)
		require.ErrorIs(t, submit(transfer{ID: "other", From: "alice", To: "absent", Amount: 1}), client.ErrNotFound)
		require.NoError(t, c.Client.DeleteCursor(t.Context(), "transfers", cursorName))
		require.NoError(t, settleTransfers(t.Context(), c.Client, "transfers"))

		actual := map[string][]string{}
		for account := range expected {
			page, err := c.Client.Read(t.Context(), account, client.Position{}, 0)
			require.NoError(t, err)
			for _, record := range page.Records {
				actual[account] = append(actual[account], fmt.Sprintf("%s %s", record.Key, record.Value))
			}
		}
		require.Equal(t, expected, actual)
	})
}
