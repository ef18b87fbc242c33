package server

import (
	"log"
	"log/slog"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

// errorLogInterval is the least time between two messages that clients can cause.
const errorLogInterval = 10 * time.Second

// newErrorLog returns the log of a library that writes a line for each failed connection or request.
func newErrorLog(logger *slog.Logger) *log.Logger {
	return log.New(&sampledWriter{logger: logger, warnings: rate.Sometimes{Interval: errorLogInterval}}, "", 0)
}

// sampledWriter logs one message per errorLogInterval. log.Logger serializes its writes.
type sampledWriter struct {
	logger       *slog.Logger
	warnings     rate.Sometimes
	omittedCount int
}

// Write implements io.Writer.
func (w *sampledWriter) Write(message []byte) (int, error) {
	w.omittedCount++
	w.warnings.Do(func() {
		w.logger.Warn(strings.TrimSpace(string(message)), "omitted_count", w.omittedCount-1)
		w.omittedCount = 0
	})
	return len(message), nil
}
