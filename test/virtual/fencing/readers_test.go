package fencing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// restrictHost lets host reach only nodes.
func (f fixture) restrictHost(host string, nodes ...*virtual.Node) {
	for _, node := range nodes {
		f.Network.SetLink(host, node.Name, network.Conditions{})
	}
	for _, node := range f.ListOthers(nodes...) {
		f.Network.SetLink(host, node.Name, network.Conditions{IsDropping: true})
	}
}

func requireRecoveryError(t *testing.T, err error) {
	t.Helper()
	require.ErrorIs(t, err, client.ErrOffsetOutOfRange)
	var failure *client.Error
	require.ErrorAs(t, err, &failure)
	require.EqualValues(t, 1, ids.CountRecoveries(failure.RecoveryGeneration))
	require.EqualValues(t, 1, failure.RecoveryOffset)
}

// requireNextValues returns the offset after the last of the records.
func (f fixture) requireNextValues(reader *client.Reader, expected ...string) (nextOffset uint64) {
	f.t.Helper()
	var actual []string
	for len(actual) < len(expected) {
		records, err := reader.Next(f.newContext(3 * callTimeout))
		require.NoError(f.t, err)
		for _, record := range records {
			actual = append(actual, string(record.Value))
			nextOffset = record.Offset + 1
		}
	}
	require.Equal(f.t, expected, actual)
	return nextOffset
}

func TestConsumersOfTheFormerHistoryLearnOfTheRecoveryAfterTheLogHasGrown(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		f.isolateAndRecover(f.Nodes[0], catalogLog, testLog)
		f.restrictHost("consumer", f.Nodes[1:]...)
		tailing := f.NewClient("consumer")
		paging := f.NewClient("consumer")
		committing := f.NewClient("consumer")
		_, err := tailing.Append(f.newContext(3*callTimeout), testLog, client.Record{Value: []byte("former")})
		require.NoError(t, err)
		reader := tailing.NewReader(testLog, client.Position{})
		defer reader.Close()
		f.requireNextValues(reader, "shared", "former")
		for _, consumer := range []*client.Client{paging, committing} {
			page, err := consumer.Read(f.newContext(3*callTimeout), testLog, client.Position{}, 0)
			require.NoError(t, err)
			require.EqualValues(t, 2, page.NextOffset)
		}
		f.appendValues(f.Nodes[0], testLog, "new 1", "new 2", "new 3")
		f.healPartition()

		ctx := f.newContext(3 * callTimeout)
		for range 2 {
			_, err = reader.Next(ctx)
			requireRecoveryError(t, err)
			requireRecoveryError(t, tailing.SetCursor(ctx, testLog, "billing", 2))
		}
		requireRecoveryError(t, committing.SetCursor(ctx, testLog, "billing", 2))
		_, err = paging.Read(ctx, testLog, client.AtOffset(2), 0)
		requireRecoveryError(t, err)
		_, err = paging.Read(ctx, testLog, client.AtOffsetInGeneration(2, 0), 0)
		requireRecoveryError(t, err)

		_, err = tailing.Append(ctx, testLog, client.Record{Value: []byte("new 4")})
		require.NoError(t, err)
		resumed := tailing.NewReader(testLog, client.AtOffsetInGeneration(1, 0))
		defer resumed.Close()
		nextOffset := f.requireNextValues(resumed, "new 1", "new 2", "new 3", "new 4")
		require.NoError(t, tailing.SetCursor(ctx, testLog, "billing", nextOffset))
	})
}

func TestFormerMajorityRefusesAClientThatHasSeenTheRecovery(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		f.isolateAndRecover(f.Nodes[0], catalogLog, testLog)
		f.restrictHost("application", f.Nodes[0])
		application := f.NewClient("application")
		_, err := application.Read(f.newContext(3*callTimeout), testLog, client.Position{}, 0)
		require.NoError(t, err)

		f.restrictHost("application", f.Nodes[1:]...)
		_, err = application.Append(f.newContext(3*callTimeout), testLog, client.Record{Value: []byte("a")})
		require.Error(t, err)
		_, err = application.Read(f.newContext(3*callTimeout), testLog, client.Position{}, 0)
		require.Error(t, err)
		_, err = f.NewClient("application").Read(f.newContext(3*callTimeout), testLog, client.Position{}, 0)
		require.NoError(t, err)
	})
}

func TestReaderLearnsThatAnotherRecoveryReplacedItsHistory(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		consumers := map[string]*client.Client{}
		nextOffsets := map[string]uint64{}
		for _, node := range f.Nodes[:2] {
			f.isolateAndRecover(node, catalogLog, testLog)
			f.appendValues(node, testLog, node.Name)
			f.restrictHost("consumer-"+node.Name, node)
			consumers[node.Name] = f.NewClient("consumer-" + node.Name)
			page, err := consumers[node.Name].Read(f.newContext(3*callTimeout), testLog, client.Position{}, 0)
			require.NoError(t, err)
			nextOffsets[node.Name] = page.NextOffset
		}
		f.healPartition()
		f.appendValues(f.Nodes[2], testLog, "after")
		values, err := f.readValues(f.Nodes[2], testLog)
		require.NoError(t, err)
		for name, consumer := range consumers {
			_, err := consumer.Read(f.newContext(3*callTimeout), testLog, client.AtOffset(nextOffsets[name]), 0)
			if name == values[1] {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, client.ErrOffsetOutOfRange)
			}
		}
	})
}

func TestSecondReaderDoesNotHideTheRecoveryFromSetCursor(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		f.isolateAndRecover(f.Nodes[0], catalogLog, testLog)
		f.restrictHost("consumer", f.Nodes[1:]...)
		consumer := f.NewClient("consumer")
		_, err := consumer.Append(f.newContext(3*callTimeout), testLog, client.Record{Value: []byte("former")})
		require.NoError(t, err)
		billing := consumer.NewReader(testLog, client.Position{})
		defer billing.Close()
		f.requireNextValues(billing, "shared", "former")
		f.appendValues(f.Nodes[0], testLog, "new 1", "new 2", "new 3")
		f.healPartition()

		audit := consumer.NewReader(testLog, client.Position{})
		defer audit.Close()
		nextOffset := f.requireNextValues(audit, "shared", "new 1", "new 2", "new 3")
		requireRecoveryError(t, consumer.SetCursor(f.newContext(3*callTimeout), testLog, "billing", 2))
		require.NoError(t, consumer.SetCursor(f.newContext(3*callTimeout), testLog, "audit", nextOffset))
	})
}
