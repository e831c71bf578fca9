package comparison

import (
	"fmt"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/storage/store"
)

// The frame types of a check, in their order. Numbers are varints, and keys have a length prefix.
const (
	messageRange    uint8 = iota + 1 // is first pass | is system space | start | end, which is empty if unbounded
	messagePrepared                  // Raft index
	messageTarget                    // Raft index | term | log index
	messageHash                      // 16 bytes
	messageVerdict                   // outcome | 16 bytes
)

type rangeHash = [16]byte

// checkRequest opens a check.
type checkRequest struct {
	keys store.HashRange
	// isFirstPass is set by runFirstPass. Such a check does not advance the leader's pass.
	isFirstPass bool
}

func encodeRequest(request checkRequest) []byte {
	encoded := wire.AppendBool(wire.AppendBool(nil, request.isFirstPass), request.keys.Space == store.SpaceSystem)
	return wire.AppendBytes(wire.AppendBytes(encoded, request.keys.Start), request.keys.End)
}

func readRequest(decoder *wire.Decoder) checkRequest {
	return checkRequest{isFirstPass: decoder.ReadBool(), keys: readRange(decoder)}
}

func readRange(decoder *wire.Decoder) (keys store.HashRange) {
	if decoder.ReadBool() {
		keys.Space = store.SpaceSystem
	}
	keys.Start = []byte(decoder.ReadString())
	if end := decoder.ReadString(); end != "" {
		keys.End = []byte(end)
	}
	return keys
}

func encodeTarget(target store.Position) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(nil, target.RaftIndex), target.Term), target.LogIndex)
}

func readTarget(decoder *wire.Decoder) store.Position {
	return store.Position{RaftIndex: decoder.ReadUint(), Term: decoder.ReadUint(), LogIndex: decoder.ReadUint()}
}

func readHash(decoder *wire.Decoder) (hash rangeHash) {
	decoder.ReadFixed(hash[:])
	return hash
}

func encodeVerdict(result verdict) []byte {
	return append([]byte{byte(result.outcome)}, result.hash[:]...)
}

func readVerdict(decoder *wire.Decoder) verdict {
	return verdict{outcome: outcome(decoder.ReadUint8()), hash: readHash(decoder)}
}

func sendMessage(stream *transport.Stream, messageType uint8, payload []byte) error {
	if err := stream.WriteFrame(messageType, payload); err != nil {
		return err
	}
	return stream.Flush()
}

func receiveMessage[T any](
	stream *transport.Stream, expected uint8, read func(*wire.Decoder) T,
) (message T, err error) {
	messageType, payload, err := stream.ReadFrame()
	if err != nil {
		return message, err
	}
	if messageType != expected {
		return message, fmt.Errorf("the message has type %d, expected %d", messageType, expected)
	}
	return wire.Decode(payload, read)
}
