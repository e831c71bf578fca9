package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
)

func TestMemberJoinsAgainOnlyAfterATemporaryError(t *testing.T) {
	for code, expected := range map[protocol.Code]bool{
		protocol.CodeQuotaExceeded:    true,
		protocol.CodeOverloaded:       true,
		protocol.CodeUnavailable:      true,
		protocol.CodeUnknownOutcome:   true,
		protocol.CodeCompacted:        false,
		protocol.CodePermissionDenied: false,
		protocol.CodeTooLarge:         false,
	} {
		require.Equal(t, expected, isResolvedByRejoining(convertError(protocol.Errorf(code, "refused"), true)), code)
	}
}
