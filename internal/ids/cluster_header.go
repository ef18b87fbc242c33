package ids

// ClusterHeader is the gRPC metadata key with the cluster ID of a calling node.
const ClusterHeader = "weir-cluster-id"
