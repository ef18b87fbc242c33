package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

const (
	// lineBatchBytes and lineBatchRecords limit one append of several lines. They are well below a node's default
	// limit.
	lineBatchBytes   = 128 << 10
	lineBatchRecords = 4096
	maxLineBytes     = weirv1.MaxMessageBytes / 2
)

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
			batch = nil
			batchBytes = 0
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
