package process

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
)

// Command describes how to run a program. The zero value runs BinaryPath.
type Command struct {
	Program, Directory, Stdin string
	// Environment is added to that of the test.
	Environment []string
}

// Run waits for the program. The error of a failure wraps that of package exec, and quotes the arguments and the output.
func (c Command) Run(ctx context.Context, arguments ...string) (stdout, stderr string, err error) {
	var stdoutBuffer, stderrBuffer strings.Builder
	command := exec.CommandContext(ctx, cmp.Or(c.Program, BinaryPath), arguments...)
	command.Dir = c.Directory
	command.Env = append(os.Environ(), c.Environment...)
	command.Stdin = strings.NewReader(c.Stdin)
	command.Stdout = &stdoutBuffer
	command.Stderr = &stderrBuffer
	err = command.Run()
	if err != nil {
		err = fmt.Errorf("%s: %w\nstdout: %s\nstderr: %s", command, err, &stdoutBuffer, &stderrBuffer)
	}
	return stdoutBuffer.String(), stderrBuffer.String(), err
}
