package chaos

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/delvane/peerlog/internal/testkit/history"
)

// A value is its 8-byte write ID followed by a slice of valueText that the ID
// selects, so a reader can check every byte without remembering what was written.
const (
	valueBytes   = 1024
	writeIDBytes = 8
	// corruptWriteID stands for a value that no client wrote.
	corruptWriteID = 1<<64 - 1
)

// valueText is JSON-like, and compresses about as well as dispatch records do.
var valueText = sync.OnceValue(func() []byte {
	random := rand.New(rand.NewPCG(1, 1))
	var text []byte
	for len(text) < 4<<20 {
		text = fmt.Appendf(text, `{"truck":%d,"status":"en route","depot":"north-%d","next_stop":{"sequence":%d,"is_confirmed":true}},`,
			random.IntN(240), random.IntN(40), random.IntN(30))
	}
	return text
})

func getValueText(writeID uint64) []byte {
	text := valueText()
	offset := writeID * 2654435761 % uint64(len(text)-valueBytes)
	return text[offset:][:valueBytes-writeIDBytes]
}

// NewValue returns the value of the write with writeID.
func NewValue(writeID uint64) []byte {
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, valueBytes), writeID), getValueText(writeID)...)
}

// ParseVersion identifies the write behind a value that was read.
func ParseVersion(value []byte, modIndex, putCount uint64) history.Version {
	version := history.Version{WriteID: corruptWriteID, ModIndex: modIndex, PutCount: putCount}
	if len(value) == valueBytes {
		if writeID := binary.BigEndian.Uint64(value); bytes.Equal(value[writeIDBytes:], getValueText(writeID)) {
			version.WriteID = writeID
		}
	}
	return version
}
