package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each of these command lines fails before it connects to a node or starts one.
func TestInvalidCommandLinesNameTheCause(t *testing.T) {
	for commandLine, expectedMessage := range map[string]string{
		"log remove orders":                             "unknown command",
		"log create":                                    "at least 1 arg",
		"log create orders --replicas 4":                "1, 3 or 5",
		"log create orders --retention-age=-1h":         "must not be negative",
		"log delete orders":                             "--yes",
		"log update orders":                             "at least one of the flags",
		"log move orders --from n1":                     `"to" not set`,
		"cursor set orders billing x":                   `offset "x"`,
		"fault set --fsync-delay 1s":                    `"node" not set`,
		"fault set --node n1":                           "at least one of the flags",
		"fault set --node n1 --disk-rate fast":          `"fast" is not a size`,
		"fault set --node n1 --fsync-delay=-1s":         "must not be negative",
		"fault set --node n1 --disk-full --log orders":  "--log needs",
		"status --servers ,":                            "names no address",
		"status --timeout=-1s":                          "must not be negative",
		"read orders --from 0x10":                       "not a decimal integer",
		"dev --backlog-limit-entries 010":               "backlog-limit-entries=10 ",
		"dev --nodes 0":                                 "node count 0",
		"dev --base-port 65535":                         "base port 65535",
		"dev --backlog-limit-bytes 1MiB":                "below the minimum 2MiB",
		"serve --config /nonexistent/weir.yaml":         "configuration file",
		"serve --backlog-limit-entries 0 --name unused": "backlog-limit-entries=0",
		"demo --duration 1s":                            "below the minimum",
	} {
		root := NewRootCommand()
		root.SetArgs(strings.Fields(commandLine))
		root.SetOut(io.Discard)
		require.ErrorContains(t, root.ExecuteContext(t.Context()), expectedMessage, "commandLine=%q", commandLine)
	}
}
