package socket

import "golang.org/x/sys/unix"

// SetWakeUpThreshold makes a socket wake its reader only once it has thresholdBytes, a full receive window, an error or
// its end. A read that does not block still returns whatever has arrived. Lowering the threshold below the unread bytes
// wakes the reader. A failure only leaves the threshold as it was.
func SetWakeUpThreshold(descriptor uintptr, thresholdBytes int) {
	_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, thresholdBytes)
}
