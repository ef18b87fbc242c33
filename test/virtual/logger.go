package virtual

import (
	"bytes"
	"context"
	"flag"
	"io"
	"log/slog"
	"os"
	"testing"
	"time"
)

var streamsLogs = flag.Bool("node-logs", false, "print the messages of virtual nodes at once, not only after a failure")

// lingerDuration outlasts the sleeps of goroutines that no Close waits for. The bubble must end without any.
const lingerDuration = 3 * time.Minute

// newLogger must precede every cleanup that ends a user of the logger.
func newLogger(t *testing.T) *slog.Logger {
	var messages bytes.Buffer
	var output io.Writer = &messages
	if *streamsLogs {
		output = os.Stderr
	}
	t.Cleanup(func() {
		time.Sleep(lingerDuration)
		if t.Failed() {
			_, _ = messages.WriteTo(t.Output())
		}
	})
	return slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{ReplaceAttr: shortenTime}))
}

func shortenTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Value.Kind() == slog.KindTime {
		return slog.String(attribute.Key, attribute.Value.Time().Format("04:05.0000"))
	}
	return attribute
}

// processHandler discards what the goroutines of a process log after its end.
type processHandler struct {
	slog.Handler
	ended <-chan struct{}
}

func (h processHandler) Enabled(ctx context.Context, level slog.Level) bool {
	select {
	case <-h.ended:
		return false
	default:
		return h.Handler.Enabled(ctx, level)
	}
}

func (h processHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return processHandler{Handler: h.Handler.WithAttrs(attributes), ended: h.ended}
}
