package ids

// ClusterHeader is the gRPC metadata key with the cluster ID of a calling node or client.
const ClusterHeader = "weir-cluster-id"
