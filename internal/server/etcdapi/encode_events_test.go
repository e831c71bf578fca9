package etcdapi

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

func TestEventEncodingEqualsProtobuf(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	newNumber := func() uint64 { return random.Uint64() >> random.IntN(80) }
	newKeyValue := func() record.KeyValue {
		return record.KeyValue{
			Key:         bytes.Repeat([]byte{'k'}, 1+random.IntN(200)),
			Value:       bytes.Repeat([]byte{byte(random.Int())}, random.IntN(2)*random.IntN(2*minSharedValueBytes)),
			CreateIndex: newNumber(), ModIndex: newNumber(), Version: newNumber(), Lease: int64(newNumber()),
		}
	}
	for range 300 {
		events, expected := make([]protocol.WatchEvent, 1+random.IntN(10)), &pb.WatchResponse{}
		for index := range events {
			event := &events[index]
			event.Kind, event.KeyValue = record.KindPut, newKeyValue()
			if random.IntN(2) == 0 {
				event.Previous = new(newKeyValue())
			}
			converted := &mvccpb.Event{Kv: convertKeyValue(&event.KeyValue), PrevKv: convertKeyValue(event.Previous)}
			if random.IntN(2) == 0 {
				event.Kind, converted.Type = record.KindDelete, mvccpb.Event_DELETE
			}
			expected.Events = append(expected.Events, converted)
		}
		expectedBytes, err := proto.Marshal(expected)
		require.NoError(t, err)
		encoder := encodeEvents(events)
		require.Equal(t, expectedBytes, append(encoder.buffers.Materialize(), encoder.tail...))
	}
}
