package sequencer

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/record"
)

// ErrMalformed means that a payload, key or state does not follow its format.
var ErrMalformed = errors.New("malformed sequencer data")

// Command says what an entry does.
type Command uint8

const (
	// CommandAppend stores a batch of records.
	CommandAppend Command = iota + 1
	// CommandSetCursor creates or moves a named cursor.
	CommandSetCursor
	// CommandDeleteCursor removes a named cursor.
	CommandDeleteCursor
	// CommandTrim removes the records below an offset.
	CommandTrim
	// CommandAdvanceTime only advances log time, so that an idle log expires its keys.
	CommandAdvanceTime
	// CommandSetProducerQuota sets the bytes of producer state above which the log evicts early.
	CommandSetProducerQuota
	// CommandShortenKeys makes all idempotency keys expire within a number of seconds.
	CommandShortenKeys
	// CommandInsertMarks adds offsets at which the log can be trimmed.
	CommandInsertMarks
	// CommandExpireKeys ends the idempotency keys below an offset.
	CommandExpireKeys
	// CommandExtendKeys raises the window of the live idempotency keys from the seconds in the operand's high 32 bits
	// to those in its low 32 bits.
	CommandExtendKeys
	// CommandBeginHistory upgrades a log, or begins its history after a forced recovery.
	CommandBeginHistory
	// CommandSetSettings changes the settings of an upgraded log.
	CommandSetSettings
	// CommandSeal seals the open segment.
	CommandSeal
	// CommandFileKeys moves idempotency keys of an upgraded log to key files.
	CommandFileKeys
	// CommandRecordUploads records how far the object store has the log.
	CommandRecordUploads
	commandLimit
)

// getPayloadVersion returns the version that introduced the command and flags, with which a payload is written.
func (c Command) getPayloadVersion(flags uint16) byte {
	isCursorCommand := c == CommandSetCursor || c == CommandDeleteCursor
	switch {
	case flags&(flagStartsSequence|flagCountsDeletion) != 0:
		return payloadVersion
	case c >= CommandBeginHistory, flags&(flagExtendedBody|flagKeySearch|flagKeyMatch|flagCompressed) != 0:
		return 4
	case flags&(flagBatchHash|flagKeepsOutcome|flagSetsRevision|flagRecordsKeyWindow) != 0, isCursorCommand && flags&flagProducer != 0,
		c == CommandInsertMarks, c == CommandExpireKeys, c == CommandExtendKeys:
		return 3
	case c <= CommandAdvanceTime && flags&flagCountsRecords == 0:
		return 1
	default:
		return 2
	}
}

// Payload layout, little endian. The optional sections follow the base in this order, then the body.
//
//	base      version u8, command u8, flags u16, recordCount u32, timestamp i64, stamp i64
//	key       hash [16], payloadHash u64, windowSeconds u32
//	producer  id u64, epoch u32, sequence u64, firstUnacknowledged u64, beginIndex u64
//	offset    u64: the expected offset of an append, or the operand of another command
//	identity  minTimestamp u64, maxTimestamp u64, lastRecordHash u32
//	batchHash u64: the hash of the body
//
// A KeySearch may follow the body.
const (
	payloadVersion = 5

	baseBytes      = 24
	keyBytes       = 28
	producerBytes  = 36
	offsetBytes    = 8
	identityBytes  = 20
	batchHashBytes = 8

	flagKey      = 1 << 0
	flagProducer = 1 << 1
	flagOffset   = 1 << 2
	// flagCountsRecords is Producer.CountsRecords. Its section is the identity.
	flagCountsRecords = 1 << 3
	flagBatchHash     = 1 << 4
	// flagKeepsOutcome is Producer.KeepsOutcome. It has no section.
	flagKeepsOutcome = 1 << 5
	// flagSetsRevision is Header.SetsRevision. It has no section.
	flagSetsRevision = 1 << 6
	// flagRecordsKeyWindow states that every live key has at least the window of this one; see RecordKeyWindow.
	flagRecordsKeyWindow = 1 << 7
	// flagExtendedBody marks a CommandTrim whose body is the total bytes below its offset, as a u64, and a
	// CommandSetCursor whose body is nameBytes u8, the name and the metadata.
	flagExtendedBody = 1 << 8
	// flagKeySearch and flagKeyMatch mark the parts of a KeySearch.
	flagKeySearch = 1 << 9
	flagKeyMatch  = 1 << 10
	// flagCompressed is Header.IsCompressed. It has no section.
	flagCompressed = 1 << 11
	// flagStartsSequence is Producer.StartsSequence. It has no section.
	flagStartsSequence = 1 << 12
	// flagCountsDeletion is Header.CountsDeletion. It has no section.
	flagCountsDeletion = 1 << 13
	knownFlags         = flagKey | flagProducer | flagOffset | flagCountsRecords | flagBatchHash | flagKeepsOutcome |
		flagSetsRevision | flagRecordsKeyWindow | flagExtendedBody | flagKeySearch | flagKeyMatch | flagCompressed |
		flagStartsSequence | flagCountsDeletion

	// MaxHeaderBytes is the most that AppendHeader and AttachKeySearch add. An append has no key if it has an identity.
	MaxHeaderBytes = baseBytes + keyBytes + producerBytes + offsetBytes + identityBytes + batchHashBytes
)

