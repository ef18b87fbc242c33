package daemon

import (
	"io"
	"log/slog"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"google.golang.org/grpc/grpclog"

	"github.com/saltmarsh/weir/internal/sys/logqueue"
)

// logFlushTimeout is how long an exiting process waits for its log output.
const logFlushTimeout = time.Second

// gRPC's logger is not synchronized, so it may be set only before any other use of gRPC.
func init() { grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, defaultErrorWriter{})) }

// defaultErrorWriter logs each write as an error of the current slog.Default.
type defaultErrorWriter struct{}

func (defaultErrorWriter) Write(message []byte) (int, error) {
	slog.Error(strings.TrimSpace(string(message)))
	return len(message), nil
}

// LogOutput is the only way from a node's process to its stderr. Nothing but Flush waits for it.
type LogOutput struct {
	// Writer takes text that is not a log record.
	io.Writer
	logger *slog.Logger
	queue  *logqueue.Writer
}

// OpenLogOutput sends the messages of the whole process to stderr, those of its libraries too. A process calls it once.
func OpenLogOutput(stderr io.Writer, level slog.Level, isJSON bool) *LogOutput {
	// Otherwise the Go runtime ends a process that writes to a stderr whose reader has left.
	signal.Ignore(syscall.SIGPIPE)
	output := &LogOutput{}
	output.queue = logqueue.NewWriter(stderr, func(messageCount int) {
		output.logger.Error("dropped log messages while stderr was blocked", "message_count", messageCount)
	})
	output.Writer = output.queue
	options := &slog.HandlerOptions{Level: level}
	output.logger = slog.New(slog.NewTextHandler(output, options))
	if isJSON {
		output.logger = slog.New(slog.NewJSONHandler(output, options))
	}
	slog.SetDefault(output.logger)
	return output
}

// Flush waits briefly for stderr to take the queued messages.
func (o *LogOutput) Flush() { o.queue.Flush(logFlushTimeout) }
