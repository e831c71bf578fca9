package etcdapi

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/delvane/peerlog/internal/format/protocol"
)

func TestOnlyAFullDiskIsEtcdsNoSpace(t *testing.T) {
	require.Equal(t, rpctypes.ErrNoSpace, rpctypes.Error(convertError(protocol.NewDiskFullError("voter-1"))))
	require.ErrorContains(t, convertError(protocol.Errorf(protocol.CodeQuotaExceeded, "leases")), "peerlog: leases")
}