// Producer identifies one append of one client. The zero value means no deduplication.
type Producer struct {
	// ID is chosen at random by the client and is not zero.
	ID uint64
	// Epoch increases when the client abandons an append. A new epoch fences the earlier ones.
	Epoch uint32
	// Sequence numbers the appends of one epoch to one log, from ids.FirstSequence and without gaps. An append
	// that fails its condition or conflicts on its key consumes its number; one that gets busy does not.
	Sequence uint64
	// FirstUnacknowledged is the lowest sequence whose result the client still lacks. The log forgets
	// the results below it.
	FirstUnacknowledged uint64
	// BeginIndex is any commit index of the log that was known before the epoch's first append was
	// sent. Zero is valid until the log evicts its first producer.
	BeginIndex uint64
	// CountsRecords selects Kafka's numbering: Sequence is that of the append's first record, each record consumes one
	// number, and 0 follows 2^31-1. FirstUnacknowledged and BeginIndex are then zero.
	CountsRecords bool
	// KeepsOutcome makes the log remember whether the append stored its records or repeated a key, for OutcomeRetried.
	KeepsOutcome bool
	// StartsSequence lets a producer with CountsRecords, of which the log has never stored an append, begin at Sequence.
	// It needs ids.ClusterVersion5.
	StartsSequence bool
}

// KeyHash is the hash of an idempotency key. The zero value means no key.
type KeyHash [16]byte

// HashKey returns the first half of the SHA-256 of an idempotency key, or the zero hash if key is empty.
func HashKey(key string) KeyHash {
	if key == "" {
		return KeyHash{}
	}
	digest := sha256.Sum256([]byte(key))
	return KeyHash(digest[:])
}

// HashLegacyKey is HashKey for the entries before a log's upgrade entry. It does not resist chosen collisions.
func HashLegacyKey(key string) KeyHash {
	if key == "" {
		return KeyHash{}
	}
	return xxh3.HashString128(key).Bytes()
}

// Header is the part of an append that the client controls.
type Header struct {
	RecordCount       uint32
	Producer          Producer
	Key               KeyHash
	HasExpectedOffset bool
	// IsCompressed means that the body of an append is a record.Compressed. It needs ids.ClusterVersion4.
	IsCompressed bool
	// SetsRevision makes a CommandSetCursor give the cursor a revision.
	SetsRevision bool
	// CountsDeletion makes a CommandDeleteCursor of an upgraded log change ComputeUploadHash for good. It needs ids.ClusterVersion5.
	CountsDeletion bool
	ExpectedOffset uint64
	// Identity is set only with Producer.CountsRecords, which excludes a key and an expected offset.
	Identity BatchIdentity
}

