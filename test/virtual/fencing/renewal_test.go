package fencing

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestDamagedReplicaKeepsItsRecordsWhileAVoterLacksThem(t *testing.T) {
	t.Parallel()
	const log, intactValue = "orders", "not on the absent voter"
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		f.createLog(f.Nodes[0], log, 5)
		f.appendValues(f.Nodes[0], log, "first")
		absent, damaged := f.Nodes[3], f.Nodes[4]
		absent.Stop()
		// A replica cannot start without the keys of its recent records.
		for index, value := range []string{intactValue, "earlier key", "damaged key", strings.Repeat("x", 20_000)} {
			batch := client.Batch{Records: []client.Record{{Value: []byte(value)}}, IdempotencyKey: fmt.Sprint(index)}
			_, err := f.Client.AppendBatch(t.Context(), log, batch)
			require.NoError(t, err)
		}
		time.Sleep(checkpointTime)
		damaged.Stop()
		f.DamageValue(damaged, []byte("damaged key"))
		damaged.Start()
		time.Sleep(healTime)
		path, _ := damaged.FindStoredValue([]byte("damaged key"))
		require.Empty(t, path, "the replica has been renewed")
		path, _ = damaged.FindStoredValue([]byte(intactValue))
		require.NotEmpty(t, path)

		absent.Start()
		f.WaitUntilHealthy()
		f.VerifyReplicas()
	})
}
