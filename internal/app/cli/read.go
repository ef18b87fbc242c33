package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	defaultKeyRecords = 100
	cursorRetryDelay  = 100 * time.Millisecond
)

// errInterrupted is the normal end of --follow.
var errInterrupted = errors.New("interrupted")

type readOptions struct {
	start client.Position
	// limit is the number of records left to print.
	limit  int
	cursor string
}

func newReadCommand(options *globalOptions) *cobra.Command {
	var settings readOptions
	command := &cobra.Command{
		Use:   "read LOG",
		Short: "Print each record's value on a line",
		Long: "Print each record's value on a line, from the oldest retained record to the current end of the log.\n" +
			"With --json, print one object per record, with the key and the value in base64.",
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	from := flags.Uint64("from", 0, "first offset to print")
	generation := flags.Uint32("recovery-generation", 0,
		"fail if a forced recovery after this generation (see 'log describe') may have replaced records below --from")
	since := flags.Time("since", time.Time{}, []string{time.RFC3339Nano}, "start at the first record not older than this RFC 3339 time")
	follow := flags.BoolP("follow", "f", false, "wait for new records until interrupted")
	key := flags.String("key", "", "print only the newest records with this key, oldest first")
	flags.IntVar(&settings.limit, "limit", 0, "maximum number of records; 0 means all, or 100 with --key")
	flags.StringVar(&settings.cursor, "cursor", "",
		"start at this cursor if it exists, even with --from or --since, and advance it past what is printed")
	command.MarkFlagsMutuallyExclusive("from", "since", "key")
	command.MarkFlagsMutuallyExclusive("key", "follow")
	command.MarkFlagsMutuallyExclusive("key", "cursor")

	command.RunE = func(command *cobra.Command, arguments []string) error {
		if settings.limit < 0 {
			return fmt.Errorf("--limit=%d must not be negative", settings.limit)
		}
		if flags.Changed("recovery-generation") && !flags.Changed("from") {
			return errors.New("--recovery-generation needs --from")
		}
		if flags.Changed("recovery-generation") {
			settings.start = client.AtOffsetInGeneration(*from, *generation)
		} else if flags.Changed("from") {
			settings.start = client.AtOffset(*from)
		} else if flags.Changed("since") {
			settings.start = client.AtTime(*since)
		}
		cluster, err := options.newClient()
		if err != nil {
			return err
		}
		defer cluster.Close()
		printer := &recordPrinter{
			readOptions: settings, cluster: cluster, log: arguments[0],
			endOffset: math.MaxUint64, json: options.json, output: bufio.NewWriterSize(command.OutOrStdout(), 64<<10),
		}
		ctx := command.Context()
		if flags.Changed("key") {
			return printer.printKey(ctx, []byte(*key))
		}
		return printer.printLog(ctx, *follow)
	}
	return command
}

// recordPrinter runs one read command.
type recordPrinter struct {
	readOptions
	cluster *client.Client
	log     string
	json    bool
	output  *bufio.Writer
	// endOffset leaves out the records that arrive later, so that the command finishes under load.
	endOffset uint64
}

func (p *recordPrinter) printKey(ctx context.Context, key []byte) error {
	limit := cmp.Or(p.limit, defaultKeyRecords)
	records, err := p.cluster.LookupKey(ctx, p.log, key, limit)
	// A node limits the count and the size of one response, so only an empty page proves that no record is left.
	for page := records; err == nil && len(page) > 0 && len(records) < limit; {
		page, err = p.cluster.LookupKeyBefore(ctx, p.log, key, page[len(page)-1].Offset, limit-len(records))
		records = append(records, page...)
	}
	if err != nil {
		return err
	}
	slices.Reverse(records)
	p.limit = len(records)
	return p.printRecords(ctx, records, false)
}

func (p *recordPrinter) printLog(ctx context.Context, follow bool) error {
	if p.limit == 0 {
		p.limit = math.MaxInt
	}
	if p.cursor != "" {
		cursor, err := p.cluster.GetCursor(ctx, p.log, p.cursor)
		if err == nil {
			p.start = client.AtOffset(cursor.Offset)
		} else if !errors.Is(err, client.ErrNotFound) {
			return err
		}
	}
	// Unlike a reader, this call fails if the cluster is unreachable, and it finds the end of the log. A full page
	// could exceed its timeout on a slow link.
	page, err := p.cluster.Read(ctx, p.log, p.start, 1)
	if err == nil {
		err = p.printRecords(ctx, page.Records, follow)
	}
	if len(page.Records) > 0 || p.start == (client.Position{}) {
		p.start = client.AtOffset(page.NextOffset)
	}
	if !follow {
		p.endOffset = page.EndOffset
	}
	if err != nil || p.limit == 0 || page.NextOffset >= p.endOffset {
		return err
	}
	reader := p.cluster.NewReader(p.log, p.start)
	defer reader.Close()
	reader.ReuseRecords = true
	for p.limit > 0 && err == nil {
		err = p.printNext(ctx, reader, follow)
	}
	if errors.Is(err, errInterrupted) {
		return nil
	}
	return err
}

// printNext returns errInterrupted once ctx has ended if follow is set. Otherwise it fails if the next record is
// unavailable.
func (p *recordPrinter) printNext(ctx context.Context, reader *client.Reader, follow bool) error {
	waitContext := ctx
	if !follow {
		var cancel context.CancelFunc
		waitContext, cancel = context.WithTimeout(ctx, defaultCallTimeout)
		defer cancel()
	}
	if follow && ctx.Err() != nil {
		return errInterrupted
	}
	records, err := reader.Next(waitContext)
	switch {
	case err == nil:
		p.start = client.AtOffset(records[len(records)-1].Offset + 1)
		return p.printRecords(ctx, records, follow)
	case follow && ctx.Err() != nil:
		return errInterrupted
	case ctx.Err() == nil && errors.Is(err, client.ErrTimeout):
		// The response may still be arriving on a slow link.
		_, err = p.cluster.Read(ctx, p.log, p.start, 1)
	}
	return err
}

// printRecords advances the cursor only after the records are written, so none is skipped after a crash.
func (p *recordPrinter) printRecords(ctx context.Context, records []client.StoredRecord, follow bool) error {
	records = records[:min(len(records), p.limit)]
	p.limit -= len(records)
	if last := slices.IndexFunc(records, func(record client.StoredRecord) bool { return record.Offset+1 >= p.endOffset }); last >= 0 {
		records = records[:last+1]
		p.limit = 0
	}
	encoder := json.NewEncoder(p.output)
	for index := range records {
		// A bufio.Writer keeps its first error for Flush.
		if p.json {
			_ = encoder.Encode(newRecordJSON(&records[index]))
		} else {
			_, _ = p.output.Write(records[index].Value)
			_ = p.output.WriteByte('\n')
		}
	}
	if err := p.output.Flush(); err != nil || p.cursor == "" || len(records) == 0 {
		return err
	}
	return p.storeCursor(ctx, records[len(records)-1].Offset+1, follow)
}

// storeCursor retries temporary failures until ctx ends if follow is set, as the reader does.
func (p *recordPrinter) storeCursor(ctx context.Context, offset uint64, follow bool) error {
	for {
		// A signal must not keep the cursor behind the output. The client's request timeout bounds the call.
		err := p.cluster.SetCursor(context.WithoutCancel(ctx), p.log, p.cursor, offset)
		isTemporary := errors.Is(err, client.ErrTimeout) || errors.Is(err, client.ErrBusy)
		if !follow || !isTemporary || !timer.Wait(ctx, cursorRetryDelay) {
			return err
		}
	}
}

type recordJSON struct {
	Offset    uint64       `json:"offset"`
	Timestamp time.Time    `json:"timestamp"`
	Key       []byte       `json:"key"`
	Value     []byte       `json:"value"`
	NullValue bool         `json:"null_value,omitempty"`
	Headers   []headerJSON `json:"headers,omitempty"`
	// ProducerTimestampMillis is a number, because RFC 3339 cannot express every value.
	ProducerTimestampMillis *int64 `json:"producer_timestamp_unix_millis,omitempty"`
}

type headerJSON struct {
	Key   string `json:"key"`
	Value []byte `json:"value"`
}

func newRecordJSON(record *client.StoredRecord) recordJSON {
	// A nil slice would be encoded as null.
	converted := recordJSON{
		Offset: record.Offset, Timestamp: record.Timestamp.UTC(),
		Key: append([]byte{}, record.Key...), Value: append([]byte{}, record.Value...), NullValue: record.NullValue,
	}
	if record.HasProducerTimestamp {
		converted.ProducerTimestampMillis = new(record.ProducerTimestamp.UnixMilli())
	}
	for _, header := range record.Headers {
		converted.Headers = append(converted.Headers, headerJSON(header))
	}
	return converted
}
