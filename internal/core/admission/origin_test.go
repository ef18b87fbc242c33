package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

func TestTokenGetsItsShareBesideOneWithManyLogs(t *testing.T) {
	controller := NewController(testBudgetBytes)
	offerAppends := func(token string, firstLog ids.LogID, logCount int) (admittedBytes int64) {
		for index := range 20_000 {
			request := Request{Origin: Origin{Token: token}, Log: firstLog + ids.LogID(index%logCount), SizeBytes: testAppendBytes}
			reservation, _ := controller.Admit(0, &request)
			admittedBytes += int64(reservation.sizeBytes)
		}
		return admittedBytes
	}
	require.GreaterOrEqual(t, offerAppends("flood", 1000, 10_000), controller.LimitBytes())
	require.InEpsilon(t, controller.LimitBytes()/2, offerAppends("checkout", 10, 10), 0.1)
	require.Zero(t, offerAppends("flood", 1000, 10_000))
}

func TestRefusalForItsOriginKeepsAnAppendsSuccessorsOut(t *testing.T) {
	for origin, expectedState := range map[Origin]State{{QueueDelay: MaxQueueDelay}: Overloaded, {ExceedsRateLimit: true}: Steady} {
		controller := NewController(testBudgetBytes)
		controller.state = Steady
		admitAppend := func(origin Origin, sequence uint64) bool {
			producer := sequencer.Producer{ID: 1, Epoch: 1, Sequence: sequence}
			_, isAdmitted := controller.Admit(time.Second, &Request{Origin: origin, Log: firstBusyLog, Producer: producer})
			return isAdmitted
		}
		require.True(t, admitAppend(Origin{QueueDelay: MaxQueueDelay - 1}, 0))
		require.False(t, admitAppend(origin, 1))
		require.False(t, admitAppend(Origin{}, 2))
		controller.Update(time.Second, 0)
		require.Equal(t, expectedState, controller.State())
		require.True(t, admitAppend(Origin{}, 1))
	}
}
