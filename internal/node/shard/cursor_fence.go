package shard

import (
	"math/rand/v2"
	"strings"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
)

// maxFencingTokens bounds the tokens of one shard. The update of a cursor whose token was evicted is refused once.
const maxFencingTokens = 4096

// cursorFence keeps a delayed cursor update from overwriting a later one. An update is proposed only with the token
// that was issued in this term and since the cursor's last update, so nothing that began after its sender gave up can
// precede it in the log. Forgetting a token only refuses an update, so the tokens are neither replicated nor stored.
// See journal/late-requests.md. The zero value is ready, and only the shard uses it.
type cursorFence struct {
	tokens map[cursorKey]fencingToken
}

type cursorKey struct {
	log  ids.LogID
	name string
}

type fencingToken struct {
	term uint64
	// value is random and not zero.
	value uint64
}

// admitUpdate returns the token for the cursor's next update, or CONDITION_FAILED if expectedToken is neither nil nor
// current. The caller leads the log in term.
func (f *cursorFence) admitUpdate(key cursorKey, term uint64, expectedToken *uint64) (nextToken uint64, err error) {
	current, isFound := f.tokens[key]
	if !isFound || current.term != term {
		current = f.issueToken(key, term)
	}
	if expectedToken != nil && *expectedToken != current.value {
		refusal := weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
			"fencing_token=%d is not the current token of cursor %q", *expectedToken, key.name)
		refusal.FencingToken = current.value
		return 0, refusal
	}
	return f.issueToken(key, term).value, nil
}

func (f *cursorFence) issueToken(key cursorKey, term uint64) fencingToken {
	if f.tokens == nil {
		f.tokens = make(map[cursorKey]fencingToken)
	}
	if _, isFound := f.tokens[key]; !isFound && len(f.tokens) >= maxFencingTokens {
		for evicted := range f.tokens {
			delete(f.tokens, evicted)
			break
		}
	}
	token := fencingToken{term: term, value: rand.Uint64() | 1}
	key.name = strings.Clone(key.name) // The name may share the memory of its request.
	f.tokens[key] = token
	return token
}
