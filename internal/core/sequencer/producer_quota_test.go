package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProducerQuotaIsLoweredOnlyBelowTheUsage(t *testing.T) {
	const producerCount = 10
	const usedBytes = producerCount * producerMemoryBytes
	l := createTestLog(t)
	l.commit(EncodeControl(CommandSetProducerQuota, 2*usedBytes))
	for id := range uint64(producerCount) {
		l.requireAppend(createNumbered(id+1, 0, 1), "a", OutcomeStored, id)
	}
	l.maintain(Policy{ProducerQuotaBytes: usedBytes}, l.now)
	require.EqualValues(t, 2*usedBytes, l.state.producers.quotaBytes)
	l.maintain(Policy{ProducerQuotaBytes: usedBytes - 1}, l.now)
	require.EqualValues(t, usedBytes-1, l.state.producers.quotaBytes)
}
