package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// Version 1 stored a digest so short that another payload could get the outcome.
func TestOutcomeOfAnotherShapeIsRefused(t *testing.T) {
	id := protocol.RequestID{Name: "name"}
	put := withID(id, makeTxn(makePut("t/a", "")))
	twoPuts := withID(id, makeTxn(makePut("t/a", ""), makePut("t/b", "")))
	response := newFixture(t).mustEvaluate(put)
	require.NoError(t, CheckOutcome(put, response))
	require.Equal(t, protocol.CodeRequestIDConflict, protocol.GetCode(CheckOutcome(twoPuts, response)))
}
