package logqueue

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedOutputDropsWholeMessagesAndReportsTheirCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const messageBytes, messageCount = 1 << 10, 3000
		source, output := io.Pipe()
		var writer *Writer
		writer = NewWriter(output, func(messageCount int) { fmt.Fprintf(writer, "dropped %d\n", messageCount) })
		var expected strings.Builder
		const keptCount = 1 + limitBytes/messageBytes
		for index := range messageCount {
			message := fmt.Sprintf("%*d\n", messageBytes-1, index)
			_, err := io.WriteString(writer, message)
			require.NoError(t, err)
			synctest.Wait()
			if index < keptCount {
				expected.WriteString(message)
			}
		}
		startTime := time.Now()
		writer.Flush(time.Second)
		require.Equal(t, time.Second, time.Since(startTime))

		go func() {
			writer.Flush(time.Second)
			output.Close()
		}()
		actual, err := io.ReadAll(source)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf("%sdropped %d\n", &expected, messageCount-keptCount), string(actual))
	})
}
