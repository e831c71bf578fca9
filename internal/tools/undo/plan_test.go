package undo

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

func TestPutOfALeaderOfVersion2MayBeACursor(t *testing.T) {
	for _, test := range []struct {
		previous, value string
		expected        bool
	}{
		{previous: "5", value: "9", expected: true},
		{previous: "9.1.77", value: "9.2.77", expected: true},
		{previous: "", value: "10", expected: true},
		{previous: "9", value: "5"},
		{previous: "5", value: "11"},
		{previous: "Bern", value: "9"},
		{previous: "5", value: "Bern"},
		{previous: "", value: ""},
	} {
		event := client.Event{Type: client.EventPut, Previous: &client.KeyValue{Value: []byte(test.previous)}}
		event.Value, event.ModIndex = []byte(test.value), 10
		require.Equal(t, test.expected, mayBeCursor(&event), "%+v", test)
		event.Purpose = client.PurposePlain
		require.False(t, mayBeCursor(&event))
	}
}
