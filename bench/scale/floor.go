//go:build linux

package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A floor connection begins with one line that lists the addresses to relay to. A server with an empty list
// is a follower. Each request is floorRequestBytes long, and each answer is one byte.
const (
	floorRequestBytes  = 1024
	floorFollowerCount = 2
	floorBlockBytes    = 4096
	floorFileBytes     = 4 << 20
	floorTimeout       = 30 * time.Second
)

// syncedFile is overwritten in a cycle, as the WAL's segments are, so that a sync changes no metadata.
type syncedFile struct {
	mutex    sync.Mutex
	file     *os.File
	position int64
	block    [floorBlockBytes]byte
}

func (f *syncedFile) writeAndSync(data []byte) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	copy(f.block[:], data)
	f.position = (f.position + floorBlockBytes) % floorFileBytes
	if _, err := f.file.WriteAt(f.block[:], f.position); err != nil {
		return err
	}
	return syscall.Fdatasync(int(f.file.Fd()))
}

// close waits for a running sync, whose descriptor must not be reused meanwhile.
func (f *syncedFile) close() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	_ = f.file.Close()
}

// serveFloor answers connections until ctx ends. An error on one connection closes it, which fails its client.
func serveFloor(ctx context.Context, listener net.Listener, directory string) error {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	file, err := os.CreateTemp(directory, "floor-")
	if err != nil {
		return err
	}
	disk := &syncedFile{file: file}
	defer disk.close()
	err = os.Remove(file.Name())
	// Writing block by block keeps the page cache from using large pages, which a sync writes whole.
	for written := 0; written < floorFileBytes && err == nil; written += floorBlockBytes {
		_, err = file.Write(make([]byte, floorBlockBytes))
	}
	err = errors.Join(err, file.Sync())
	if err != nil {
		return err
	}
	for {
		connection, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		go func() {
			defer connection.Close()
			if err := answerRequests(connection, disk); !errors.Is(err, io.EOF) {
				fmt.Fprintf(os.Stderr, "connection from %v: %v\n", connection.RemoteAddr(), err)
			}
		}()
	}
}

func answerRequests(connection net.Conn, disk *syncedFile) error {
	reader := bufio.NewReader(connection)
	line, err := reader.ReadSlice('\n')
	if err != nil {
		return err
	}
	var followers []net.Conn
	for address := range strings.FieldsSeq(string(line)) {
		follower, err := dialFloorServer(address, nil)
		if err != nil {
			return err
		}
		defer follower.Close()
		followers = append(followers, follower)
	}
	for request := make([]byte, floorRequestBytes); err == nil; {
		_, err = io.ReadFull(reader, request)
		if err != nil {
			break
		}
		if len(followers) > 0 {
			err = relayRequest(connection, followers, request)
		} else {
			err = disk.writeAndSync(request)
			if err == nil {
				_, err = connection.Write(request[:1])
			}
		}
	}
	return err
}

// relayRequest answers client as soon as one follower has, and returns once all have.
func relayRequest(client net.Conn, followers []net.Conn, request []byte) error {
	results := make(chan error, len(followers))
	for _, follower := range followers {
		go func() { results <- exchangeRequest(follower, request) }()
	}
	err := <-results
	if err == nil {
		_, err = client.Write(request[:1])
	}
	for range followers[1:] {
		err = errors.Join(err, <-results)
	}
	return err
}

func dialFloorServer(address string, followers []string) (net.Conn, error) {
	connection, err := net.DialTimeout("tcp", address, floorTimeout)
	if err != nil {
		return nil, err
	}
	if _, err := fmt.Fprintln(connection, strings.Join(followers, " ")); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}

func exchangeRequest(connection net.Conn, request []byte) error {
	err := connection.SetDeadline(time.Now().Add(floorTimeout))
	if err == nil {
		_, err = connection.Write(request)
	}
	if err == nil {
		_, err = io.ReadFull(connection, make([]byte, 1))
	}
	if err != nil {
		return fmt.Errorf("request to %v: %w", connection.RemoteAddr(), err)
	}
	return nil
}

// measureFloor sends one request at a time to the servers in rotation, and returns the sorted latencies.
func measureFloor(addresses []string, duration, interval time.Duration) ([]time.Duration, error) {
	request := make([]byte, floorRequestBytes)
	cycle := slices.Concat(addresses, addresses)
	leaders := make([]net.Conn, len(addresses))
	for index, address := range addresses {
		leader, err := dialFloorServer(address, cycle[index+1:][:floorFollowerCount])
		if err != nil {
			return nil, err
		}
		defer leader.Close()
		// The first request waits for the leader's connections.
		if err := exchangeRequest(leader, request); err != nil {
			return nil, err
		}
		leaders[index] = leader
	}
	var latencies []time.Duration
	for endTime := time.Now().Add(duration); len(latencies) == 0 || time.Now().Before(endTime); time.Sleep(interval) {
		startTime := time.Now()
		if err := exchangeRequest(leaders[len(latencies)%len(leaders)], request); err != nil {
			return nil, err
		}
		latencies = append(latencies, time.Since(startTime))
	}
	slices.Sort(latencies)
	return latencies, nil
}
