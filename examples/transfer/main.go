// Command transfer moves an amount between two account logs, exactly once.
//
// No append spans two logs. So one append to a log of transfers decides the transfer, and any process then writes its
// debit and its credit. Each step can be repeated. A reader can see the debit before the credit, but every transfer below
// the cursor "settlement" is in both accounts.
//
// The account logs must keep their records for as long as a transfer can be repeated. See ../README.md for the
// environment variables.
package main

import (
	"context"
	"encoding/json"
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
	cursorName = "settlement"
	pageSize   = 100
	retryDelay = 100 * time.Millisecond
)

// transfer is a record of the log of transfers. From and To are names of logs.
type transfer struct {
	ID     string `json:"id"`
	From   string `json:"from"`
	To     string `json:"to"`
	Amount int64  `json:"amount"`
}

func main() {
	if err := runExample(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func runExample(arguments []string) error {
	if len(arguments) != 5 {
		return errors.New("usage: go run ./examples/transfer TRANSFERS_LOG ID FROM_LOG TO_LOG AMOUNT")
	}
	amount, err := strconv.ParseInt(arguments[4], 10, 64)
	if err != nil {
		return err
	}
	cluster, err := environment.ConnectToCluster()
	if err != nil {
		return err
	}
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	request := transfer{ID: arguments[1], From: arguments[2], To: arguments[3], Amount: amount}
	if err := retryUntilDecided(ctx, func() error { return submitTransfer(ctx, cluster, arguments[0], request) }); err != nil {
		return err
	}
	// This also finishes the transfers of any process that has crashed.
	return retryUntilDecided(ctx, func() error { return settleTransfers(ctx, cluster, arguments[0]) })
}

func retryUntilDecided(ctx context.Context, attempt func() error) error {
	for {
		err := attempt()
		if isRetriable := errors.Is(err, client.ErrTimeout) || errors.Is(err, client.ErrBusy); !isRetriable || ctx.Err() != nil {
			return err
		}
		time.Sleep(retryDelay)
	}
}

// submitTransfer validates request first, because a stored transfer that cannot be settled stops the later ones.
func submitTransfer(ctx context.Context, cluster *client.Client, transfersLog string, request transfer) error {
	if request.ID == "" || request.Amount <= 0 || request.From == request.To {
		return fmt.Errorf("transfer %+v needs an ID, a positive amount and two accounts", request)
	}
	for _, account := range []string{request.From, request.To} {
		if _, err := cluster.LookupKey(ctx, account, []byte(request.ID), 1); err != nil {
			return err
		}
	}
	value, err := json.Marshal(request)
	if err != nil {
		return err
	}
	return appendOnce(ctx, cluster, transfersLog, request.ID, value)
}

// settleTransfers writes both parts of each transfer after the cursor. Any number of processes may run it at once.
func settleTransfers(ctx context.Context, cluster *client.Client, transfersLog string) error {
	var start client.Position
	if cursor, err := cluster.GetCursor(ctx, transfersLog, cursorName); err == nil {
		start = client.AtOffset(cursor.Offset)
	} else if !errors.Is(err, client.ErrNotFound) {
		return err
	}
	for {
		page, err := cluster.Read(ctx, transfersLog, start, pageSize)
		if err != nil || len(page.Records) == 0 {
			return err
		}
		for _, record := range page.Records {
			var stored transfer
			if err := json.Unmarshal(record.Value, &stored); err != nil {
				return fmt.Errorf("offset %d of %q: %w", record.Offset, transfersLog, err)
			}
			if err := appendOnce(ctx, cluster, stored.From, stored.ID, fmt.Append(nil, -stored.Amount)); err != nil {
				return err
			}
			if err := appendOnce(ctx, cluster, stored.To, stored.ID, fmt.Append(nil, stored.Amount)); err != nil {
				return err
			}
		}
		if err := cluster.SetCursor(ctx, transfersLog, cursorName, page.NextOffset); err != nil {
			return err
		}
		start = client.AtOffset(page.NextOffset)
	}
}

// appendOnce stores one record with the key id, however often and however late it is called. The lookup finds a record
// that is older than the idempotency window. The idempotency key excludes one that is stored after the lookup.
func appendOnce(ctx context.Context, cluster *client.Client, logName, id string, value []byte) error {
	existing, err := cluster.LookupKey(ctx, logName, []byte(id), 1)
	switch {
	case err != nil:
		return err
	case len(existing) == 0:
		_, err = cluster.AppendBatch(ctx, logName, client.Batch{IdempotencyKey: id, Records: []client.Record{{Key: []byte(id), Value: value}}})
		return err
	case string(existing[0].Value) != string(value):
		return fmt.Errorf("log %q has %s for the ID %q, expected %s", logName, existing[0].Value, id, value)
	default:
		return nil
	}
}
