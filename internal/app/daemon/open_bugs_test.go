package daemon

import (
	"context"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/test/knownbug"
)

const panicVariable = "WEIR_TEST_PANIC"

func TestPanicEndsAProcessWhoseStderrIsFull(t *testing.T) {
	if os.Getenv(panicVariable) != "" {
		output := OpenLogOutput(os.Stderr, slog.LevelInfo, false)
		slog.Info(strings.Repeat("x", 512<<10)) // It exceeds the capacity of a pipe.
		output.Flush()
		panic("broken invariant")
	}
	t.Parallel()
	// runChild returns -1 if the child process is still running after timeout.
	runChild := func(stderr io.Writer, timeout time.Duration) (exitCode int) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), panicVariable+"=1")
		child.Stderr = stderr
		require.Error(t, child.Run())
		return child.ProcessState.ExitCode()
	}
	const panicExitCode = 2
	require.Equal(t, panicExitCode, runChild(io.Discard, time.Minute))

	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	exitCode := runChild(writer, logFlushTimeout+2*time.Second)
	knownbug.ExpectFailure(t, "blocked-panic", func(t require.TestingT) { require.Equal(t, panicExitCode, exitCode) })
}
