package cluster

// LowDiskBytes is the free space below which a node is reported, and receives no more replicas.
const LowDiskBytes = 256 << 20
