package fencing

import (
	"testing"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestRefusedOffsetOfAnUnusedNameIsNotAttributedToADeletedLog(t *testing.T) {
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		const unusedName = "refunds"
		survivor := f.Nodes[0]
		f.isolateAndRecover(survivor, catalogLog)
		f.createLog(survivor, unusedName, 1)
		f.appendValues(survivor, unusedName, "first")
		_, err := survivor.Logs.Read(f.newContext(callTimeout), &weirv1.ReadRequest{Log: unusedName, From: new(uint64(1))})
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, err)
		require.NotContains(t, err.Error(), "is from a deleted log")
		require.ErrorContains(t, err, `offset=1 is not from log "refunds"`)
	})
}
