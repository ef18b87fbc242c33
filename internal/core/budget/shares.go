package budget

// DefaultMemoryBytes is the default memory limit of a node.
const DefaultMemoryBytes = 1 << 30

// Share is a part of the memory limit.
type Share uint8

// The shares. Each is described in the table below.
const (
	EntryCache Share = iota
	Undurable
	Uncommitted
	ExtraWriteBuffer
	WriteBuffer
	Keys
	Producers
	Cursors
	Backlog
	WALFrame
	WALLoads
	PeerQueues
	Inbox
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

// Objects whose number is limited. Each value is the part of the memory limit that one requires. That is several times
// its own memory, which leaves the rest to the shares.
const (
	// BytesPerReplica is about six times the memory of an idle replica.
	BytesPerReplica = 48 << 10
	// BytesPerLog is required on every node for each log of the catalog.
	BytesPerLog = 1 << 10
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
	EntryCache:        {1, 4, Shrinkable, "Entry cache", "Durable payloads are evicted, and read back from the WAL"},
	Undurable:         {1, 16, Nested, "Payloads that wait for the WAL", "Replicas withhold credit"},
	Uncommitted:       {1, 16, Nested, "Admitted appends; half as much may wait for credit", "`BUSY`"},
	ExtraWriteBuffer:  {3, 32, Nested, "What the write buffer borrows while the cache has room", "Apply waits"},
	WriteBuffer:       {1, 32, Shrinkable, "Write buffer of the segments", "Apply waits"},
	Keys:              {5, 16, Retained, "Idempotency keys", "A new key gets `BUSY`"},
	Producers:         {1, 8, Retained, "Producers and their results", "A new producer gets `BUSY`"},
	Cursors:           {1, 32, Retained, "Cursors", "A new cursor gets `BUSY`"},
	Backlog:           {1, 4, Transient, "Metadata of the backlog, at 192 bytes per entry", "Replicas withhold credit"},
	WALFrame:          {1, 16, Transient, "One group commit, up to 64 MiB", "The rest waits for the next one"},
	WALLoads:          {1, 64, Transient, "Entries read back for followers, up to 16 MiB", "The follower waits"},
	PeerQueues:        {1, 16, Transient, "Unsent replication frames", "The leader waits for that peer"},
	Inbox:             {1, 256, Transient, "Received messages of each shard and lane, up to 4 MiB", "The peer waits"},
	RunningReads:      {1, 16, Transient, "Reads in progress", "The next read waits"},
	ReceivedRequests:  {1, 16, Transient, "Received gRPC requests", "Connections pause"},
	AnonymousRequests: {1, 64, Transient, "Bytes received without a credential, a third for each listener", "Connections pause"},
	DecodedRequests:   {1, 16, Transient, "Decoded requests", "A large request gets `BUSY`"},
	HTTPBodies:        {1, 32, Transient, "Large HTTP request bodies", "`BUSY`"},
	Responses:         {1, 32, Transient, "Read responses and append results", "Pages shrink, and later `BUSY`"},
	Listings:          {1, 32, Transient, "Statuses, routes and listings", "`BUSY` from twice that"},
	Tunnels:           {1, 32, Transient, "Clients' tunnels to other nodes", "A new tunnel is refused"},
	ForwardedAppends:  {1, 64, Transient, "Appends that an entry node forwards", "`BUSY`"},

	GatewayReceivedRequests: {1, 16, Transient, "Received Kafka requests", "Connections pause"},
	GatewayDecodedRequests:  {1, 32, Transient, "Decoded Kafka requests", "A large request is refused"},
	ConsumerGroups:          {1, 16, Transient, "Members of Kafka consumer groups", "A new member is refused"},
}

// Definition returns the share's row of the table.
func (s Share) Definition() Definition { return definitions[s] }

// ComputeBytes returns the size of the share on a node whose memory limit is memoryBytes.
func (s Share) ComputeBytes(memoryBytes int64) int64 {
	return memoryBytes / definitions[s].Denominator * definitions[s].Numerator
}
