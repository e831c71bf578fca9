package main

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/protocol"
)

func TestWriteIsRepeatedOnlyIfNoAttemptCanHaveApplied(t *testing.T) {
	for _, testCase := range []struct {
		requestID string
		cause     error
		code      protocol.Code
	}{
		{cause: client.ErrQuotaExceeded, code: protocol.CodeQuotaExceeded},
		{cause: client.ErrRequestIDExpired, code: protocol.CodeRequestIDExpired},
		{cause: client.ErrInvalidArgument, code: protocol.CodeInvalidArgument},
	} {
		countWrites := func(outcome error, code protocol.Code) (writeCount int) {
			in := &invocation{requestID: testCase.requestID}
			err := in.runWrite(func(client.RequestID) error {
				writeCount++
				return errors.Join(outcome, testCase.cause, protocol.Errorf(code, "injected failure"))
			})
			require.ErrorIs(t, err, testCase.cause)
			return writeCount
		}
		require.Equal(t, 1, countWrites(client.ErrUnknownOutcome, protocol.CodeUnknownOutcome), testCase.cause)
		if testCase.code == protocol.CodeRequestIDExpired {
			require.Equal(t, 2, countWrites(client.ErrUnknownOutcome, testCase.code))
			continue
		}
		require.Equal(t, 2, countWrites(client.ErrNotApplied, testCase.code), testCase.cause)
		// DeleteInSteps returns this if a later step is refused.
		require.Equal(t, 1, countWrites(client.ErrUnknownOutcome, testCase.code), testCase.cause)
	}
}
