package blocking

import (
	"runtime"
	"syscall"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// A hung disk must not stop the garbage collector, and with it the heartbeats.
func TestWaitingCallLetsTheProcessRunAndKeepsItsBuffer(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var pipe [2]int
	require.NoError(t, syscall.Pipe(pipe[:]))
	defer func() { _, _ = syscall.Close(pipe[0]), syscall.Close(pipe[1]) }()
	received := make(chan byte)
	go func() {
		var buffer [1]byte
		_, _ = Call(syscall.SYS_READ, uintptr(pipe[0]), uintptr(unsafe.Pointer(&buffer[0])), 1, 0)
		received <- buffer[0]
	}()
	for range 3 {
		runtime.Gosched()
		runtime.GC()
	}
	_, err := syscall.Write(pipe[1], []byte{7})
	require.NoError(t, err)
	require.EqualValues(t, 7, <-received)
}
