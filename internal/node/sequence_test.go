package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/sequencer"
)

// The node passes a producer's sequence numbers to the sequencer unchanged.
func TestWireAndSequencerAgreeOnFirstSequence(t *testing.T) {
	require.EqualValues(t, weirv1.FirstSequence, sequencer.FirstSequence)
}
