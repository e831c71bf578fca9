package voterchain

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/delvane/peerlog/internal/base/wire"
)

const fingerprintBytes = 8

// Summary holds a fingerprint of each link of a process, signatures included.
// Peers exchange summaries, and then send each other only the links that differ.
type Summary []uint64

// Summarize returns the summary of links.
func Summarize(links []Link) (summary Summary) {
	for _, link := range links {
		summary = append(summary, xxh3.Hash(link.Append(nil)))
	}
	return summary
}

// HasGapBefore reports whether the process with the summary other may have dropped links that s has missed:
// it holds MaxLinks or more, and none of them is in s.
func (s Summary) HasGapBefore(other Summary) bool {
	isShared := func(fingerprint uint64) bool { return slices.Contains(other, fingerprint) }
	return len(other) >= MaxLinks && !slices.ContainsFunc(s, isShared)
}

// ListShared returns the complete links, and the pending one if it is the newest.
func (c Chain) ListShared() []Link {
	if c.pending.Version <= c.GetLastLink().Version {
		return c.links
	}
	return append(slices.Clip(c.links), c.pending)
}

// ListMissing returns those of links that s lacks.
func (s Summary) ListMissing(links []Link) (missing []Link) {
	for index, fingerprint := range Summarize(links) {
		if !slices.Contains(s, fingerprint) {
			missing = append(missing, links[index])
		}
	}
	return missing
}

// Append appends a count and each fingerprint.
func (s Summary) Append(buffer []byte) []byte {
	buffer = wire.AppendUint(buffer, uint64(len(s)))
	for _, fingerprint := range s {
		buffer = binary.BigEndian.AppendUint64(buffer, fingerprint)
	}
	return buffer
}

// ReadSummary reads the output of Summary.Append.
func ReadSummary(decoder *wire.Decoder) (summary Summary) {
	for range decoder.ReadCount(fingerprintBytes) {
		summary = append(summary, binary.BigEndian.Uint64(decoder.ReadRaw(fingerprintBytes)))
	}
	return summary
}
