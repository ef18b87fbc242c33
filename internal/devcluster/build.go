package devcluster

import (
	"context"
	"fmt"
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
