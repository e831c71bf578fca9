package bench

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

func TestOverloadIsARefusalUnlessAWriteMayHaveApplied(t *testing.T) {
	var r recorder
	now := time.Now()
	r.startPhase(now, nil)
	r.recordLatencyLocked(false, now, client.ErrOverloaded) // a read has no outcome
	r.recordLatencyLocked(true, now, errors.Join(client.ErrOverloaded, client.ErrNotApplied))
	r.recordLatencyLocked(true, now, errors.Join(client.ErrOverloaded, client.ErrUnknownOutcome))
	require.EqualValues(t, 3, r.errorCount)
	require.EqualValues(t, 2, r.refusedCount)
	require.ErrorIs(t, r.firstError, client.ErrUnknownOutcome)
}
