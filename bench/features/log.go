package main

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
)

const (
	appendTimeout  = time.Minute
	fillBatchBytes = 256 << 10
	// recordsPerKey is below a lookup's default limit, so every lookup searches the whole log.
	recordsPerKey = 10
)

// testLog is a filled log, with the addresses of its leader.
type testLog struct {
	name                    string
	recordCount, valueBytes int
	// The records' timestamps are between startTime and endTime.
	startTime, endTime time.Time
	nextOffset         uint64

	connection *grpc.ClientConn
	service    weirv1.LogServiceClient
	url        string
}

func (l *testLog) formatKey(offset int) string {
	return fmt.Sprint("key-", offset%max(l.recordCount/recordsPerKey, 1))
}

func (l *testLog) selectOffset() int { return rand.IntN(l.recordCount) }

func (l *testLog) selectTime() time.Time { return l.startTime.Add(rand.N(l.endTime.Sub(l.startTime))) }

func (b *benchmark) createLog(log *testLog) error {
	if _, err := b.client.Admin().CreateLogs(b.ctx, &weirv1.CreateLogsRequest{Names: []string{log.name}}); err != nil {
		return err
	}
	log.startTime = time.Now()
	value := bytes.Repeat([]byte("v"), log.valueBytes)
	var records []client.Record
	for offset := range log.recordCount {
		records = append(records, client.Record{Key: []byte(log.formatKey(offset)), Value: value})
		if len(records) >= min(fillBatchBytes/log.valueBytes, log.recordCount/100) || offset == log.recordCount-1 {
			if _, err := b.client.Append(b.ctx, log.name, records...); err != nil {
				return err
			}
			records = records[:0]
		}
	}
	log.endTime = time.Now()
	log.nextOffset = uint64(log.recordCount)
	for _, node := range b.cluster.Nodes {
		connection, err := grpc.NewClient(node.Address, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(weirv1.MaxMessageBytes)))
		if err != nil {
			return err
		}
		log.connection, log.service, log.url = connection, weirv1.NewLogServiceClient(connection), node.HTTPURL+"/v1/logs/"+log.name
		response, err := log.service.GetRoutes(b.ctx, &weirv1.GetRoutesRequest{Logs: []string{log.name}})
		if err == nil && response.Routes[0].LeaderAddress == node.Address {
			return nil
		}
		_ = connection.Close() // It fails only if the connection is already closed.
	}
	return errors.New("no node leads the log")
}

// sendHTTP returns the body of a successful response, which is valid until the next call.
func (b *benchmark) sendHTTP(method, url, body string) ([]byte, error) {
	request, err := http.NewRequestWithContext(b.ctx, method, url, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	b.httpBody.Reset()
	_, err = b.httpBody.ReadFrom(response.Body)
	content := b.httpBody.Bytes()
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s %s: %s: %s", method, url, response.Status, content)
	}
	return content, err
}

// runCommand runs the weir executable and discards its output.
func (b *benchmark) runCommand(input string, arguments ...string) error {
	command := exec.CommandContext(b.ctx, b.binary,
		append(arguments, "--servers="+strings.Join(b.cluster.Addresses(), ","))...)
	var diagnostics bytes.Buffer
	command.Stdin = strings.NewReader(input)
	command.Stderr = &diagnostics
	if err := command.Run(); err != nil {
		return fmt.Errorf("weir %v: %w: %s", arguments, err, &diagnostics)
	}
	return nil
}
