package config

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

var shouldUpdateReference = flag.Bool("update", false, "rewrite the table in docs/settings.md")

// The table of settings is the last section of the page.
func TestSettingsReferenceMatchesTheFlags(t *testing.T) {
	const path, tableHeader = "../../../docs/settings.md", "| Setting | Default | Meaning |\n|---|---|---|\n"
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	introduction, _, _ := strings.Cut(string(content), tableHeader)
	expected := introduction + tableHeader
	new(Node).NewFlagSet().VisitAll(func(setting *pflag.Flag) {
		_, usage := pflag.UnquoteUsage(setting)
		defaultValue := ""
		if setting.DefValue != "" && setting.DefValue != "[]" {
			defaultValue = "`" + setting.DefValue + "`"
		}
		expected += fmt.Sprintf("| `%s` | %s | %s |\n", setting.Name, defaultValue, usage)
	})
	if *shouldUpdateReference {
		require.NoError(t, os.WriteFile(path, []byte(expected), 0o644))
		return
	}
	require.Equal(t, expected, string(content), "run: go test ./internal/app/config -update")
}
