package transport

import (
	"fmt"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/succession"
)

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
	StreamRaftControl StreamType = iota + 1 // on the control lane; Raft itself uses SendMessage
	StreamRaftAppend
	StreamFeed
	StreamRequest
	StreamWatch
	StreamBackup
	streamQuery      // address lookups and circuit requests
	StreamFleet      // status reports and probes
	StreamBackfill   // log entries that a snapshot skipped
	StreamTunnel     // a request stream that a voter passes on to the leader
	StreamTunnelExit // the voter's half of a StreamTunnel
	StreamLagNotice  // empty; the leader tells a voter that it is behind the quorum
	streamSuccession // an offer of successions, and the verdict on it
	StreamRecovery   // the requests of package recovery
	StreamComparison // one check of package comparison
	StreamLogSample  // one request of package confirmation
	StreamOutbox     // one request of a client to a leaf's outbox
	StreamUpload     // one upload of a leaf's outbox, through its upstream
	StreamEnrolment  // one request of package enrolapi
	StreamRenewal    // a request stream with only the renewals that a gateway passes on
	streamTypeCount
)

const (
	maxBatchFrameBytes    = 40 << 20 // a batch of 32 MiB and the entries sent with it
	maxResponseFrameBytes = 72 << 20 // a response of 64 MiB and its envelope
	maxOutboxFrameBytes   = 2 << 20  // a queued write of 1.5 MiB and its envelope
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
	minVersion    version.Protocol // 0 if every peer has the type
}

var streamTypes = [streamTypeCount]streamTypeInfo{
	StreamRaftControl: {
		name: "raft-control", lane: laneControl, maxStreams: 64,
		maxFrameBytes: 1 << 20, windowBytes: 1 << 20,
	},
	StreamRaftAppend: {
		name: "raft-append", lane: laneData, maxStreams: 64,
		maxFrameBytes: maxBatchFrameBytes, windowBytes: bulkWindowBytes,
	},
	StreamFeed: {
		name: "feed", lane: laneData, maxStreams: 64,
		maxFrameBytes: maxBatchFrameBytes, windowBytes: bulkWindowBytes,
	},
	StreamRequest: {
		name: "request", lane: laneData, maxStreams: 1024,
		maxFrameBytes: maxResponseFrameBytes, windowBytes: 8 << 20,
	},
	StreamWatch: {
		name: "watch", lane: laneData, maxStreams: 16384,
		maxFrameBytes: maxResponseFrameBytes, windowBytes: 2 << 20,
	},
	StreamBackup: {
		name: "backup", lane: laneData, maxStreams: 64, isPaced: true,
		maxFrameBytes: maxBatchFrameBytes, windowBytes: bulkWindowBytes,
	},
	streamQuery: {
		name: "query", lane: laneControl, maxStreams: 1024,
		maxFrameBytes: 8 << 10, windowBytes: 256 << 10,
	},
	StreamFleet: {
		name: "fleet", lane: laneData, maxStreams: 16,
		maxFrameBytes: 32 << 10, windowBytes: 256 << 10,
	},
	StreamBackfill: {
		name: "backfill", lane: laneData, maxStreams: 8, isPaced: true,
		maxFrameBytes: 32 << 10, windowBytes: bulkWindowBytes,
	},
	StreamTunnel: {
		name: "tunnel", lane: laneData, maxStreams: 16,
		maxFrameBytes: 64 << 10, windowBytes: 4 << 20,
	},
	StreamTunnelExit: {
		name: "tunnel-exit", lane: laneData, maxStreams: 16384,
		maxFrameBytes: 64 << 10, windowBytes: 4 << 20,
	},
	StreamLagNotice: {
		name: "lag-notice", lane: laneControl, maxStreams: 64,
		maxFrameBytes: 1 << 10, windowBytes: 64 << 10,
	},
	streamSuccession: {
		name: "succession", lane: laneControl, maxStreams: 4, minVersion: version.V3,
		maxFrameBytes: succession.MaxChainBytes, windowBytes: 2 * succession.MaxChainBytes,
	},
	StreamRecovery: {
		name: "recovery", lane: laneData, maxStreams: 8, minVersion: version.V3,
		maxFrameBytes: maxBatchFrameBytes, windowBytes: bulkWindowBytes,
	},
	StreamLogSample: {
		name: "log-sample", lane: laneControl, maxStreams: 8, minVersion: version.V3,
		maxFrameBytes: 8 << 10, windowBytes: 64 << 10,
	},
	StreamOutbox: {
		name: "outbox", lane: laneData, maxStreams: 64, minVersion: version.V3,
		maxFrameBytes: maxOutboxFrameBytes, windowBytes: 256 << 10,
	},
	StreamUpload: {
		name: "upload", lane: laneData, maxStreams: 4, minVersion: version.V3,
		maxFrameBytes: maxOutboxFrameBytes, windowBytes: 256 << 10,
	},
	StreamEnrolment: {
		name: "enrolment", lane: laneData, maxStreams: 1024, minVersion: version.V3,
		maxFrameBytes: maxHandshakeBytes, windowBytes: 64 << 10,
	},
	StreamRenewal: {
		name: "renewal", lane: laneControl, maxStreams: 4, minVersion: version.V4,
		maxFrameBytes: 1 << 20, windowBytes: 1 << 20,
	},
	StreamComparison: {
		name: "comparison", lane: laneData, maxStreams: 8, minVersion: version.V3,
		maxFrameBytes: 128 << 10, windowBytes: 256 << 10,
	},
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