// Payload is a decoded entry. Body aliases the entry's data.
type Payload struct {
	Header
	Command Command
	// Timestamp is the leader's wall clock in Unix nanoseconds. Records get Result.Timestamp instead.
	Timestamp int64
	// Body holds the encoded records of an append, or the further operands of another command.
	Body []byte

	stamp            time.Duration
	payloadHash      uint64
	batchHash        uint64
	keyWindowSeconds uint32
	recordsKeyWindow bool
	hasExtendedBody  bool
	// keySearch is the encoding of a KeySearch, or empty.
	keySearch []byte
}

// AppendHeader appends the header of an append to destination. The caller adds the encoded records.
func AppendHeader(destination []byte, header *Header) []byte {
	return appendHeader(destination, CommandAppend, header)
}

// EncodeSetCursor returns the payload that moves the cursor name to offset.
func EncodeSetCursor(name string, offset uint64) []byte {
	return EncodeCursorUpdate(name, &offset, Header{})
}

// EncodeDeleteCursor returns the payload that removes the cursor name.
func EncodeDeleteCursor(name string) []byte { return EncodeCursorUpdate(name, nil, Header{}) }

// EncodeCursorUpdate returns the payload that moves the cursor name to offset, or removes it if offset is nil. header
// may have Producer, SetsRevision and CountsDeletion.
func EncodeCursorUpdate(name string, offset *uint64, header Header) []byte {
	if offset == nil {
		return append(appendHeader(nil, CommandDeleteCursor, &Header{Producer: header.Producer, CountsDeletion: header.CountsDeletion}), name...)
	}
	header.HasExpectedOffset = true
	header.ExpectedOffset = *offset
	return append(appendHeader(nil, CommandSetCursor, &header), name...)
}

// EncodeSetCursorWithMetadata is EncodeCursorUpdate for a cursor that also gets metadata, of at most
// MaxCursorMetadataBytes. Metadata that is not empty needs ids.ClusterVersion4.
func EncodeSetCursorWithMetadata(name string, offset uint64, metadata string, header Header) []byte {
	if metadata == "" || len(name) > MaxCursorNameBytes {
		return EncodeCursorUpdate(name, &offset, header)
	}
	data := append(setFlag(EncodeCursorUpdate("", &offset, header), flagExtendedBody), byte(len(name)))
	return append(append(data, name...), metadata...)
}

// SplitCursor returns the name and the metadata of a cursor command. The name of a malformed one is empty.
func (p *Payload) SplitCursor() (name, metadata []byte) {
	if !p.hasExtendedBody {
		return p.Body, nil
	}
	if len(p.Body) == 0 || int(p.Body[0]) >= len(p.Body) {
		return nil, nil
	}
	nameEnd := 1 + int(p.Body[0])
	return p.Body[1:nameEnd], p.Body[nameEnd:]
}

// EncodeTrim returns the payload that removes the records below offset, which must be the first of an append or the
// log's next. Before the upgrade entry it may keep some of them.
func EncodeTrim(offset uint64) []byte { return EncodeControl(CommandTrim, offset) }

// EncodeMeasuredTrim is EncodeTrim for an upgraded log whose records below offset have totalBytes.
func EncodeMeasuredTrim(offset, totalBytes uint64) []byte {
	return binary.LittleEndian.AppendUint64(setFlag(EncodeTrim(offset), flagExtendedBody), totalBytes)
}

// setFlag adds a flag without a section to the payload in data, and returns data.
func setFlag(data []byte, flag uint16) []byte {
	flags := binary.LittleEndian.Uint16(data[2:]) | flag
	data[0] = Command(data[1]).getPayloadVersion(flags)
	binary.LittleEndian.PutUint16(data[2:], flags)
	return data
}

// NeedsUpgrade reports whether p has a format of ids.ClusterVersion4.
func (p *Payload) NeedsUpgrade() bool {
	return p.hasExtendedBody || p.IsCompressed || p.Command >= CommandBeginHistory
}

// EncodeControl returns the payload of a command that State.PlanMaintenance has planned.
func EncodeControl(command Command, operand uint64) []byte {
	return appendHeader(nil, command, &Header{HasExpectedOffset: operand != 0, ExpectedOffset: operand})
}

