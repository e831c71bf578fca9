package transport

import "fmt"

// lane selects one of the two connections to a peer.
type lane uint8

const (
	laneControl lane = iota // small messages that must never queue behind data
	laneData
	laneCount
)

func (l lane) String() string { return [laneCount]string{"control", "data"}[l] }

// StreamType is the purpose of a stream. The values are part of the wire format.
type StreamType uint8

// The stream types.
const (
	StreamRaftControl StreamType = iota + 1 // the one type on the control lane; Raft itself uses SendMessage
	StreamRaftAppend
	StreamFeed
	StreamRequest
	StreamWatch
	StreamBackup
	streamQuery // address lookups and circuit requests
	StreamFleet // status reports and probes
	streamTypeCount
)

const (
	maxBatchFrameBytes    = 40 << 20 // a batch of 32 MiB and the entries sent with it
	maxResponseFrameBytes = 72 << 20 // a response of 64 MiB and its envelope
	// A window of 16 MiB sustains 350 MB/s at a round trip of 45 ms. It costs
	// memory only while the reader is slower than the network.
	bulkWindowBytes = 16 << 20
	// maxLeafWindowBytes caps every window on a leaf: 25 MB/s at 80 ms.
	maxLeafWindowBytes = 2 << 20
)

type streamTypeInfo struct {
	name          string
	lane          lane
	maxFrameBytes int
	windowBytes   int
	maxStreams    int // inbound, per connection
	isPaced       bool
}

var streamTypes = [streamTypeCount]streamTypeInfo{
	StreamRaftControl: {"raft-control", laneControl, 1 << 20, 1 << 20, 64, false},
	StreamRaftAppend:  {"raft-append", laneData, maxBatchFrameBytes, bulkWindowBytes, 64, false},
	StreamFeed:        {"feed", laneData, maxBatchFrameBytes, bulkWindowBytes, 64, false},
	StreamRequest:     {"request", laneData, maxResponseFrameBytes, 8 << 20, 1024, false},
	StreamWatch:       {"watch", laneData, maxResponseFrameBytes, 2 << 20, 16384, false},
	StreamBackup:      {"backup", laneData, maxBatchFrameBytes, bulkWindowBytes, 64, true},
	streamQuery:       {"query", laneControl, 8 << 10, 256 << 10, 1024, false},
	StreamFleet:       {"fleet", laneData, 32 << 10, 256 << 10, 16, false},
}

func (t StreamType) isValid() bool { return t >= StreamRaftControl && t < streamTypeCount }

func (t StreamType) String() string {
	if !t.isValid() {
		return fmt.Sprintf("stream-type(%d)", uint8(t))
	}
	return streamTypes[t].name
}

// MaxFrameBytes returns the largest payload of a frame on a stream of type t.
func (t StreamType) MaxFrameBytes() int { return streamTypes[t].maxFrameBytes }
