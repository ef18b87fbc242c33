package config

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestValuesAreNormalizedOrRefusedWithTheirCause(t *testing.T) {
	for _, testCase := range []struct{ flagName, text, expectedValue, expectedError string }{
		{"repair-after", "90d", "2160h0m0s", ""},
		{"repair-after", "1.5D", "36h0m0s", ""},
		{"repair-after", " 1 h 30 m", "1h30m0s", ""},
		{"repair-after", "500MS", "500ms", ""},
		{"repair-after", "1 5m", "", "not a duration"},
		{"repair-after", "90", "", "with a unit"},
		{"repair-after", "200000d", "", "below 292 years"},
		{"repair-after", "6M", "", "ambiguous"},
		{"fault-injection", "Yes", "true", ""},
		{"fault-injection", "off", "false", ""},
		{"fault-injection", "1", "true", ""},
		{"fault-injection", "maybe", "", "neither true nor false"},
		{"memory-limit", "1.5GiB", "1536MiB", ""},
		{"memory-limit", "1.000", "", "decimal point"},
		{"log-level", "WARNING", "WARN", ""},
		{"backlog-limit-entries", "99999999999999999999", "", "out of range"},
		{"data-dir", "/srv/costs in $", "/srv/costs in $", ""},
		{"data-dir", "~/weir", "", "contains ~"},
		{"data-dir", "/srv/$(POD_NAME)", "", "contains $(POD_NAME)"},
		{"certs-dir", "$HOME/certs", "", "contains $HOME"},
	} {
		flags := new(Node).NewFlagSet()
		NormalizeValues(flags)
		err := flags.Set(testCase.flagName, testCase.text)
		if testCase.expectedError != "" {
			assert.ErrorContains(t, err, testCase.expectedError, testCase.text)
			continue
		}
		assert.NoError(t, err)
		assert.Equal(t, testCase.expectedValue, flags.Lookup(testCase.flagName).Value.String())
	}
}