func appendHeader(data []byte, command Command, header *Header) []byte {
	var flags uint16
	if header.Key != (KeyHash{}) {
		flags |= flagKey
	}
	if header.Producer.ID != 0 {
		flags |= flagProducer
	}
	if header.Producer.CountsRecords {
		flags |= flagCountsRecords
	}
	if header.Producer.KeepsOutcome {
		flags |= flagKeepsOutcome
	}
	if header.Producer.StartsSequence {
		flags |= flagStartsSequence
	}
	if header.SetsRevision {
		flags |= flagSetsRevision
	}
	if header.CountsDeletion && command == CommandDeleteCursor {
		flags |= flagCountsDeletion
	}
	if header.IsCompressed {
		flags |= flagCompressed
	}
	if header.Identity.HasBatchHash {
		flags |= flagBatchHash
	}
	if header.HasExpectedOffset {
		flags |= flagOffset
	}
	order := binary.LittleEndian
	data = append(data, command.getPayloadVersion(flags), byte(command))
	data = order.AppendUint16(data, flags)
	data = order.AppendUint32(data, header.RecordCount)
	data = order.AppendUint64(order.AppendUint64(data, 0), 0)
	if flags&flagKey != 0 {
		data = append(data, header.Key[:]...)
		data = order.AppendUint32(order.AppendUint64(data, 0), 0)
	}
	if flags&flagProducer != 0 {
		data = order.AppendUint64(data, header.Producer.ID)
		data = order.AppendUint32(data, header.Producer.Epoch)
		data = order.AppendUint64(data, header.Producer.Sequence)
		data = order.AppendUint64(data, header.Producer.FirstUnacknowledged)
		data = order.AppendUint64(data, header.Producer.BeginIndex)
	}
	if flags&flagOffset != 0 {
		data = order.AppendUint64(data, header.ExpectedOffset)
	}
	if flags&flagCountsRecords != 0 {
		data = order.AppendUint64(data, header.Identity.MinTimestamp)
		data = order.AppendUint64(data, header.Identity.MaxTimestamp)
		data = order.AppendUint32(data, header.Identity.LastRecordHash)
	}
	if flags&flagBatchHash != 0 {
		data = order.AppendUint64(data, 0)
	}
	return data
}

