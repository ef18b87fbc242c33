package ids

import (
	"crypto/rand"
	"encoding/hex"
)

// GenerateHexID returns byteCount random bytes in hexadecimal.
func GenerateHexID(byteCount int) string {
	id := make([]byte, byteCount)
	_, _ = rand.Read(id) // Documented never to fail.
	return hex.EncodeToString(id)
}
