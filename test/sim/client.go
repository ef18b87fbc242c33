package sim

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/record"
)

const (
	requestTimeout = 2 * time.Second
	requestIDBytes = 8
	recordKeyCount = 4
	cursorCount    = 3
	producerCount  = 3
)

// request is one attempt to append or read.
type request struct {
	id                    uint64
	host                  *host
	isComplete, isWritten bool
	result                replica.AppendResult
	// isRegistration means that the leader has asked the producer to begin anew, without a proposal.
	isRegistration bool
	// minimumIndex is what had been acknowledged when a read began.
	minimumIndex uint64
	// producer is the client's state, if the append has one.
	producer *sequencer.Producer
	// key is the key of an append's first record.
	key []byte
	// command is the payload of a cursor command.
	command []byte
}

func (r *request) hasSucceeded() bool { return r.isComplete && r.result.Code == replica.CodeOK }

func (s *simulation) runClients() {
	if !s.hasClients {
		return
	}
	log := s.logs[min(s.random.IntN(s.logCount), s.random.IntN(s.logCount))]
	if h := s.selectHost(log); h != nil && s.drawBoolean(0.25) {
		h.checkTail()
		s.submitRead(h)
	} else if h != nil && s.drawBoolean(0.05) {
		s.submitCursorCommand(h)
	} else if h != nil {
		for range choose(s, 1, 1, 1, 2, 3, 8) {
			s.submitAppend(h)
		}
		h.requestFlush()
	}
	s.schedule(s.drawDuration(2*s.requestInterval), s.runClients)
}

// selectHost usually returns a replica that considers itself the leader, which may be stale.
func (s *simulation) selectHost(log *logState) *host {
	hosts := log.listRunningHosts()
	leaders := slices.DeleteFunc(slices.Clone(hosts), func(h *host) bool { return h.core.Role() != raft.RoleLeader })
	if len(leaders) > 0 && s.drawBoolean(0.95) {
		hosts = leaders
	}
	if len(hosts) == 0 {
		return nil
	}
	return choose(s, hosts...)
}

func (s *simulation) addRequest(h *host) (*request, replica.Token) {
	r := &request{id: uint64(len(s.requests)), host: h, minimumIndex: h.log.acknowledgedIndex}
	s.requests = append(s.requests, r)
	return r, replica.Token{Owner: r}
}

func (s *simulation) submitRead(h *host) *request {
	r, token := s.addRequest(h)
	h.replica.ReadBarrier(h.Now()+requestTimeout, token)
	h.requestFlush()
	return r
}

func (s *simulation) submitCursorCommand(h *host) {
	r, token := s.addRequest(h)
	name := strconv.Itoa(s.random.IntN(cursorCount))
	r.command = choose(s, sequencer.EncodeSetCursor(name, h.log.state.NextOffset()), sequencer.EncodeDeleteCursor(name))
	h.replica.Propose(r.command, h.Now()+requestTimeout, token)
	h.requestFlush()
}

func (s *simulation) drawRecordKey() []byte { return []byte{byte(s.random.IntN(recordKeyCount))} }

// submitAppend proposes records whose first value begins with the request's ID. The caller requests the Flush.
func (s *simulation) submitAppend(h *host) *request {
	r, token := s.addRequest(h)
	header := sequencer.Header{RecordCount: uint32(1 + s.random.IntN(3))}
	switch kind := s.random.IntN(8); {
	case !s.hasClients:
	case kind == 0:
		header.Key = sequencer.HashKey(strconv.Itoa(s.random.IntN(20)))
	case kind == 1:
		header.HasExpectedOffset, header.ExpectedOffset = true, h.log.state.NextOffset()
	case kind <= 3:
		// Until its append is acknowledged, a producer repeats the same sequence number.
		r.producer = &h.log.producers[s.random.IntN(producerCount)]
		header.Producer = *r.producer
	}
	data := sequencer.AppendHeader(make([]byte, 0, s.limits.MaxEntryBytes), &header)
	r.key = s.drawRecordKey()
	value := make([]byte, requestIDBytes+s.random.IntN(choose(s, 16, maxPayloadBytes)))
	binary.LittleEndian.PutUint64(value, r.id)
	records := make([]record.Record, header.RecordCount)
	records[0] = record.Record{Key: r.key, Value: value}
	data = record.AppendBatch(data, records)
	h.replica.Propose(data, h.Now()+choose(s, requestTimeout, requestTimeout, requestTimeout/20), token)
	return r
}

