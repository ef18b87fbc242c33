package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/saltmarsh/weir/client"
)

type appendOptions struct {
	key            string
	idempotencyKey string
	expectedOffset *uint64
}

func newAppendCommand(options *globalOptions) *cobra.Command {
	var settings appendOptions
	command := &cobra.Command{
		Use:   "append LOG",
		Short: "Append each line of stdin as a record, and print its offset",
		Long: "Append each line of stdin as a record, in order, and print each acknowledged offset on a line. A record\n" +
			"is the bytes of its line without the final newline. The command stops at the first failure.",
		Args: func(_ *cobra.Command, arguments []string) error {
			if len(arguments) != 1 {
				return fmt.Errorf("received %d arguments, expected only LOG; records come from stdin: echo VALUE | weir append LOG", len(arguments))
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&settings.key, "key", "", "key of every record")
	flags.StringVar(&settings.idempotencyKey, "idempotency-key", "",
		"append all of stdin atomically, and only once for this key")
	expectedOffset := flags.Uint64("expected-offset", 0,
		"fail unless the log ends at this offset, and no other record comes between the lines")
	timeout := flags.Duration("timeout", 10*time.Second, "time limit of each append, retries included")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if flags.Changed("expected-offset") {
			settings.expectedOffset = expectedOffset
		}
		cluster, err := options.newClient(client.WithAppendTimeout(*timeout))
		if err != nil {
			return err
		}
		defer cluster.Close()
		return options.appendLines(command, cluster, arguments[0], settings)
	}
	return command
}

// appendLines keeps one append outstanding, so that no line is stored after one that failed.
func (o *globalOptions) appendLines(
	command *cobra.Command, cluster *client.Client, log string, settings appendOptions,
) error {
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	lines := startLineReader(ctx, command.InOrStdin(), settings.idempotencyKey != "", len(settings.key)+1)
	appender := &lineAppender{
		cluster: cluster, log: log, key: []byte(settings.key), json: o.json, output: command.OutOrStdout(), lineNumber: 1,
		batch: client.Batch{IdempotencyKey: settings.idempotencyKey, ExpectedOffset: settings.expectedOffset},
	}
	for {
		values, err := lines.receiveLines(ctx)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("read line %d of stdin: %w", appender.lineNumber, err)
		}
		if err := appender.appendValues(ctx, values); err != nil {
			return err
		}
	}
}

// lineAppender runs one append command.
type lineAppender struct {
	cluster *client.Client
	log     string
	key     []byte
	json    bool
	output  io.Writer
	// lineNumber is that of the first line that is not yet acknowledged.
	lineNumber int
	// batch and outputBuffer are reused by every append.
	batch        client.Batch
	outputBuffer []byte
}

// appendValues appends values and prints their offsets. Unless they must be atomic, it halves a batch that the node
// refuses as invalid, because the node's max-append-bytes may be below lineBatchBytes.
func (a *lineAppender) appendValues(ctx context.Context, values [][]byte) error {
	a.batch.Records = a.batch.Records[:0]
	for _, value := range values {
		a.batch.Records = append(a.batch.Records, client.Record{Key: a.key, Value: value})
	}
	result, err := a.cluster.AppendBatch(ctx, a.log, a.batch)
	if half := len(values) / 2; errors.Is(err, client.ErrInvalid) && half > 0 && a.batch.IdempotencyKey == "" {
		if err := a.appendValues(ctx, values[:half]); err != nil {
			return err
		}
		return a.appendValues(ctx, values[half:])
	}
	if err != nil {
		return fmt.Errorf("append lines %d to %d: %w", a.lineNumber, a.lineNumber+len(values)-1, err)
	}
	a.lineNumber += len(values)
	if a.batch.ExpectedOffset != nil {
		*a.batch.ExpectedOffset = result.Offset + uint64(len(values))
	}
	return a.printOffsets(result.Offset, len(values))
}

func (a *lineAppender) printOffsets(firstOffset uint64, recordCount int) error {
	text := a.outputBuffer[:0]
	for index := range uint64(recordCount) {
		if a.json {
			text = fmt.Appendf(text, "{\"offset\":%d}\n", firstOffset+index)
		} else {
			text = append(strconv.AppendUint(text, firstOffset+index, 10), '\n')
		}
	}
	a.outputBuffer = text
	_, err := a.output.Write(text)
	return err
}
