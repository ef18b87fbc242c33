package bounds

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestLogIsDeletedDuringALoanUnlessItsFormerMajorityIsAbsent(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{NodeCount: 6}, func(t *testing.T, c *virtual.Cluster) {
		const log = "payments"
		c.CreateLogs(3, log)
		former, err := c.Client.Append(t.Context(), log, client.Record{})
		require.NoError(t, err)
		replicas := c.FindReplicas(log)
		admin := replicas[2].Admin
		replicas[0].Kill()
		c.WaitUntil("a replica on loan votes", func(ctx context.Context) error {
			description, err := admin.DescribeLog(ctx, &weirv1.DescribeLogRequest{Name: log})
			if !description.GetHasSpare() || !slices.ContainsFunc(description.Replicas, (*weirv1.ReplicaStatus).GetIsOnLoan) {
				return errors.Join(err, errors.New(description.String()))
			}
			return nil
		})

		replicas[1].Kill()
		c.WaitUntil("the deletion is refused", func(ctx context.Context) error {
			_, err := admin.DeleteLog(ctx, &weirv1.DeleteLogRequest{Name: log})
			require.Error(t, err)
			if weirv1.ExtractError(err).GetCode() != weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION {
				return err
			}
			return nil
		})

		replicas[1].Start()
		c.WaitUntil("the log is deleted", func(ctx context.Context) error {
			_, err := admin.DeleteLog(ctx, &weirv1.DeleteLogRequest{Name: log})
			return err
		})
		replicas[0].Start()
		c.CreateLogs(3, log)
		next, err := c.Client.Append(t.Context(), log, client.Record{})
		require.NoError(t, err)
		require.Greater(t, next.Offset, former.Offset)
		c.VerifyReplicas()
	})
}
