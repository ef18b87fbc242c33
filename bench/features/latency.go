package main

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
)

const (
	pageRecords    = 100
	loadValueBytes = 1 << 10
	cursorName     = "reader"
	tableHeader    = "| Go client | Plain gRPC | HTTP | Command line |\n|---|---|---|---|---|\n"
)

// feature has one call for each interface, in the order of tableHeader.
type feature struct {
	name  string
	calls [4]func() error
}

func getError[Result any](_ Result, err error) error { return err }

// newAppendFeature returns appends of one record. Each of them advances log.nextOffset.
func (b *benchmark) newAppendFeature(name string, log *testLog, hasKey, hasCondition bool) feature {
	value := bytes.Repeat([]byte("v"), log.valueBytes)
	createOptions := func() (key string, expectedOffset *uint64) {
		if hasKey {
			key = rand.Text()
		}
		if hasCondition {
			expectedOffset = new(log.nextOffset)
		}
		log.nextOffset++
		return key, expectedOffset
	}
	return feature{name, [...]func() error{
		func() error {
			key, offset := createOptions()
			return getError(b.client.AppendBatch(b.ctx, log.name, client.Batch{
				Records: []client.Record{{Value: value}}, IdempotencyKey: key, ExpectedOffset: offset,
			}))
		},
		func() error {
			key, offset := createOptions()
			return getError(log.service.Append(b.ctx, &weirv1.AppendRequest{
				Log: log.name, Records: []*weirv1.Record{{Value: value}}, IdempotencyKey: key, ExpectedOffset: offset,
			}))
		},
		func() error {
			key, offset := createOptions()
			body := fmt.Sprintf(`{"records": [{"value": %q}], "idempotencyKey": %q`, base64.StdEncoding.EncodeToString(value), key)
			if offset != nil {
				body += fmt.Sprint(`, "expectedOffset": `, *offset)
			}
			return getError(b.sendHTTP(http.MethodPost, log.url+"/records", body+"}"))
		},
		func() error {
			key, offset := createOptions()
			arguments := []string{"append", log.name}
			if key != "" {
				arguments = append(arguments, "--idempotency-key="+key)
			}
			if offset != nil {
				arguments = append(arguments, fmt.Sprint("--expected-offset=", *offset))
			}
			return b.runCommand(string(value)+"\n", arguments...)
		},
	}}
}

func (b *benchmark) newLookupFeature(name string, log *testLog) feature {
	selectKey := func() string { return log.formatKey(log.selectOffset()) }
	return feature{name, [...]func() error{
		func() error {
			records, err := b.client.LookupKey(b.ctx, log.name, []byte(selectKey()), 0)
			if err == nil && len(records) < recordsPerKey {
				err = fmt.Errorf("the lookup returned %d records, expected %d", len(records), recordsPerKey)
			}
			return err
		},
		func() error {
			return getError(log.service.LookupKey(b.ctx, &weirv1.LookupKeyRequest{
				Log: log.name, Key: []byte(selectKey()),
			}))
		},
		func() error {
			return getError(b.sendHTTP(http.MethodGet,
				log.url+"/lookup?key="+base64.URLEncoding.EncodeToString([]byte(selectKey())), ""))
		},
		func() error { return b.runCommand("", "read", log.name, "--key", selectKey()) },
	}}
}

func (b *benchmark) listFeatures(log *testLog) []feature {
	recordsURL := fmt.Sprint(log.url, "/records?limit=", pageRecords)
	cursorURL := log.url + "/cursors/" + cursorName
	limitFlag := fmt.Sprint("--limit=", pageRecords)
	return []feature{
		b.newAppendFeature("Append", log, false, false),
		b.newAppendFeature("Append with an idempotency key", log, true, false),
		b.newAppendFeature("Conditional append", log, false, true),
		{"Read 100 from an offset", [...]func() error{
			func() error {
				return getError(b.client.Read(b.ctx, log.name, client.AtOffset(uint64(log.selectOffset())),
					pageRecords))
			},
			func() error {
				return getError(log.service.Read(b.ctx, &weirv1.ReadRequest{
					Log: log.name, From: new(uint64(log.selectOffset())), Limit: pageRecords,
				}))
			},
			func() error {
				return getError(b.sendHTTP(http.MethodGet, fmt.Sprint(recordsURL, "&from=", log.selectOffset()), ""))
			},
			func() error {
				return b.runCommand("", "read", log.name, limitFlag, fmt.Sprint("--from=", log.selectOffset()))
			},
		}},
		{"Read 100 from a time", [...]func() error{
			func() error {
				return getError(b.client.Read(b.ctx, log.name, client.AtTime(log.selectTime()), pageRecords))
			},
			func() error {
				return getError(log.service.Read(b.ctx, &weirv1.ReadRequest{
					Log: log.name, FromTimeUnixNanos: new(log.selectTime().UnixNano()), Limit: pageRecords,
				}))
			},
			func() error {
				return getError(b.sendHTTP(http.MethodGet,
					fmt.Sprint(recordsURL, "&fromTimeUnixNanos=", log.selectTime().UnixNano()), ""))
			},
			func() error {
				return b.runCommand("", "read", log.name, limitFlag,
					"--since="+log.selectTime().Format(time.RFC3339Nano))
			},
		}},
		b.newLookupFeature("Key lookup", log),
		{"Set a cursor", [...]func() error{
			func() error { return b.client.SetCursor(b.ctx, log.name, cursorName, 1) },
			func() error {
				return getError(log.service.SetCursor(b.ctx, &weirv1.SetCursorRequest{
					Log: log.name, Name: cursorName, Offset: 1,
				}))
			},
			func() error { return getError(b.sendHTTP(http.MethodPut, cursorURL, `{"offset": 1}`)) },
			func() error { return b.runCommand("", "cursor", "set", log.name, cursorName, "1") },
		}},
		{"Get a cursor", [...]func() error{
			func() error { return getError(b.client.GetCursor(b.ctx, log.name, cursorName)) },
			func() error {
				return getError(log.service.GetCursor(b.ctx, &weirv1.GetCursorRequest{Log: log.name, Name: cursorName}))
			},
			func() error { return getError(b.sendHTTP(http.MethodGet, cursorURL, "")) },
			func() error { return b.runCommand("", "cursor", "get", log.name, cursorName) },
		}},
	}
}

