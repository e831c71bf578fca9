package undo

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/peerlogtest"
)

func TestKeyCreatedByAnUnknownWriterMayBeAJobOnACompactedLog(t *testing.T) {
	const logIndex = 10
	c := peerlogtest.Start(t, peerlogtest.Options{Voters: 1}).NewClient()
	for writer, expected := range map[string]bool{"": true, "producer": false} {
		plan := &Plan{steps: map[string]*Step{}, FirstIndex: logIndex, LastIndex: logIndex, IsClaimSearchPartial: true}
		job := client.KeyValue{Key: "job/1", ModIndex: logIndex}
		plan.addChange(&client.Event{Type: client.EventPut, KeyValue: job, Writer: writer})
		require.NoError(t, plan.findCompactedClaims(t.Context(), c, Selection{}, plan.ListSteps(), logIndex))
		require.Equal(t, expected, plan.steps[job.Key].IsClaimUnknown(), "writer %q", writer)
	}
}
