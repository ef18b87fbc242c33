package cli

import (
	"math"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func TestJSONHasNumbersAndZeroValues(t *testing.T) {
	var output strings.Builder
	command := &cobra.Command{}
	command.SetOut(&output)
	require.NoError(t, printJSON(command, &weirv1.DescribeLogResponse{NextOffset: math.MaxUint64}))
	for _, expectedField := range []string{
		`"next_offset":18446744073709551615`, `"first_offset":0`, `"leader":""`, `"replicas":[]`, `"settings":null`,
	} {
		require.Contains(t, output.String(), expectedField)
	}
}
