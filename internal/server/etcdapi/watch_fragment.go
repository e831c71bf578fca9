package etcdapi

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// fragment is the encoded events of one message. A watch encodes them before it waits for its turn on the
// stream, so that a client that does not read is noticed by the hold.
type fragment struct {
	eventEncoder
	hold *outgoingHold
}

// encodeFragments returns events as one fragment, or as several if the watch asked for fragments.
func (w *watchStream) encodeFragments(source *streamWatch, events []protocol.WatchEvent) (fragments []fragment) {
	start, size := 0, 0
	addFragment := func(end int) {
		hold := w.server.service.GetMemory().HoldEvents(w.caller.Key, size, w.conn.disconnect)
		fragments = append(fragments, fragment{
			eventEncoder: encodeEvents(events[start:end]), hold: newOutgoingHold(w.conn, hold),
		})
		start, size = end, 0
	}
	for index := range events {
		eventSize := getEventSize(&events[index])
		if source.request.Fragment && size+eventSize > w.server.config.MaxRequestBytes && index > start {
			addFragment(index)
		}
		size += eventSize
	}
	if len(events) > 0 {
		addFragment(len(events))
	}
	return fragments
}

// sendFragmentsLocked sends each fragment with the fields of last, which has no events. It takes over their holds.
func (w *watchStream) sendFragmentsLocked(fragments []fragment, last *pb.WatchResponse) error {
	isPartial := last.Fragment
	for index := range fragments {
		next := &fragments[index]
		last.Fragment = isPartial || index < len(fragments)-1
		tail, err := proto.MarshalOptions{}.MarshalAppend(next.tail, last) // fields may come in any order
		if err != nil {
			return err
		}
		message := &encodedMessage{buffers: append(next.buffers, w.server.codec.newHeldBuffer(tail, next.hold))}
		hold := next.hold
		next.hold = nil
		if err := w.stream.SendMsg(message); err != nil {
			hold.release()
			return err
		}
	}
	return nil
}
