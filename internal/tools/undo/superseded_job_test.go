package undo

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

func TestClaimThatEndsWithNoWriterIsUnknown(t *testing.T) {
	const firstIndex = 10
	for end, expected := range map[deletion]bool{
		{logIndex: firstIndex}:                       true, // the first selected put may be the returned job
		{logIndex: firstIndex + 1}:                   true, // that put may have kept the job from returning
		{logIndex: firstIndex - 1}:                   false,
		{logIndex: firstIndex + 1, writer: "worker"}: false,
	} {
		step := &Step{Key: "job/1", firstIndex: firstIndex}
		step.recordClaimEnd(&client.KeyValue{CreateIndex: 5}, &end, false)
		require.Equal(t, expected, step.IsClaimUnknown(), "end %+v", end)
		require.Nil(t, step.Earlier)
	}
}
