package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestArchiveRequestToAnOlderNodeAsksForAnUpgrade(t *testing.T) {
	for _, message := range []string{"request has the unknown kind 40", "decode backup request: unknown message type 9"} {
		err := ConvertArchiveRefusal(Errorf(CodeInvalidArgument, "%s", message))
		require.Equal(t, CodeUnsupported, GetCode(err))
		require.ErrorContains(t, err, "upgrade")
	}
	other := Errorf(CodeInvalidArgument, `no archive "records" is registered`)
	require.Same(t, other, ConvertArchiveRefusal(other))
	require.NoError(t, ConvertArchiveRefusal(nil))
}
