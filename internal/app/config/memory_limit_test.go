package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDefaultMemoryLimitFollowsTheContainerOrTheMachine(t *testing.T) {
	for _, test := range []struct{ container, machine, expected ByteSize }{
		{container: 2 * GiB, machine: 64 * GiB, expected: 1792 * MiB},
		{container: 32 * GiB, machine: 64 * GiB, expected: 28 * GiB},
		{container: 128 * GiB, machine: 64 * GiB, expected: 4 * GiB},
		{container: 200 * MiB, machine: 64 * GiB, expected: 256 * MiB},
		{machine: 7900 * MiB, expected: 4 * GiB},
		{machine: 2*GiB + KiB, expected: 1280 * MiB},
		{expected: 4 * GiB},
	} {
		var settings Settings
		settings.NewFlagSet()
		settings.MemoryLimit = settings.chooseMemoryLimit(uint64(test.container), uint64(test.machine))
		require.Equal(t, test.expected, settings.MemoryLimit, "%+v", test)
		require.NoError(t, settings.Validate())
	}
}

func TestExplicitMemoryLimitIsKept(t *testing.T) {
	var settings Settings
	flags := settings.NewFlagSet()
	t.Setenv("WEIR_MEMORY_LIMIT", "300MiB")
	require.NoError(t, Load(flags))
	settings.FitMemoryLimit(flags)
	require.Equal(t, 300*MiB, settings.MemoryLimit)
}
