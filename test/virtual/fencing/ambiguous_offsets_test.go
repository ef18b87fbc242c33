package fencing

import (
	"testing"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

// The survivor and the lost majority have different records at offset 1, so only the recovery generation reveals the loss.
func TestOffsetThatAnUncommittedRecordOfTheSurvivorSharesIsRefused(t *testing.T) {
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		survivor := f.FindLeader(testLog)
		f.Isolate(survivor)
		require.Error(t, f.tryAppend(survivor, testLog, "replacement"))
		majority := f.ListOthers(survivor)
		f.appendValues(majority[0], testLog, "lost")
		f.restrictHost("consumer", majority...)
		paging, committing, tailing := f.NewClient("consumer"), f.NewClient("consumer"), f.NewClient("consumer")
		for _, consumer := range []*client.Client{paging, committing} {
			page, err := consumer.Read(f.newContext(3*callTimeout), testLog, client.Position{}, 0)
			require.NoError(t, err)
			require.EqualValues(t, 2, page.NextOffset)
		}
		reader := tailing.NewReader(testLog, client.Position{})
		defer reader.Close()
		f.requireNextValues(reader, "shared", "lost")

		f.isolateAndRecover(survivor, catalogLog, testLog)
		f.healPartition()
		require.Equal(t, []string{"replacement"}, listValues(f.readPage(survivor, 1).Records))
		ctx := f.newContext(3 * callTimeout)
		_, err := reader.Next(ctx)
		requireRecoveryError(t, err)
		_, err = paging.Read(ctx, testLog, client.AtOffset(2), 0)
		requireRecoveryError(t, err)
		requireRecoveryError(t, committing.SetCursor(ctx, testLog, "billing", 2))
		require.NoError(t, committing.SetCursor(ctx, testLog, "billing", 2), "the client reports the recovery once")
		_, err = f.NewClient("consumer").Read(ctx, testLog, client.AtOffsetInGeneration(2, 0), 0)
		requireRecoveryError(t, err)

		_, err = survivor.Logs.Read(ctx, &weirv1.ReadRequest{Log: testLog, From: new(uint64(2))})
		knownbug.ExpectFailure(t, "uncommitted-offsets", func(t require.TestingT) { require.Error(t, err) })
	})
}
