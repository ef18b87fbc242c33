package keyfiles

// This file has the requests to the key files of another replica, and their answers. Integers are little-endian.

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/keyindex"
)

type requestKind uint8

const (
	// requestRanges is answered with the keyindex.Range of each file.
	requestRanges requestKind = iota + 1
	// requestFile is answered with the file of Offsets, from FileOffset on.
	requestFile
	// requestSearch continues with hashes. It is answered with the searched end as a u64, and an encoded sequencer.Key for each.
	requestSearch
	// requestVerification reports that a file has arrived damaged. Its answer is empty.
	requestVerification
	// requestState is answered with a stateAnswer, whatever the nonce and the term of the sender.
	requestState
)

// maxAnswerBytes bounds an answer other than a file.
const maxAnswerBytes = 4 << 20

var (
	errNoFiles   = errors.New("the node has no key files of this log and history")
	errMalformed = errors.New("malformed message about key files")
	byteOrder    = binary.LittleEndian
)

type requestHeader struct {
	Kind requestKind
	// Nonce and Term are those of the sender's replica.KeyFileState.
	Nonce, Term uint64
	Offsets     keyindex.Range
	FileOffset  int64
}

func (l *Log) encodeRequest(header requestHeader) []byte {
	state := l.getState()
	header.Nonce, header.Term = state.Nonce, state.Term
	request, _ := binary.Append(nil, byteOrder, header) // The header has a fixed size.
	return request
}

// fetchAnswer returns the whole answer to request.
func fetchAnswer(fetch Fetch, request []byte) (answer []byte, err error) {
	err = fetch(request, func(data []byte) error {
		if len(answer)+len(data) > maxAnswerBytes {
			return fmt.Errorf("%w: the answer exceeds %d bytes", errMalformed, maxAnswerBytes)
		}
		answer = append(answer, data...)
		return nil
	})
	return answer, err
}

func (l *Log) fetchRanges(fetch Fetch) ([]keyindex.Range, error) {
	answer, err := fetchAnswer(fetch, l.encodeRequest(requestHeader{Kind: requestRanges}))
	if err != nil {
		return nil, err
	}
	ranges := make([]keyindex.Range, len(answer)/binary.Size(keyindex.Range{}))
	_, err = binary.Decode(answer, byteOrder, ranges)
	return ranges, err
}

// searchPeers returns nil if no other replica has answered.
func (l *Log) searchPeers(ctx context.Context, required keyindex.Range, hashes []sequencer.KeyHash) (results searchResults) {
	l.manager.peerSearchCount.Add(1)
	request, _ := binary.Append(l.encodeRequest(requestHeader{Kind: requestSearch, Offsets: required}), byteOrder, hashes)
	// The caller waits for the local files after a failure.
	_ = l.manager.config.CallPeers(ctx, l.log, iosched.WAL, func(fetch Fetch) error {
		answer, err := fetchAnswer(fetch, request)
		if err != nil {
			return err
		}
		if len(answer) != 8+len(hashes)*sequencer.EncodedKeyBytes {
			return fmt.Errorf("%w: the answer for %d keys has %d bytes", errMalformed, len(hashes), len(answer))
		}
		keys := make([]sequencer.Key, len(hashes))
		for index := range keys {
			keys[index], _ = sequencer.DecodeKey(answer[8+index*sequencer.EncodedKeyBytes:]) // The length was checked.
		}
		results = buildResults(hashes, keys, byteOrder.Uint64(answer))
		return nil
	})
	return results
}

// OpenRequest returns the answer to the request of another replica of log.
func (m *Manager) OpenRequest(ctx context.Context, log ids.LogID, request []byte) (io.ReadCloser, error) {
	var header requestHeader
	headerBytes, err := binary.Decode(request, byteOrder, &header)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errMalformed, err)
	}
	l := m.FindLog(log)
	if l == nil {
		return nil, errNoFiles
	}
	// A forced recovery keeps the nonce, and the two histories may have other keys at the same offsets.
	set, state := l.set.Load(), l.getState()
	isSameHistory := state.Nonce == header.Nonce && raft.IsSameTermGeneration(state.Term, header.Term)
	if set == nil || state.Nonce == 0 || (!isSameHistory && header.Kind != requestState) {
		return nil, errNoFiles
	}
	var answer []byte
	switch header.Kind {
	case requestRanges:
		answer, err = binary.Append(nil, byteOrder, set.ListRanges())
	case requestFile:
		return l.openFile(ctx, set, &header)
	case requestSearch:
		answer, err = l.answerSearch(ctx, header.Offsets, request[headerBytes:])
	case requestState:
		answer, err = binary.Append(nil, byteOrder, stateAnswer{Nonce: state.Nonce, Term: state.Term, Floor: state.Floor, End: state.End})
	case requestVerification:
		l.requestVerification()
	default:
		err = fmt.Errorf("%w: unknown kind=%d", errMalformed, header.Kind)
	}
	return io.NopCloser(bytes.NewReader(answer)), err
}

func (l *Log) openFile(ctx context.Context, set *keyindex.Set, header *requestHeader) (io.ReadCloser, error) {
	export, err := set.ExportFile(ctx, iosched.Snapshot, header.Offsets)
	if errors.Is(err, keyindex.ErrCorrupt) {
		l.reportDamage(err)
	}
	if err != nil {
		return nil, err
	}
	export.SkipBytes(header.FileOffset)
	return export, nil
}

func (l *Log) answerSearch(ctx context.Context, required keyindex.Range, encodedHashes []byte) ([]byte, error) {
	hashes := make([]sequencer.KeyHash, len(encodedHashes)/len(sequencer.KeyHash{}))
	if _, err := binary.Decode(encodedHashes, byteOrder, hashes); err != nil || len(hashes) == 0 {
		return nil, fmt.Errorf("%w: a search has %d bytes of hashes", errMalformed, len(encodedHashes))
	}
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	results, err := l.searchFiles(ctx, required, hashes)
	if err != nil {
		return nil, err
	}
	answer := byteOrder.AppendUint64(nil, results[hashes[0]].End)
	for _, hash := range hashes {
		answer = sequencer.AppendKey(answer, new(results[hash].Match))
	}
	return answer, nil
}

func (l *Log) requestVerification() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.requestJob(&l.verifyJob, "verify", l.manager.mergeSlots, func(ctx context.Context, _ int) error {
		_, _ = l.Verify(ctx, iosched.Snapshot) // It has reported the damage.
		return nil
	})
}
