package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/storage/store"
)

func TestRetentionOrAReplicaExplainsTheStartOfAStore(t *testing.T) {
	now := time.Now()
	offsets := StoredOffsets{Extent: store.Extent{
		Start: store.Position{Byte: 1000, Offset: 7, Timestamp: now.Add(-time.Hour).UnixNano()},
		End:   store.Position{Byte: 1500, Offset: 9},
	}}
	for settings, expected := range map[catalog.Settings]uint64{
		{}: 7, {RetentionBytes: 501}: 7, {RetentionAge: 2 * time.Hour}: 7, {RetentionBytes: 500}: 0, {RetentionAge: time.Hour}: 0,
	} {
		require.Equal(t, expected, offsets.FindUnverifiedStart(settings, now), "settings=%+v", settings)
	}
	for trimmedOffset, expected := range map[uint64]uint64{6: 7, 7: 0} {
		trimmed := offsets
		trimmed.Trimmed = trimmedOffset
		require.Equal(t, expected, trimmed.FindUnverifiedStart(catalog.Settings{}, now), "trimmedOffset=%d", trimmedOffset)
	}
	offsets.Replica = 9
	require.Zero(t, offsets.FindUnverifiedStart(catalog.Settings{}, now))
}

func TestOnlyATrimExplainsTheStartOfAStoreThatObjectsMayPrecede(t *testing.T) {
	now := time.Now()
	offsets := StoredOffsets{MayHavePrefix: true, Extent: store.Extent{
		Start: store.Position{Byte: 1000, Offset: 7, Timestamp: now.Add(-time.Hour).UnixNano()},
		End:   store.Position{Byte: 1500, Offset: 9},
	}}
	settings := catalog.Settings{RetentionBytes: 500, RetentionAge: time.Hour}
	require.EqualValues(t, 7, offsets.FindUnverifiedStart(settings, now))
	offsets.Trimmed = 7
	require.Zero(t, offsets.FindUnverifiedStart(settings, now))
}
