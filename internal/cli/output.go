package cli

import (
	"encoding/json"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
)

// printJSON writes value to the command's output stream as one line of JSON.
func printJSON(command *cobra.Command, value any) error {
	return json.NewEncoder(command.OutOrStdout()).Encode(value)
}

// printResult prints value with --json, and otherwise the text that formatText produces.
func (o *globalOptions) printResult(command *cobra.Command, value any, formatText func(*textOutput)) error {
	if o.json {
		return printJSON(command, value)
	}
	text := &textOutput{tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)}
	formatText(text)
	return text.writer.Flush()
}

// printMessage prints value with --json, and otherwise one formatted line.
func (o *globalOptions) printMessage(command *cobra.Command, value any, format string, arguments ...any) error {
	return o.printResult(command, value, func(text *textOutput) { text.addLine(format, arguments...) })
}

// textOutput collects lines and table rows. Consecutive rows form one table with aligned columns.
type textOutput struct {
	writer *tabwriter.Writer
}

func (t *textOutput) addLine(format string, arguments ...any) {
	_, _ = fmt.Fprintf(t.writer, format+"\n", arguments...)
}

func (t *textOutput) addRow(cells ...any) {
	t.addLine(strings.TrimSuffix(strings.Repeat("%v\t", len(cells)), "\t"), cells...)
}

func formatBytes[T int64 | uint64](byteCount T) string {
	return humanize.IBytes(uint64(byteCount))
}