// findRequest returns the request that proposed data, or nil if data is not an append.
func (s *simulation) findRequest(data []byte) *request {
	var payload sequencer.Payload
	if payload.Decode(data) != nil || payload.Command != sequencer.CommandAppend {
		return nil
	}
	records, err := record.DecodeBatch(payload.Body)
	if err != nil {
		s.failf("payload: %v", err)
	}
	return s.requests[binary.LittleEndian.Uint64(records[0].Value)]
}

func (h *host) completeRequest(token replica.Token, result replica.AppendResult) *request {
	r := token.Owner.(*request)
	if r.isComplete {
		h.failf("host contract: request=%d is answered twice", r.id)
	}
	r.isComplete = true
	r.result = result
	return r
}

func (h *host) CompleteAppend(token replica.Token, result replica.AppendResult) {
	r := h.completeRequest(token, result)
	h.checkRefusal(r)
	r.isRegistration = result.Result.Outcome == sequencer.OutcomeProducerExpired && !r.isWritten
	if r.isRegistration {
		return
	}
	switch result.Code {
	case replica.CodeOK:
		h.counters["acknowledged append"]++
		h.completed = append(h.completed, r)
	case replica.CodeBusy:
		h.counters["busy"]++
	case replica.CodeTimeout:
		h.counters["timeout"]++
	default:
	}
}

func (s *simulation) checkRefusal(r *request) {
	code := r.result.Code
	if r.isWritten && (r.isRegistration || (code != replica.CodeOK && code != replica.CodeTimeout)) {
		s.failf("I8: request=%d was refused with code=%d and stored", r.id, code)
	}
}

func (h *host) checkAcknowledgement(r *request) {
	index := r.result.Index
	if index > h.log.getCommitIndex() {
		h.failf("P3: request=%d is acknowledged at index=%d, committed=%d", r.id, index, h.log.getCommitIndex())
	}
	entry := &h.log.committed[index]
	isOwnEntry := h.findRequest(entry.Data) == r || (r.command != nil && bytes.Equal(entry.Data, r.command))
	if !isOwnEntry || entry.result != r.result.Result {
		h.failf("P1: request=%d is acknowledged at index=%d with result=%+v; the entry there has term=%d result=%+v",
			r.id, index, r.result.Result, entry.Term, entry.result)
	}
	h.log.acknowledgedIndex = max(h.log.acknowledgedIndex, index)
	if r.producer != nil && entry.result.Outcome == sequencer.OutcomeStored {
		r.producer.Sequence++
		r.producer.FirstUnacknowledged++
	}
}

func (h *host) CompleteRead(token replica.Token, result replica.ReadResult) {
	r := h.completeRequest(token, replica.AppendResult{Code: result.Code})
	if result.Code != replica.CodeOK {
		return
	}
	h.counters["read"]++
	if result.Index < r.minimumIndex {
		h.failf("P2: replica=%v serves a stale read at index=%d after index=%d was acknowledged",
			h.member.id, result.Index, r.minimumIndex)
	}
	h.log.acknowledgedIndex = max(h.log.acknowledgedIndex, result.Index)
}

// checkProgress requires every log to acknowledge an append and a read within progressTimeout.
func (s *simulation) checkProgress() {
	const retryInterval = 250 * time.Millisecond
	appends := make([][]*request, s.logCount)
	reads := make([][]*request, s.logCount)
	for deadline := s.now + progressTimeout; ; s.runUntil(s.now + retryInterval) {
		isComplete := true
		for i, log := range s.logs {
			if slices.ContainsFunc(appends[i], (*request).hasSucceeded) &&
				slices.ContainsFunc(reads[i], (*request).hasSucceeded) {
				continue
			}
			isComplete = false
			if s.now >= deadline {
				s.failf("P5: log=%d acknowledged no append and read within %v", log.id, progressTimeout)
			}
			// Only a leader is asked, since a request to a follower would make it look for one.
			if h := log.findLeader(); h != nil {
				appends[i], reads[i] = append(appends[i], s.submitAppend(h)), append(reads[i], s.submitRead(h))
			}
		}
		if isComplete {
			return
		}
	}
}
