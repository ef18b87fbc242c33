package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
)

// printCatchUpRates reads each log from its start with one reader. The rate counts only the values.
func (b *benchmark) printCatchUpRates(logs ...*testLog) error {
	fmt.Println("| Catch-up read, MB/s of values | Go client | With ReuseRecords | Plain gRPC | HTTP | Command line |\n|---|---|---|---|---|---|")
	for _, log := range logs {
		fmt.Printf("| %d records of %d bytes |", log.recordCount, log.valueBytes)
		for _, readLog := range []func(*testLog) (int, error){
			func(log *testLog) (int, error) { return b.readWithClient(log, false) },
			func(log *testLog) (int, error) { return b.readWithClient(log, true) },
			b.readWithGRPC, b.readWithHTTP, b.readWithCommand,
		} {
			startTime := time.Now()
			count, err := readLog(log)
			if err != nil {
				return fmt.Errorf("read log %q: %w", log.name, err)
			}
			fmt.Printf(" %.0f |", float64(count*log.valueBytes)/1e6/time.Since(startTime).Seconds())
		}
		fmt.Println()
	}
	return nil
}

func (b *benchmark) readWithClient(log *testLog, reusesRecords bool) (count int, err error) {
	reader := b.client.NewReader(log.name, client.Position{})
	defer reader.Close()
	reader.ReuseRecords = reusesRecords
	for count < log.recordCount && err == nil {
		var records []client.StoredRecord
		records, err = reader.Next(b.ctx)
		count += len(records)
	}
	return count, err
}

func (b *benchmark) readWithGRPC(log *testLog) (count int, err error) {
	ctx, cancel := context.WithCancel(b.ctx)
	defer cancel()
	stream, err := log.service.Tail(ctx, &weirv1.TailRequest{Log: log.name})
	for count < log.recordCount && err == nil {
		var response *weirv1.TailResponse
		response, err = stream.Recv()
		count += len(response.GetRecords())
	}
	return count, err
}

// readWithHTTP decodes only the fields that follow a page's records. Decoding the records would measure the
// reader's JSON library, which is several times slower than the server.
func (b *benchmark) readWithHTTP(log *testLog) (count int, err error) {
	for count < log.recordCount {
		body, err := b.sendHTTP(http.MethodGet,
			fmt.Sprint(log.url, "/records?limit=65536&maxBytes=4194304&from=", count), "")
		if err != nil {
			return 0, err
		}
		var page struct {
			NextOffset int `json:",string"`
		}
		if err := json.Unmarshal(append([]byte("{"), body[bytes.LastIndexByte(body, ']')+len("],"):]...), &page); err != nil {
			return 0, err
		}
		count = page.NextOffset
	}
	return count, nil
}

func (b *benchmark) readWithCommand(log *testLog) (int, error) {
	return log.recordCount, b.runCommand("", "read", log.name)
}

func (b *benchmark) printLineAppend(log *testLog) error {
	var input strings.Builder
	for number := range b.lineCount {
		fmt.Fprintln(&input, "line", number)
	}
	startTime := time.Now()
	if err := b.runCommand(input.String(), "append", log.name); err != nil {
		return err
	}
	fmt.Printf("`weir append` of %d lines: %.2f s\n", b.lineCount, time.Since(startTime).Seconds())
	return nil
}
