package virtual

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func TestRecoveryOfADivergedLogKeepsBothHistories(t *testing.T) {
	requireHistory := func(t *testing.T, value string, records []*weirv1.StoredRecord) {
		require.Len(t, records, 5)
		for _, record := range records {
			require.Equal(t, value, string(record.Value))
		}
	}
	values := map[string]string{"n1": "second", "n3": "first"}
	for chosen, other := range map[string]string{"n1": "n3", "n3": "n1"} {
		t.Run(chosen, func(t *testing.T) {
			Run(t, Options{}, func(t *testing.T, c *Cluster) {
				plantDivergence(t, c, 5, 5)[0].Start()
				time.Sleep(30 * time.Second)
				request := &weirv1.RecoverLogRequest{Log: testLog, Confirm: true}
				_, err := c.Admin().RecoverLog(t.Context(), request)
				require.ErrorContains(t, err, "--from")
				request.FromNode = chosen
				_, err = c.Admin().RecoverLog(t.Context(), request)
				require.NoError(t, err)
				c.FindNode(chosen).Kill()
				c.FindNode(chosen).Start()
				time.Sleep(time.Minute)
				c.VerifyReplicas()

				page, err := c.Nodes[1].Logs.Read(t.Context(), &weirv1.ReadRequest{Log: testLog})
				require.NoError(t, err)
				requireHistory(t, values[chosen], page.Records)
				status, err := c.FindNode(other).Admin.GetNodeStatus(t.Context(), &weirv1.GetNodeStatusRequest{})
				require.NoError(t, err)
				archives := status.Status.Archives
				index := slices.IndexFunc(archives, func(archive *weirv1.Archive) bool { return archive.Log == testLog })
				require.GreaterOrEqual(t, index, 0)
				archived, err := c.Admin().ReadArchive(t.Context(),
					&weirv1.ReadArchiveRequest{Node: other, Id: archives[index].Id})
				require.NoError(t, err)
				requireHistory(t, values[other], archived.Records)
			})
		})
	}
}
