package main

import (
	"encoding/binary"
	"io"
	"os"
	"sync/atomic"

	"github.com/lni/dragonboat/v4/statemachine"
)

// fileStateMachine appends each entry, a batch of records of one size, to a file. It is the least work that a
// log on disk needs: it has no checksums, index or deduplication, and it cannot be reopened.
type fileStateMachine struct {
	file        *os.File
	recordBytes int64
	sizeBytes   atomic.Int64
	buffer      []byte
}

func (m *fileStateMachine) Open(<-chan struct{}) (uint64, error) { return 0, nil }

func (m *fileStateMachine) Update(entries []statemachine.Entry) ([]statemachine.Entry, error) {
	position := m.sizeBytes.Load()
	m.buffer = m.buffer[:0]
	for index := range entries {
		entry := &entries[index]
		entry.Result.Value = uint64((position + int64(len(m.buffer))) / m.recordBytes)
		m.buffer = append(m.buffer, entry.Cmd...)
	}
	writtenBytes, err := m.file.WriteAt(m.buffer, position)
	m.sizeBytes.Add(int64(writtenBytes))
	return entries, err
}

// Lookup returns the bytes from the int64 position in query.
func (m *fileStateMachine) Lookup(query any) (any, error) {
	position := query.(int64)
	contents := make([]byte, min(max(m.sizeBytes.Load()-position, 0), maxFramePayloadBytes))
	_, err := m.file.ReadAt(contents, position)
	return contents, err
}

func (m *fileStateMachine) Sync() error { return m.file.Sync() }

func (m *fileStateMachine) PrepareSnapshot() (any, error) { return m.sizeBytes.Load(), nil }

func (m *fileStateMachine) SaveSnapshot(sizeBytes any, writer io.Writer, _ <-chan struct{}) error {
	if err := binary.Write(writer, binary.LittleEndian, sizeBytes); err != nil {
		return err
	}
	_, err := io.Copy(writer, io.NewSectionReader(m.file, 0, sizeBytes.(int64)))
	return err
}

func (m *fileStateMachine) RecoverFromSnapshot(reader io.Reader, _ <-chan struct{}) error {
	var sizeBytes int64
	if err := binary.Read(reader, binary.LittleEndian, &sizeBytes); err != nil {
		return err
	}
	_, err := io.CopyN(io.NewOffsetWriter(m.file, 0), reader, sizeBytes)
	m.sizeBytes.Store(sizeBytes)
	return err
}

func (m *fileStateMachine) Close() error { return m.file.Close() }
