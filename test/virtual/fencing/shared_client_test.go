package fencing

// In these tests, several consumers share one client while their log is recovered by force.

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
)

// replaceReadHistory calls readFormer on a log that ends at 2, and then replaces it from offset 1 with three records.
func (f fixture) replaceReadHistory(readFormer func(*client.Client)) *client.Client {
	f.isolateAndRecover(f.Nodes[0], catalogLog, testLog)
	f.restrictHost("consumer", f.Nodes[1:]...)
	shared := f.NewClient("consumer")
	_, err := shared.Append(f.newContext(3*callTimeout), testLog, client.Record{Value: []byte("former")})
	require.NoError(f.t, err)
	readFormer(shared)
	f.appendValues(f.Nodes[0], testLog, "new 1", "new 2", "new 3")
	f.healPartition()
	return shared
}

func (f fixture) openReaderOfValues(shared *client.Client, expected ...string) *client.Reader {
	reader := shared.NewReader(testLog, client.Position{})
	f.t.Cleanup(reader.Close)
	f.requireNextValues(reader, expected...)
	return reader
}

func TestEveryCursorLearnsOfTheRecovery(t *testing.T) {
	t.Parallel()
	for name, closesReader := range map[string]bool{"open reader": false, "closed reader": true} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
				shared := f.replaceReadHistory(func(shared *client.Client) {
					billing := f.openReaderOfValues(shared, "shared", "former")
					if closesReader {
						billing.Close()
					}
				})
				ctx := f.newContext(3 * callTimeout)
				audit := f.openReaderOfValues(shared, "shared", "new 1", "new 2", "new 3")
				audit.Close()
				newOffset := f.readPage(f.Nodes[0], 1).Records[0].Offset + 1
				for _, cursor := range []string{"audit", "billing"} {
					require.NoError(t, shared.SetCursor(ctx, testLog, cursor, newOffset))
					requireRecoveryError(t, shared.SetCursor(ctx, testLog, cursor, 2))
				}
			})
		})
	}
}

func TestEveryHolderOfAnOffsetLearnsOfTheRecovery(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		readRecord := func(shared *client.Client, offset uint64) error {
			_, err := shared.Read(f.newContext(3*callTimeout), testLog, client.AtOffset(offset), 1)
			return err
		}
		shared := f.replaceReadHistory(func(shared *client.Client) {
			require.NoError(t, readRecord(shared, 1))
			require.NoError(t, readRecord(shared, 1))
		})
		newOffset := f.readPage(f.Nodes[0], 1).Records[0].Offset + 1
		for range 2 {
			requireRecoveryError(t, readRecord(shared, 2))
			require.NoError(t, readRecord(shared, 1))
			require.NoError(t, readRecord(shared, newOffset))
		}
		require.NoError(t, shared.SetCursor(f.newContext(3*callTimeout), testLog, "billing", newOffset))
	})
}

func TestPageEndFromAfterARecoveryIsNotRefused(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		shared := f.replaceReadHistory(func(shared *client.Client) {
			_, err := shared.Read(f.newContext(3*callTimeout), testLog, client.Position{}, 1)
			require.NoError(t, err)
		})
		ctx := f.newContext(3 * callTimeout)
		offset := uint64(1)
		for range 2 {
			page, err := shared.Read(ctx, testLog, client.AtOffset(offset), 2)
			require.NoError(t, err)
			require.NoError(t, shared.SetCursor(ctx, testLog, "billing", page.NextOffset))
			offset = page.NextOffset
		}
		_, err := shared.Read(ctx, testLog, client.AtOffset(2), 0) // No page ended here.
		requireRecoveryError(t, err)
	})
}

func TestListedCursorIsCheckedAgainstALaterRecovery(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		shared := f.replaceReadHistory(func(shared *client.Client) {
			require.NoError(t, shared.SetCursor(f.newContext(3*callTimeout), testLog, "billing", 2))
			_, err := shared.ListCursors(f.newContext(3*callTimeout), testLog)
			require.NoError(t, err)
		})
		_, err := shared.Read(f.newContext(3*callTimeout), testLog, client.AtOffset(2), 0)
		requireRecoveryError(t, err)
	})
}
