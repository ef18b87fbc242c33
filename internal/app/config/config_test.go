package config

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// loadNode loads and validates settings from arguments, the environment and a file holding fileContent.
func loadNode(t *testing.T, fileContent string, arguments ...string) (Node, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "weir.yaml")
	require.NoError(t, os.WriteFile(path, []byte(fileContent), 0o600))
	var settings Node
	flags := settings.NewFlagSet()
	require.NoError(t, flags.Parse(append(arguments, "--config", path)))
	if err := Load(flags); err != nil {
		return settings, err
	}
	return settings, settings.Validate()
}

func TestDefaults(t *testing.T) {
	settings, err := loadNode(t, "")
	require.NoError(t, err)
	require.Equal(t, "127.0.0.1:7400", settings.Address)
	require.Equal(t, Settings{
		BacklogLimitBytes: 64 * MiB, BacklogLimitEntries: 100_000, MemoryLimit: 4 * GiB, MaxAppendBytes: MiB, SegmentBytes: 64 * MiB,
		LendAfter: 10 * time.Second, RepairAfter: 5 * time.Minute, ShutdownTimeout: 5 * time.Second,
		ObjectStore: ObjectStore{RestoreWindow: 7 * 24 * time.Hour}, LocalHistoryBytes: -1,
	}, settings.Settings)
}

func TestFlagOverridesEnvironmentOverridesFile(t *testing.T) {
	t.Setenv("WEIR_NAME", "environment")
	t.Setenv("WEIR_ZONE", "environment")
	settings, err := loadNode(t, "name: file\nzone: file\ndata-dir: file\n", "--name=flag")
	require.NoError(t, err)
	require.Equal(t, []string{"flag", "environment", "file"}, []string{
		settings.Name, settings.Zone, settings.DataDirectory,
	})
}

func TestFileAsEditorsSaveIt(t *testing.T) {
	settings, err := loadNode(t, "\ufeffMemory_Limit: 2 GiB\r\n\r\n# comment\r\nfault-injection: True\r\nlog-level: DEBUG\r\n"+
		"backlog-limit-bytes: 64MB\r\njoin:\r\n  - 127.0.0.1:1\r\n  - 127.0.0.1:2\r\n")
	require.NoError(t, err)
	require.Equal(t, 2*GiB, settings.MemoryLimit)
	require.Equal(t, ByteSize(64_000_000), settings.BacklogLimitBytes)
	require.True(t, settings.FaultInjection)
	require.Equal(t, slog.LevelDebug, settings.LogLevel)
	require.Equal(t, []string{"127.0.0.1:1", "127.0.0.1:2"}, settings.Join)
}

func TestFileWithDocumentMarkersAndYAML11Booleans(t *testing.T) {
	settings, err := loadNode(t, "---\nthrottle-writers: yes\nfault-injection: Off\nadvertise-host: 'fd00::1'\n---\n")
	require.NoError(t, err)
	require.True(t, settings.ThrottleWriters)
	require.False(t, settings.FaultInjection)
}

func TestInvalidSettingsNameTheCause(t *testing.T) {
	for fileContent, expectedMessage := range map[string]string{
		"zone: a\nmemory-limt: 1GiB":                     `line 2: unknown key "memory-limt"`,
		"zone: a\nZone: b":                               "name the same setting",
		"memory-limit: 1,5GB":                            `the comma in size "1,5GB" is ambiguous`,
		"memory-limit: much":                             `"much" is not a size`,
		"memory-limit: [1, 2]":                           `key "memory-limit"`,
		"{memory-limit: 256MiB, max-append-bytes: 4MiB}": "must be at least 256 times max-append-bytes",
		"memory-limit: 1MiB":                             "memory-limit=1MiB is below the minimum",
		"backlog-limit-bytes: 1MiB":                      "below the minimum 2MiB",
		"backlog-limit-entries: 0":                       "backlog-limit-entries=0",
		"max-append-bytes: 5MiB":                         "max-append-bytes=5MiB",
		"segment-bytes: 63KiB":                           "segment-bytes=63KiB must be between 64KiB and 1GiB",
		"repair-after: 0s":                               "repair-after=0s",
		"zone: a\n---\nname: b":                          "several YAML documents",
		"data-dir: ~/weir":                               "only a shell expands",
		"advertise-host: 10.0.0.1:7400":                  "without a port",
		"address: 7400":                                  "not HOST:PORT",
		"join: node1":                                    `"node1" is not HOST:PORT`,
		"http-address: 0.0.0.0:7402":                     "or else --insecure",
		"peer-address: node1.example:7401":               "or else --insecure",
		"address: ':7400'\ninsecure: true":               "set --advertise-host",
		"certs-dir: certs\ninsecure: true":               "exclude each other",
		"- a list instead of a mapping":                  "cannot unmarshal",
		"config: /another/configuration.yaml ":           `unknown key "config"`,
	} {
		_, err := loadNode(t, fileContent)
		require.ErrorContains(t, err, expectedMessage, "fileContent=%q", fileContent)
	}
}

func TestInvalidEnvironmentVariableIsNamed(t *testing.T) {
	t.Setenv("WEIR_REPAIR_AFTER", "soon")
	_, err := loadNode(t, "")
	require.ErrorContains(t, err, "WEIR_REPAIR_AFTER")
}

func TestCertificatesAllowAddressesBeyondLoopback(t *testing.T) {
	_, err := loadNode(t, "address: node1.example:7400\ncerts-dir: certs")
	require.NoError(t, err)
}

func TestAdvertisedAddress(t *testing.T) {
	settings, err := loadNode(t, "address: ':7400'\ninsecure: true\nadvertise-host: node1.example")
	require.NoError(t, err)
	require.Equal(t, "node1.example:7400", settings.AdvertisedAddress(settings.Address))
	require.Equal(t, "127.0.0.1:7402", settings.AdvertisedAddress(settings.HTTPAddress))
}

func TestFormatArgumentsReproducesSettings(t *testing.T) {
	var original, reproduced Settings
	flags := original.NewFlagSet()
	require.NoError(t, flags.Parse([]string{
		"--backlog-limit-bytes=2MiB", "--memory-limit=1234567891", "--repair-after=90s", "--fault-injection", "--log-level=warn",
	}))
	require.NoError(t, original.Validate())
	require.NoError(t, reproduced.NewFlagSet().Parse(FormatArguments(flags)))
	require.Equal(t, original, reproduced)
}
