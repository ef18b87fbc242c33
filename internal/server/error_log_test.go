package server

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestErrorLogKeepsOneMessagePerIntervalAndCountsTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		errorLog := newErrorLog(slog.New(slog.NewTextHandler(&output, nil)))
		for range 200 {
			errorLog.Print("TLS handshake error")
		}
		time.Sleep(errorLogInterval)
		errorLog.Print("accept error")
		require.Regexp(t, `^.*"TLS handshake error" omitted_count=0\n.*"accept error" omitted_count=199\n$`, output.String())
	})
}
