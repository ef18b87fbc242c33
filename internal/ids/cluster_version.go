package ids

// ClusterVersion selects the formats that nodes may replicate or send. It never decreases, and it rises only once every
// node supports the new value. It restricts writers only: a node may receive a format before it learns of its version.
type ClusterVersion uint32

// The cluster versions.
const (
	// ClusterVersion1 has the formats of v0.1.0.
	ClusterVersion1 ClusterVersion = 1
	// ClusterVersion2 has the formats of v0.2.0.
	ClusterVersion2 ClusterVersion = 2
	// ClusterVersion3 has the formats of v0.3.0.
	ClusterVersion3 ClusterVersion = 3
	// ClusterVersion4 has the formats of v0.4.0. A log uses them only after its committed upgrade entry.
	ClusterVersion4 ClusterVersion = 4
	// ClusterVersion5 has the formats of the release after v0.4.0.
	ClusterVersion5 ClusterVersion = 5
	// MaxClusterVersion is the highest version that this program supports. A new cluster starts at it.
	MaxClusterVersion = ClusterVersion5
	// MinRollingVersion is the lowest version whose cluster is upgraded one node at a time. See package migrate.
	MinRollingVersion = ClusterVersion3
)

// GetRequiredSupport returns the version that a node must support to run beside this program in a cluster at v.
func (v ClusterVersion) GetRequiredSupport() ClusterVersion {
	if v < MinRollingVersion {
		return MaxClusterVersion
	}
	return v
}
