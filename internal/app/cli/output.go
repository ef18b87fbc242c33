package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// printJSON writes value to the command's output stream as one line of JSON.
func printJSON(command *cobra.Command, value any) error {
	if message, isProto := value.(proto.Message); isProto {
		value = convertMessage(message.ProtoReflect())
	}
	return json.NewEncoder(command.OutOrStdout()).Encode(value)
}

// convertMessage returns every field of message by its proto name. Neither stock encoder fits scripts:
// protojson writes 64-bit integers as strings, and encoding/json omits zero values.
func convertMessage(message protoreflect.Message) map[string]any {
	if !message.IsValid() {
		return nil
	}
	fields := message.Descriptor().Fields()
	object := make(map[string]any, fields.Len())
	for fieldIndex := range fields.Len() {
		field := fields.Get(fieldIndex)
		if !field.IsList() {
			object[string(field.Name())] = convertValue(field, message.Get(field))
			continue
		}
		list := message.Get(field).List()
		items := make([]any, list.Len())
		for itemIndex := range items {
			items[itemIndex] = convertValue(field, list.Get(itemIndex))
		}
		object[string(field.Name())] = items
	}
	return object
}

func convertValue(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	if field.IsMap() {
		entries := map[string]any{}
		for key, entry := range value.Map().Range {
			entries[key.String()] = convertValue(field.MapValue(), entry)
		}
		return entries
	}
	if field.Kind() == protoreflect.MessageKind {
		return convertMessage(value.Message())
	}
	if field.Kind() == protoreflect.EnumKind {
		if enumValue := field.Enum().Values().ByNumber(value.Enum()); enumValue != nil {
			return enumValue.Name()
		}
	}
	return value.Interface()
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

// formatOptional returns text, or a dash that keeps an empty table cell visible.
func formatOptional(text string) string { return cmp.Or(text, "-") }

// formatUserText is formatOptional for text from any caller. It escapes what a terminal or a table would interpret.
func formatUserText(text string) string {
	if strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsPrint(character) }) {
		return strconv.Quote(text)
	}
	return formatOptional(text)
}
