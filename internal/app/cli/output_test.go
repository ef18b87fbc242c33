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

func TestJSONHasMaps(t *testing.T) {
	var output strings.Builder
	command := &cobra.Command{}
	command.SetOut(&output)
	require.NoError(t, printJSON(command, &weirv1.ReadArchiveResponse{Cursors: map[string]uint64{"ledger": 7}}))
	require.Contains(t, output.String(), `"cursors":{"ledger":7}`)
	require.NoError(t, printJSON(command, &weirv1.DescribeLogResponse{Settings: &weirv1.LogSettings{}}))
}

func TestAuditTableEscapesControlCharacters(t *testing.T) {
	var output strings.Builder
	command := &cobra.Command{}
	command.SetOut(&output)
	events := []*weirv1.AuditEvent{{Detail: "a\x1b[2J\nforged\tline\u202e"}}
	require.NoError(t, new(globalOptions).printResult(command, nil, func(text *textOutput) { addAuditTable(text, events) }))
	require.Equal(t, 2, strings.Count(output.String(), "\n"))
	require.Contains(t, output.String(), `"a\x1b[2J\nforged\tline\u202e"`)
}
