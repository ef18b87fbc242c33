package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
)

const (
	// lineBatchBytes and lineBatchRecords limit one append of several lines. They are well below the
	// smallest limits that a node accepts.
	lineBatchBytes   = 128 << 10
	lineBatchRecords = 4096
	maxLineBytes     = weirv1.MaxMessageBytes / 2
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
	flags.StringVar(&settings.idempotencyKey, "idempotency-key", "", "append all of stdin atomically, and only once for this key")
	expectedOffset := flags.Uint64("expected-offset", 0, "fail unless the records get consecutive offsets from this one")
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
func (o *globalOptions) appendLines(command *cobra.Command, cluster *client.Client, log string, settings appendOptions) error {
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	lines := startLineReader(ctx, command.InOrStdin(), settings.idempotencyKey != "", len(settings.key)+1)
	batch := client.Batch{IdempotencyKey: settings.idempotencyKey, ExpectedOffset: settings.expectedOffset}
	key := []byte(settings.key)
	var output []byte
	for lineNumber := 1; ; lineNumber += len(batch.Records) {
		values, err := lines.receiveLines(ctx)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("read line %d of stdin: %w", lineNumber, err)
		}
		batch.Records = batch.Records[:0]
		for _, value := range values {
			batch.Records = append(batch.Records, client.Record{Key: key, Value: value})
		}
		result, err := cluster.AppendBatch(ctx, log, batch)
		if err != nil {
			return fmt.Errorf("append lines %d to %d: %w", lineNumber, lineNumber+len(values)-1, err)
		}
		if batch.ExpectedOffset != nil {
			*batch.ExpectedOffset += uint64(len(values))
		}
		output = output[:0]
		for index := range uint64(len(values)) {
			if o.json {
				output = fmt.Appendf(output, "{\"offset\":%d}\n", result.Offset+index)
			} else {
				output = append(strconv.AppendUint(output, result.Offset+index, 10), '\n')
			}
		}
		if _, err := command.OutOrStdout().Write(output); err != nil {
			return err
		}
	}
}

// lineReader reads batches of lines on its own goroutine, because a read of stdin cannot be cancelled.
type lineReader struct {
	batches chan [][]byte
	// err is valid once batches is closed.
	err error
}

// startLineReader ends a batch when it is full or when the next line has not arrived yet, so that an
// interactive line is not delayed. With isAtomic, the whole input is one batch. Each line counts as
// overheadBytes more than its length.
func startLineReader(ctx context.Context, input io.Reader, isAtomic bool, overheadBytes int) *lineReader {
	reader := &lineReader{batches: make(chan [][]byte, 1)}
	go func() {
		defer close(reader.batches)
		reader.err = splitLines(input, isAtomic, overheadBytes, func(batch [][]byte) bool {
			select {
			case reader.batches <- batch:
				return true
			case <-ctx.Done():
				return false
			}
		})
	}()
	return reader
}

func (r *lineReader) receiveLines(ctx context.Context) ([][]byte, error) {
	select {
	case batch, ok := <-r.batches:
		if !ok {
			return nil, r.err
		}
		return batch, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// splitLines passes batches to yield until it returns false. It returns io.EOF at the end of the input.
func splitLines(input io.Reader, isAtomic bool, overheadBytes int, yield func([][]byte) bool) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, lineBatchBytes), maxLineBytes)
	// Unlike bufio.ScanLines, this keeps a carriage return: a payload is never altered.
	nextLineBytes := -1
	scanner.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		line, rest, found := bytes.Cut(data, []byte{'\n'})
		if !found && (!atEOF || len(data) == 0) {
			return 0, nil, nil
		}
		nextLineBytes = bytes.IndexByte(rest, '\n')
		return len(data) - len(rest), line, nil
	})
	var batch [][]byte
	batchBytes := 0
	for scanner.Scan() {
		batch = append(batch, bytes.Clone(scanner.Bytes()))
		batchBytes += len(scanner.Bytes()) + overheadBytes
		if isAtomic {
			if batchBytes > maxLineBytes {
				return fmt.Errorf("the input of one atomic append exceeds %d bytes", maxLineBytes)
			}
		} else if nextLineBytes < 0 || batchBytes+nextLineBytes > lineBatchBytes || len(batch) == lineBatchRecords {
			if !yield(batch) {
				return context.Canceled
			}
			batch, batchBytes = nil, 0
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("the line exceeds %d bytes", maxLineBytes)
	}
	if scanner.Err() != nil {
		return scanner.Err()
	}
	if len(batch) > 0 {
		yield(batch)
	}
	return io.EOF
}
