package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQuoteForShell(t *testing.T) {
	require.Equal(t, "/data/weir-1/ca.crt", quoteForShell("/data/weir-1/ca.crt"))
	require.Equal(t, `'/a b/it'\''s $HOME'`, quoteForShell("/a b/it's $HOME"))
}
