package protocol

import (
	"strings"

	"github.com/delvane/peerlog/internal/base/wire"
)

// The requests of version 4 that change the archives. Name is that of the archive.
const (
	// KindRegisterArchive lets the member named Prefixes[0] write the archive, and makes it hold the retention floor.
	KindRegisterArchive RequestKind = iota + 40
	KindDropArchive
	// KindReportArchive has an encoded ArchiveReport in Upload.
	KindReportArchive
)

// ConvertArchiveRefusal returns CodeUnsupported if err is the answer of a node below version 4 to a request of an
// archive, and otherwise err. Only the message tells, because that node may be behind one that forwards.
func ConvertArchiveRefusal(err error) error {
	if GetCode(err) != CodeInvalidArgument {
		return err
	}
	if strings.Contains(err.Error(), "the unknown kind") || strings.Contains(err.Error(), "unknown message type") {
		return Errorf(CodeUnsupported, "archives need protocol version 4; upgrade every voter, and the node of --node")
	}
	return err
}

// ArchiveReport says that an archive is durable through RaftIndex, or is empty if that is 0.
type ArchiveReport struct {
	// ArchiveID is random, and stored at the archive's URL.
	ArchiveID string
	// FoundingIndex identifies the history of RaftIndex.
	FoundingIndex, RaftIndex uint64
}

// Encode returns the wire format of r.
func (r ArchiveReport) Encode() []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendBytes(nil, r.ArchiveID), r.FoundingIndex), r.RaftIndex)
}

// ReadArchiveReport decodes the output of ArchiveReport.Encode.
func ReadArchiveReport(decoder *wire.Decoder) ArchiveReport {
	const maxIDBytes = 64
	report := ArchiveReport{
		ArchiveID: decoder.ReadString(), FoundingIndex: decoder.ReadUint(), RaftIndex: decoder.ReadUint(),
	}
	if length := len(report.ArchiveID); length == 0 || length > maxIDBytes {
		decoder.Failf("the archive's object \"id\" has %d bytes, expected 1 to %d", length, maxIDBytes)
	}
	return report
}
