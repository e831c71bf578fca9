package kv

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLeasedBytesCountOnlyLeasedKeys(t *testing.T) {
	f, value := newFixture(t), strings.Repeat("x", 10_000)
	leased := makePut("leased", value)
	leased.Lease = f.grantWithKeys(adminKey)
	f.mustEvaluate(makeTxn(leased, makePut("permanent", value)))
	f.commit()
	leasedBytes, err := MeasureLeasedBytes(t.Context(), f.replica.Store)
	require.NoError(t, err)
	require.InDelta(t, len(value), leasedBytes, 100)
}
