package main

import (
	"encoding/binary"
	"log"
	"os"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/saltmarsh/weir/internal/vfs"
)

const (
	recordBytes    = 1024
	blockRecords   = vfs.BlockBytes / recordBytes
	segmentRecords = 32 << 10
)

func alignUp(recordCount int) int {
	return (recordCount + blockRecords - 1) / blockRecords * blockRecords
}

func encodeRecord(record []byte, logIndex, offset int) {
	binary.LittleEndian.PutUint32(record[8:], uint32(logIndex))
	binary.LittleEndian.PutUint32(record[12:], uint32(offset))
	binary.LittleEndian.PutUint64(record, xxh3.Hash(record[8:recordBytes]))
}

func verifyRecord(record []byte, logIndex, offset int) {
	if binary.LittleEndian.Uint64(record) != xxh3.Hash(record[8:recordBytes]) ||
		binary.LittleEndian.Uint64(record[8:]) != uint64(offset)<<32|uint64(logIndex) {
		log.Fatalf("wrong record: logIndex=%d offset=%d", logIndex, offset)
	}
}

// createFile returns a file for direct I/O with space for recordCount records.
func createFile(directory string, recordCount int) *os.File {
	temporary, err := os.CreateTemp(directory, "segment")
	checkError(err)
	checkError(temporary.Close())
	file, err := os.OpenFile(temporary.Name(), os.O_RDWR|unix.O_DIRECT, 0)
	checkError(err)
	if recordCount > 0 {
		checkError(unix.Fallocate(int(file.Fd()), 0, 0, int64(recordCount*recordBytes)))
	}
	return file
}

func writeRecords(file *os.File, data []byte, slot int) {
	_, err := file.WriteAt(data, int64(slot*recordBytes))
	checkError(err)
	writtenBytes.Add(int64(len(data)))
}

func readRecords(file *os.File, data []byte, slot int) {
	_, err := file.ReadAt(data, int64(slot*recordBytes))
	checkError(err)
}

func syncFile(file *os.File) { checkError(unix.Fdatasync(int(file.Fd()))) }
