package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

// v0.3.0 cannot decode a producer's timestamp, and does not know the setting.
func TestClusterVersion3HasOnlyLogAppendTime(t *testing.T) {
	state := new(catalog.State).Apply(&catalog.Delta{ClusterVersion: ids.ClusterVersion3})
	require.False(t, usesCreateTime(state, &catalog.Log{}))
	require.Equal(t, logAppendTime, *describeTimestampType(state, &catalog.Log{}).Value)
	_, err := parseTimestampType(state, new(createTime))
	require.Equal(t, kerr.InvalidConfig.Code, convertError(err))
	setting, err := parseTimestampType(state, new(logAppendTime))
	require.NoError(t, err)
	require.Nil(t, setting)
}
