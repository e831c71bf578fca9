package etcdapi_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

// A leader of version 2 would accept the write, so the refusal must need no leader.
func TestLeafItselfRefusesTheScopeOfAnotherLeaf(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Options{Voters: 1, Leaves: 1})
	leaf := dial(t, cluster.FindByName("leaf-1"))
	cluster.FindByName("voter-1").Kill()
	ctx := metadata.AppendToOutgoingContext(newContext(t), "request-id", "put-1;scope=leaf-2")
	err := leaf.put(ctx, "truck/1/route", 1)
	require.Equal(t, codes.InvalidArgument, status.Code(err), err)
	require.ErrorContains(t, err, `which leaf "leaf-1" may not use`)
}