func (b *benchmark) printLatencies(log *testLog) error {
	fmt.Printf("| p50 / p99 in ms, %d records of %d bytes %s", log.recordCount, log.valueBytes, tableHeader)
	for _, measured := range b.listFeatures(log) {
		if err := b.printRow(measured); err != nil {
			return err
		}
	}
	return nil
}

// printRow runs each call of measured repeatedly, one at a time.
func (b *benchmark) printRow(measured feature) error {
	fmt.Printf("| %s |", measured.name)
	for column, call := range measured.calls {
		milliseconds := make([]float64, b.sampleCount)
		if column == len(measured.calls)-1 {
			milliseconds = milliseconds[:b.commandSampleCount]
		}
		for index := range milliseconds {
			startTime := time.Now()
			if err := call(); err != nil {
				return fmt.Errorf("%s, column %d: %w", measured.name, column+1, err)
			}
			milliseconds[index] = time.Since(startTime).Seconds() * 1000
		}
		slices.Sort(milliseconds)
		fmt.Printf(" %.2f / %.2f |", milliseconds[len(milliseconds)/2], milliseconds[len(milliseconds)*99/100])
	}
	fmt.Println()
	return nil
}

// appendAtRate offers keyed appends to log until isDone accepts their number, and waits for the results.
func (b *benchmark) appendAtRate(log *testLog, isDone func(count int) bool) error {
	value := make([]byte, loadValueBytes)
	startTime := time.Now()
	var pendingCount atomic.Int64
	var firstErr atomic.Pointer[error]
	for count := 0; !isDone(count) && b.ctx.Err() == nil; count++ {
		time.Sleep(time.Until(startTime.Add(time.Duration(count) * time.Second / time.Duration(b.loadRate))))
		pendingCount.Add(1)
		batch := client.Batch{Records: []client.Record{{Key: fmt.Append(nil, "load-", count), Value: value}}}
		b.client.AppendAsync(b.ctx, log.name, batch, func(_ client.AppendResult, err error) {
			if err != nil {
				firstErr.CompareAndSwap(nil, &err)
			}
			pendingCount.Add(-1)
		})
	}
	for pendingCount.Load() > 0 {
		time.Sleep(time.Millisecond)
	}
	if err := firstErr.Load(); err != nil {
		return fmt.Errorf("append to log %q: %w", log.name, *err)
	}
	return nil
}

func (b *benchmark) printStressedLookups(log *testLog) error {
	fmt.Printf("| Key lookup, p50 / p99 in ms, %d records %s", log.recordCount, tableHeader)
	var isMeasured atomic.Bool
	loadResult := make(chan error, 1)
	go func() { loadResult <- b.appendAtRate(log, func(int) bool { return isMeasured.Load() }) }()
	err := b.printRow(b.newLookupFeature(fmt.Sprintf("The log takes %d appends/s", b.loadRate), log))
	isMeasured.Store(true)
	if err := errors.Join(err, <-loadResult); err != nil {
		return err
	}
	for _, node := range b.cluster.Nodes {
		if err := b.runCommand("", "fault", "set", "--node", node.Name, "--apply-rate=1", "--log", log.name); err != nil {
			return err
		}
	}
	if err := b.appendAtRate(log, func(count int) bool { return count == b.unappliedCount }); err != nil {
		return err
	}
	return b.printRow(b.newLookupFeature(fmt.Sprintf("Apply is stopped, %d appends behind", b.unappliedCount), log))
}
