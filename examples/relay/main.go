// Command relay consumes one log, and writes one record for each of its records to another, exactly once.
//
// The position is stored in the output, in the same append, so no crash separates the two. The append is conditional,
// so a second or a paused process cannot write a duplicate either. Neither depends on the idempotency window. With a
// database as the destination, store the offset in the same transaction, on the condition that it has not changed.
//
// Only relays of one source may append to the destination. See ../README.md for the environment variables.
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/examples/internal/environment"
)

const (
	// offsetHeader has the offset of the source's record from which an output was computed.
	offsetHeader  = "source-offset"
	pageSize      = 100
	maxBatchBytes = 256 << 10
	retryDelay    = 100 * time.Millisecond
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: go run ./examples/relay SOURCE DESTINATION")
	}
	cluster, err := environment.ConnectToCluster()
	if err != nil {
		log.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	err = relayRecords(ctx, cluster, os.Args[1], os.Args[2])
	cancel()
	if err := errors.Join(err, cluster.Close()); err != nil {
		log.Fatal(err)
	}
}

// relayRecords returns once the destination has the output of every record of source.
func relayRecords(ctx context.Context, cluster *client.Client, source, destination string) error {
	for {
		err := relayFromStoredPosition(ctx, cluster, source, destination)
		// Whether or not the last append was stored, the destination tells where to continue.
		isRetriable := errors.Is(err, client.ErrConditionFailed) || errors.Is(err, client.ErrTimeout) || errors.Is(err, client.ErrBusy)
		if !isRetriable || ctx.Err() != nil {
			return err
		}
		time.Sleep(retryDelay)
	}
}

func relayFromStoredPosition(ctx context.Context, cluster *client.Client, source, destination string) error {
	start, endOffset, err := readPosition(ctx, cluster, destination)
	if err != nil {
		return err
	}
	for {
		page, err := cluster.Read(ctx, source, start, pageSize)
		if err != nil || len(page.Records) == 0 {
			return err
		}
		batch := client.Batch{ExpectedOffset: new(endOffset)}
		batchBytes, nextOffset := 0, page.NextOffset
		for _, record := range page.Records {
			// A page can be larger than an append.
			batchBytes += len(record.Key) + len(record.Value)
			if batchBytes > maxBatchBytes && len(batch.Records) > 0 {
				nextOffset = record.Offset
				break
			}
			batch.Records = append(batch.Records, computeOutput(record))
		}
		result, err := cluster.AppendBatch(ctx, destination, batch)
		if err != nil {
			return err
		}
		start, endOffset = client.AtOffset(nextOffset), result.Offset+uint64(len(batch.Records))
		// Nothing reads this cursor. It shows the lag in 'weir usage'.
		if err := cluster.SetCursor(ctx, source, destination, nextOffset); err != nil {
			return err
		}
	}
}

// computeOutput is the application's work. It need not be deterministic.
func computeOutput(record client.StoredRecord) client.Record {
	return client.Record{
		Key: record.Key, Value: bytes.ToUpper(record.Value),
		Headers: []client.Header{{Key: offsetHeader, Value: strconv.AppendUint(nil, record.Offset, 10)}},
	}
}

// readPosition returns where the source continues after the last record of destination, and the end of destination.
func readPosition(ctx context.Context, cluster *client.Client, destination string) (start client.Position, endOffset uint64, err error) {
	page, err := cluster.Read(ctx, destination, client.Position{}, 1)
	if err != nil || page.EndOffset == 0 {
		return client.Position{}, 0, err
	}
	endOffset = page.EndOffset
	page, err = cluster.Read(ctx, destination, client.AtOffset(endOffset-1), 1)
	if err != nil {
		return start, 0, fmt.Errorf("read the last record of %q, which retention must keep: %w", destination, err)
	}
	for _, record := range page.Records {
		for _, header := range record.Headers {
			if header.Key == offsetHeader {
				offset, err := strconv.ParseUint(string(header.Value), 10, 64)
				return client.AtOffset(offset + 1), endOffset, err
			}
		}
	}
	return start, 0, fmt.Errorf("the last record of %q lacks the header %q", destination, offsetHeader)
}
