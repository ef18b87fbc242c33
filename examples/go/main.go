// Command go publishes payments exactly once, and consumes them from a durable cursor.
// See ../README.md for its argument and environment variables.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/examples/internal/environment"
)

const (
	cursorName = "ledger"
	// runTimeout is shorter than the log's idempotency window, after which a retry would be stored again.
	runTimeout = 30 * time.Second
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: go run ./examples/go LOG")
	}
	if err := runExample(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func runExample(logName string) error {
	cluster, err := environment.ConnectToCluster()
	if err != nil {
		return err
	}
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(context.Background(), runTimeout)
	defer cancel()
	for _, orderID := range []string{"go-1", "go-2", "go-1"} {
		result, err := publishPayment(ctx, cluster, logName, orderID)
		if err != nil {
			return fmt.Errorf("publish orderID=%s: %w", orderID, err)
		}
		fmt.Printf("published %s offset=%d duplicate=%t\n", orderID, result.Offset, result.Duplicate)
	}
	return consumePayments(ctx, cluster, logName)
}

// publishPayment retries until ctx ends. The idempotency key makes that safe even after ErrTimeout, whose
// append may have been stored, and also if another process publishes the same order.
func publishPayment(ctx context.Context, cluster *client.Client, logName, orderID string) (client.AppendResult, error) {
	batch := client.Batch{
		IdempotencyKey: orderID,
		Records:        []client.Record{{Key: []byte(orderID), Value: []byte(`{"amount":1250}`)}},
	}
	for {
		result, err := cluster.AppendBatch(ctx, logName, batch)
		if isRetriable := errors.Is(err, client.ErrTimeout) || errors.Is(err, client.ErrBusy); !isRetriable || ctx.Err() != nil {
			return result, err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// consumePayments processes each record at least once, up to the end of the log. A service that waits for
// more records would use Client.NewReader.
func consumePayments(ctx context.Context, cluster *client.Client, logName string) error {
	var start client.Position
	if cursor, err := cluster.GetCursor(ctx, logName, cursorName); err == nil {
		start = client.AtOffset(cursor.Offset)
	} else if !errors.Is(err, client.ErrNotFound) {
		return err
	}
	for {
		page, err := cluster.Read(ctx, logName, start, 100)
		if err != nil || len(page.Records) == 0 {
			return err
		}
		for _, record := range page.Records {
			fmt.Printf("consumed offset=%d key=%q value=%q\n", record.Offset, record.Key, record.Value)
		}
		if err := cluster.SetCursor(ctx, logName, cursorName, page.NextOffset); err != nil {
			return err
		}
		start = client.AtOffset(page.NextOffset)
	}
}
