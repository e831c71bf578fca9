package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
)

func TestRepeatedUploadsApplyOnceAcrossTheRiseToVersion4(t *testing.T) {
	f := newOutboxFixture(t, version.V3)
	keys := []string{"van/a", "depot/denied", "van/b", "van/c"}
	batch := f.signPuts(1, 1, keys...)
	for index := range batch.Writes { // equal times leave only the sequence to tell a repetition from a later write
		batch.Writes[index].QueuedUnixMillis = f.nowUnixMillis
	}
	batch.SetLineages(0)
	f.signer.Sign(&batch)
	expected := []protocol.Code{0, protocol.CodePermissionDenied, 0, 0}

	require.Equal(t, expected[:3], f.upload(batch.Slice(0, 3)))
	_, state, err := f.evaluator.loadOutbox("van")
	require.NoError(t, err)
	require.Empty(t, state.current.Lineages, "a leader of version 3 cannot decode lineages")

	f.maxClusterVersions = map[identity.Key]version.Protocol{{1}: version.V4, {2}: version.V4}
	f.finishUpgrade()
	for range 2 {
		require.Equal(t, expected, f.upload(batch))
	}
	result, err := f.evaluateUpload(batch.OmitLineages(), f.leafKey)
	require.NoError(t, err)
	require.Zero(t, result.Frontier, "a leaf of version 3 cannot decode a frontier")
	for _, key := range []string{"van/a", "van/b", "van/c"} {
		require.EqualValues(t, 1, f.countPuts(key), key)
	}
}