// Decode fills p from data, without copying. It does not inspect the records.
func (p *Payload) Decode(data []byte) error {
	if len(data) < baseBytes {
		return fmt.Errorf("%w: payload has %d bytes, minimum is %d", ErrMalformed, len(data), baseBytes)
	}
	order := binary.LittleEndian
	command := Command(data[1])
	flags := order.Uint16(data[2:])
	isKnownCommand := command >= CommandAppend && command < commandLimit
	if !isKnownCommand || data[0] != command.getPayloadVersion(flags) || flags&^knownFlags != 0 {
		return fmt.Errorf("%w: unknown payload version=%d command=%d flags=%#x", ErrMalformed, data[0], command, flags)
	}
	headerBytes := baseBytes + int(flags&1)*keyBytes + int(flags>>1&1)*producerBytes + int(flags>>2&1)*offsetBytes +
		int(flags>>3&1)*identityBytes + int(flags>>4&1)*batchHashBytes + getKeySearchBytes(flags)
	if len(data) < headerBytes {
		return fmt.Errorf("%w: payload has %d bytes, its header needs %d", ErrMalformed, len(data), headerBytes)
	}
	// The fields are assigned one by one. A composite literal would be copied from the stack, which stalls the CPU.
	*p = Payload{}
	p.Command, p.RecordCount = command, order.Uint32(data[4:])
	p.Timestamp, p.stamp = int64(order.Uint64(data[8:])), time.Duration(order.Uint64(data[16:]))
	p.SetsRevision = flags&flagSetsRevision != 0
	p.CountsDeletion = flags&flagCountsDeletion != 0
	p.IsCompressed = flags&flagCompressed != 0
	p.hasExtendedBody = flags&flagExtendedBody != 0
	rest := data[baseBytes:]
	if flags&flagKey != 0 {
		p.Key, p.payloadHash, p.keyWindowSeconds = KeyHash(rest), order.Uint64(rest[16:]), order.Uint32(rest[24:])
		p.recordsKeyWindow = flags&flagRecordsKeyWindow != 0
		rest = rest[keyBytes:]
	}
	if flags&flagProducer != 0 {
		producer := &p.Producer
		producer.ID, producer.Epoch, producer.Sequence = order.Uint64(rest), order.Uint32(rest[8:]), order.Uint64(rest[12:])
		producer.FirstUnacknowledged, producer.BeginIndex = order.Uint64(rest[20:]), order.Uint64(rest[28:])
		producer.CountsRecords = flags&flagCountsRecords != 0
		producer.KeepsOutcome = flags&flagKeepsOutcome != 0
		producer.StartsSequence = flags&flagStartsSequence != 0
		rest = rest[producerBytes:]
	}
	if flags&flagOffset != 0 {
		p.HasExpectedOffset, p.ExpectedOffset = true, order.Uint64(rest)
		rest = rest[offsetBytes:]
	}
	if flags&flagCountsRecords != 0 {
		p.Identity.MinTimestamp = order.Uint64(rest)
		p.Identity.MaxTimestamp = order.Uint64(rest[8:])
		p.Identity.LastRecordHash = order.Uint32(rest[16:])
		rest = rest[identityBytes:]
	}
	if flags&flagBatchHash != 0 {
		p.Identity.HasBatchHash = true
		p.batchHash = order.Uint64(rest)
		rest = rest[batchHashBytes:]
	}
	bodyBytes := len(rest) - getKeySearchBytes(flags)
	p.Body, p.keySearch = rest[:bodyBytes], rest[bodyBytes:]
	return nil
}

// HasKey reports whether the append carries an idempotency key.
func (h *Header) HasKey() bool { return h.Key != KeyHash{} }

// SetKey replaces the idempotency key of p, which must have one, and that in data, from which p was decoded.
func (p *Payload) SetKey(data []byte, hash KeyHash) {
	p.Key = hash
	copy(data[baseBytes:], hash[:])
}

// Stamp writes the leader's clocks, the batch hash, and the window and payload hash of an idempotency key, into data,
// from which p was decoded. The leader calls it just before it proposes data. An upgraded log ignores keyWindow.
func (p *Payload) Stamp(data []byte, unixNanos int64, now, keyWindow time.Duration) {
	order := binary.LittleEndian
	order.PutUint64(data[8:], uint64(unixNanos))
	order.PutUint64(data[16:], uint64(now))
	if p.HasKey() {
		order.PutUint64(data[baseBytes+16:], p.hashRecords(xxh3.Hash))
		order.PutUint32(data[baseBytes+24:], roundUpToSeconds(keyWindow))
	}
	if p.Identity.HasBatchHash {
		order.PutUint64(data[len(data)-len(p.Body)-batchHashBytes:], p.hashBatch())
	}
}

// hashBatch returns a hash of the records that is not zero.
func (p *Payload) hashBatch() uint64 { return max(p.hashRecords(record.HashContents), 1) }

// hashRecords returns the hash of the records' uncompressed encoding, so that a retry matches however it is compressed. An
// append with an idempotency key has no producer timestamps, so one stored hash stands for both functions.
func (p *Payload) hashRecords(hashBody func([]byte) uint64) uint64 {
	if !p.IsCompressed {
		return hashBody(p.Body)
	}
	compressed, _ := record.DecodeCompressed(p.Body) // The node that received the append has built it.
	return compressed.ContentHash
}

// GetBatch returns the records of an append that was stored with result.
func (p *Payload) GetBatch(result Result) record.Batch {
	return record.Batch{
		Offset: result.Offset, Timestamp: result.Timestamp, RecordCount: p.RecordCount, IsCompressed: p.IsCompressed, Body: p.Body,
	}
}

func roundUpToSeconds(duration time.Duration) uint32 {
	return uint32((duration + time.Second - 1) / time.Second)
}
