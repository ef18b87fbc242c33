package budget

// DefaultMemoryBytes is the default memory limit of a node outside a container, on a machine of 8 GiB or more.
const DefaultMemoryBytes = 4 << 30

// Share is a part of the memory limit.
type Share uint8

// The shares. Each is described in the table below.
const (
	EntryCache Share = iota
	Undurable
	Uncommitted
	ExtraWriteBuffer
	KeptFrames
	Replicas
	WriteBuffer
	Keys
	KeyFilters
	Producers
	Cursors
	Catalog
	Backlog
	WALFrame
	WALLoads
	PeerQueues
	Inbox
	Fetches
	Backup
	ObjectCache
	RunningReads
	AnonymousRequests
	ReceivedRequests
	DecodedRequests
	HTTPBodies
	Responses
	Listings
	Tunnels
	ForwardedAppends
	GatewayReceivedRequests
	GatewayDecodedRequests
	ConsumerGroups
	// ShareCount is the number of shares.
	ShareCount
)

// The memory of one item of a share.
const (
	// IdleReplicaBytes includes the replica's store, and the entries of its manifest that stay in memory.
	IdleReplicaBytes = 9 << 10
	// CatalogEntryBytes is for a log with three replicas and a name of up to 16 bytes.
	CatalogEntryBytes = 416
)

// Objects whose number is limited. Each value is the part of the memory limit that one requires.
const (
	// BytesPerReplica keeps the replicas within the share Replicas.
	BytesPerReplica = 48 << 10
	// BytesPerLog is required on every node for each log, and keeps the catalog within the share Catalog.
	BytesPerLog = 4 << 10
	// BytesPerCall is for a client's call, which takes 10 KiB while it waits.
	BytesPerCall = 32 << 10
	// BytesPerConnection applies to each listener, and to the memory limit above BaseBytes.
	BytesPerConnection = 150 << 10
	// BaseBytes is what a node needs without any connection.
	BaseBytes = 64 << 20
)

// Kind says how a share gives memory back.
type Kind uint8

const (
	// Transient memory is freed when the work in progress ends, so refusing appends or requests frees it.
	Transient Kind = iota
	// Shrinkable shares get a lower limit under memory pressure.
	Shrinkable
	// Nested shares are a part of EntryCache, and add nothing to the sum.
	Nested
	// Retained memory is replicated state, which only expiry or an operator frees.
	Retained
)

// Definition is one row of the table.
type Definition struct {
	// The share is Numerator/Denominator of the memory limit.
	Numerator, Denominator int64
	Kind                   Kind
	Contents, AtLimit      string
}

var definitions = [ShareCount]Definition{
	EntryCache:        {9, 32, Shrinkable, "Entry cache", "Durable payloads are evicted, and read back from the WAL"},
	Undurable:         {1, 16, Nested, "Payloads that wait for the WAL", "Replicas withhold credit"},
	Uncommitted:       {1, 32, Nested, "Admitted appends; half as much may wait for credit", "`BUSY`"},
	ExtraWriteBuffer:  {3, 32, Nested, "What the write buffer borrows while the cache has room", "Apply waits"},
	KeptFrames:        {1, 16, Nested, "New records that wait for their upload, half of it on followers, in what the replicas leave", "They are read back from the disk"},
	Replicas:          {3, 16, Nested, "Replicas, with the newest entries of their manifests; older ones stay on disk", "New logs are refused"},
	WriteBuffer:       {1, 64, Shrinkable, "Write buffer of the segments", "Apply waits"},
	Keys:              {3, 64, Retained, "Recent idempotency keys", "A new key gets `BUSY`"},
	KeyFilters:        {17, 128, Retained, "Filters and indexes of key files; a twelfth is for keys that wait for their file", "New keys read the disk"},
	Producers:         {1, 16, Retained, "Producers and their results", "A new producer gets `BUSY`"},
	Cursors:           {1, 128, Retained, "Cursors", "A new cursor gets `BUSY`"},
	Catalog:           {13, 128, Retained, "The catalog", "New logs are refused"},
	Backlog:           {3, 64, Transient, "Metadata of the backlog, at 192 bytes per entry", "Replicas withhold credit"},
	WALFrame:          {3, 64, Transient, "One group commit, up to 64 MiB", "The rest waits for the next one"},
	WALLoads:          {1, 256, Transient, "Entries read back for followers, up to 16 MiB", "The follower waits"},
	PeerQueues:        {3, 128, Transient, "Unsent replication frames", "The leader waits for that peer"},
	Inbox:             {1, 128, Transient, "Received messages, up to 4 MiB for each shard and lane", "The peer waits"},
	Fetches:           {3, 256, Transient, "Ranges that are fetched from other nodes", "The next fetch waits"},
	Backup:            {3, 128, Transient, "Objects that are being uploaded", "The next upload waits"},
	ObjectCache:       {1, 64, Transient, "Blocks, indexes and listings of the object store, with their read-ahead", "The oldest are dropped"},
	RunningReads:      {1, 64, Transient, "Reads in progress", "The next read waits"},
	ReceivedRequests:  {3, 128, Transient, "Received gRPC requests", "Connections pause"},
	AnonymousRequests: {1, 128, Transient, "Bytes received without a credential, a third for each listener", "Connections pause"},
	DecodedRequests:   {3, 128, Transient, "Decoded requests", "A large request gets `BUSY`"},
	HTTPBodies:        {3, 256, Transient, "Large HTTP request bodies", "`BUSY`"},
	Responses:         {1, 64, Transient, "Read responses and append results", "Pages shrink, and later `BUSY`"},
	Listings:          {1, 128, Transient, "Statuses, routes and listings", "`BUSY` from twice that"},
	Tunnels:           {1, 128, Transient, "Clients' tunnels to other nodes", "A new tunnel is refused"},
	ForwardedAppends:  {1, 128, Transient, "Appends that an entry node forwards", "`BUSY`"},

	GatewayReceivedRequests: {1, 64, Transient, "Received Kafka requests", "Connections pause"},
	GatewayDecodedRequests:  {1, 64, Transient, "Decoded Kafka requests", "A large request is refused"},
	ConsumerGroups:          {1, 64, Transient, "Members of Kafka consumer groups", "A new member is refused"},
}

// Definition returns the share's row of the table.
func (s Share) Definition() Definition { return definitions[s] }

// ComputeBytes returns the size of the share on a node whose memory limit is memoryBytes.
func (s Share) ComputeBytes(memoryBytes int64) int64 {
	return memoryBytes / definitions[s].Denominator * definitions[s].Numerator
}
