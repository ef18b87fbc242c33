package keys

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestKeysThatCannotMoveToFilesAreRefusedAndReported(t *testing.T) {
	// The node's share of memory holds 131,072 keys.
	const maxKeyCount, stepKeyCount = 200_000, 1000
	options := virtual.Options{NodeCount: 1, Configure: func(node *config.Node) {
		node.MemoryLimit, node.MaxAppendBytes = 128*config.MiB, 512*config.KiB
	}}
	runWithLog(t, options, 1, nil, func(t *testing.T, l *keyedLog) {
		l.CreateLogs(1, "other")
		unblock := l.blockKeyFiles(l.Nodes[0])
		l.storeKeys()
		var refusal atomic.Pointer[error]
		for number := keyCount; refusal.Load() == nil; {
			require.Less(t, number, maxKeyCount)
			var calls sync.WaitGroup
			for range stepKeyCount {
				calls.Add(1)
				l.Client.AppendAsync(t.Context(), logName, buildBatch(number), func(_ client.AppendResult, err error) {
					if err != nil {
						refusal.CompareAndSwap(nil, &err)
					}
					calls.Done()
				})
				number++
			}
			calls.Wait()
		}
		_, err := l.Client.AppendBatch(t.Context(), logName, buildBatch(maxKeyCount))
		require.ErrorIs(t, err, client.ErrBusy)
		require.ErrorContains(t, err, "idempotency keys")
		l.waitForProblem("idempotency-keys")
		l.requireDuplicates()
		_, err = l.Client.AppendBatch(t.Context(), "other", buildBatch(0))
		require.NoError(t, err)

		unblock()
		l.WaitUntil("a new key is stored", func(ctx context.Context) error {
			_, err := l.Client.AppendBatch(ctx, logName, buildBatch(maxKeyCount))
			return err
		})
		l.requireDuplicates()
	})
}

func TestAppendWithoutAKeyDoesNotWaitForAKeyWithoutACopy(t *testing.T) {
	runWithLog(t, virtual.Options{}, 1, newTrimmedSettings(), func(t *testing.T, l *keyedLog) {
		l.storeTrimmedKeys()
		node := l.FindLeader(logName)
		l.removeFiles(node, ".keyindex")
		node.Start()
		l.waitForProblem("key-files")
		require.ErrorContains(t, l.CompareReplicas(t.Context()), fmt.Sprintf("the replica on %s lacks key files", node.Name))

		other := l.NewClient("other")
		appendWithoutKey := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 400*time.Millisecond)
			defer cancel()
			_, err := other.Append(ctx, logName, client.Record{})
			return err
		}
		require.NoError(t, appendWithoutKey())
		refused := make(chan error, 1)
		l.Client.AppendAsync(t.Context(), logName, buildBatch(0), func(_ client.AppendResult, err error) { refused <- err })
		time.Sleep(100 * time.Millisecond)
		require.NoError(t, appendWithoutKey())
		require.ErrorContains(t, <-refused, "the search of the log's key files")
	})
}
