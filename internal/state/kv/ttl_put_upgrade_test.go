package kv

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
)

func TestTTLPutIsReplayedAcrossAnUpgrade(t *testing.T) {
	f := newFixtureAtVersion(t, version.V3)
	id := protocol.RequestID{Name: "put-1"}
	request := withID(id, makeTTLPut("first", 1, time.Hour))
	f.mustEvaluate(request)
	f.commit()

	// A leader of version 3, which may take over, hashes the lease too.
	digestOfVersion3 := PayloadDigest(sha256.Sum256(protocol.AppendRequestBody(nil, request)))
	var stored namedRequest
	isFound, err := readSystemValue(f.replica.Store, makeOutcomeKey(adminKey, id.Name), stored.decode)
	require.NoError(t, err)
	require.True(t, isFound)
	require.True(t, stored.hasDigest(&digestOfVersion3))

	f.maxClusterVersions = map[identity.Key]version.Protocol{{1}: version.V4, {2}: version.V4, {3}: version.V4}
	f.evaluator.RaiseClusterVersion()
	f.commit()
	require.Equal(t, version.V4, f.evaluator.ClusterVersion())
	require.True(t, f.mustEvaluate(request).IsReplay)
	f.requireRefusal(protocol.CodeRequestIDConflict, withID(id, makeTTLPut("first", 1, time.Minute)))
}
