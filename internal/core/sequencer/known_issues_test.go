package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/test/knownbug"
)

// No entry has recorded the first key's window, and a leader of v0.3.0 stamps the raised one on later appends.
func TestUpgradeAppliesAnUnrecordedRaiseThatALaterKeyHasFollowed(t *testing.T) {
	isKeyExtended := func(hasLaterKey bool) bool {
		l := createTestLog(t)
		formerWindow := l.keyWindow
		l.commitAppend(Header{Key: HashKey("payment")}, "value")
		l.keyWindow = time.Hour
		if hasLaterKey {
			l.commitAppend(Header{Key: HashKey("later")}, "value")
		}
		l.beginHistory()
		require.True(t, l.state.ContainsKey(HashKey("payment")))
		l.advanceTime(2 * formerWindow)
		return l.state.ContainsKey(HashKey("payment"))
	}
	require.True(t, isKeyExtended(false))
	isExtendedBeforeALaterKey := isKeyExtended(true)
	knownbug.ExpectFailure(t, "upgrade-window", func(t require.TestingT) { require.True(t, isExtendedBeforeALaterKey) })
}
