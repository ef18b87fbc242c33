//go:build acceptance

package acceptance

import (
	"encoding/json"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/test/docs"
)

// requireDemoPasses runs an installed binary in an empty directory.
func requireDemoPasses(t *testing.T, installedPath string) {
	runner := commandRunner{t: t, directory: t.TempDir()}
	require.Regexp(t, `^weir v\d+\.\d+\.\d+`, runner.requireSuccess(installedPath, "version"))
	var result struct {
		VerifiedLogs int `json:"verified_logs"`
	}
	output := runner.requireSuccess(installedPath, "demo", "--json", "--duration=4s", "--logs=10", "--rate=1000")
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	require.Equal(t, 10, result.VerifiedLogs)
}

func findOneFile(t *testing.T, pathElements ...string) string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(pathElements...))
	require.NoError(t, err)
	require.Len(t, paths, 1, "pattern %v", pathElements)
	return paths[0]
}

// The package is extracted and not installed, so that the test leaves the machine unchanged.
func TestReleasePackages(t *testing.T) {
	outputDirectory := t.TempDir()
	rootDirectory := t.TempDir()
	runner := commandRunner{t: t, directory: outputDirectory}
	runner.requireSuccess(filepath.Join(repositoryDirectory, "packaging/release.sh"), ".", runtime.GOARCH)
	runner.requireSuccess("sha256sum", "--check", "SHA256SUMS")
	runner.requireSuccess("dpkg-deb", "--extract", findOneFile(t, outputDirectory, "*.deb"), rootDirectory)
	installedPath := filepath.Join(rootDirectory, "usr/bin/weir")
	requireDemoPasses(t, installedPath)
	require.FileExists(t, filepath.Join(rootDirectory, "usr/lib/systemd/system/weir.service"))
	docs.AssertLinksResolve(t, filepath.Join(rootDirectory, "usr/share/doc/weir"))

	var settings config.Node
	flags := settings.NewFlagSet()
	require.NoError(t, flags.Parse([]string{"--config", filepath.Join(rootDirectory, "etc/weir/weir.yaml")}))
	require.NoError(t, config.Load(flags))
	require.NoError(t, settings.Validate())

	completionPath := filepath.Join(rootDirectory, "usr/share/bash-completion/completions/weir")
	require.Contains(t, runner.requireSuccess("bash", "-c", `source "$0" && complete -p weir`, completionPath),
		"__start_weir")
	require.Contains(t, runner.requireSuccess(installedPath, "__complete", "log", "desc"), "describe")

	runner.requireSuccess("tar", "--extract", "--file", findOneFile(t, outputDirectory, "*.tar.gz"))
	runner.requireSuccess("cmp", findOneFile(t, outputDirectory, "weir_*", "weir"), installedPath)
}

// It installs the commit at HEAD, without the changes in the working tree.
func TestGoInstallFromLocalGitURL(t *testing.T) {
	repository := newRepositoryRunner(t, ".")
	commit := strings.TrimSpace(repository.requireSuccess("git", "rev-parse", "HEAD"))
	outputDirectory := t.TempDir()
	runner := commandRunner{t, t.TempDir(), []string{
		"GOBIN=" + outputDirectory, "GOPRIVATE=github.com/saltmarsh", "GIT_ALLOW_PROTOCOL=file", "GIT_CONFIG_COUNT=1",
		"GIT_CONFIG_KEY_0=url.file://" + repositoryDirectory + ".insteadOf", "GIT_CONFIG_VALUE_0=https://github.com/saltmarsh/weir",
		// These match packaging/release.sh, so that the two builds share their compiled dependencies.
		"CGO_ENABLED=0", "GOFLAGS=-trimpath",
	}}
	runner.requireSuccess("go", "install", "github.com/saltmarsh/weir/cmd/weir@"+commit)
	requireDemoPasses(t, filepath.Join(outputDirectory, "weir"))
}
