package devcluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// BuildBinary compiles the weir command into outputDirectory and returns the executable's path, for
// Options.Binary in tests. The working directory must be inside the weir module.
func BuildBinary(ctx context.Context, outputDirectory string, buildFlags ...string) (string, error) {
	path := filepath.Join(outputDirectory, "weir")
	arguments := append([]string{"build", "-buildvcs=false", "-o", path}, buildFlags...)
	arguments = append(arguments, "github.com/saltmarsh/weir/cmd/weir")
	if output, err := exec.CommandContext(ctx, "go", arguments...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
}

// RunWithBinary is the body of a TestMain. It builds the weir command in a temporary directory, stores its path
// in binaryPath, and returns the exit code of runTests.
func RunWithBinary(binaryPath *string, runTests func() int) (exitCode int) {
	outputDirectory, err := os.MkdirTemp("", "weir-binary-")
	if err == nil {
		defer os.RemoveAll(outputDirectory)
		*binaryPath, err = BuildBinary(context.Background(), outputDirectory)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return runTests()
}
