package shard

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func TestFencingTokenEndsWithTheNextUpdateOrTerm(t *testing.T) {
	var fence cursorFence
	key := cursorKey{log: 2, name: "ledger"}
	requireRefusal := func(term, token uint64) (currentToken uint64) {
		_, err := fence.admitUpdate(key, term, &token)
		require.Equal(t, weirv1.ErrorCode_ERROR_CODE_CONDITION_FAILED, weirv1.ExtractError(err).GetCode())
		return weirv1.ExtractError(err).FencingToken
	}
	requireAdmission := func(term uint64, token *uint64) (nextToken uint64) {
		nextToken, err := fence.admitUpdate(key, term, token)
		require.NoError(t, err)
		return nextToken
	}
	first := requireRefusal(1, 0)
	require.Equal(t, first, requireRefusal(1, 0), "a refusal must not replace the token")
	second := requireAdmission(1, &first)
	requireRefusal(1, first)
	third := requireAdmission(1, nil)
	requireRefusal(1, second)
	fourth := requireRefusal(3, third)
	requireAdmission(3, &fourth)
}

func TestFencingTokensAreBounded(t *testing.T) {
	var fence cursorFence
	for index := range 2 * maxFencingTokens {
		_, err := fence.admitUpdate(cursorKey{log: 2, name: strconv.Itoa(index)}, 1, nil)
		require.NoError(t, err)
	}
	require.Len(t, fence.tokens, maxFencingTokens)
}
