package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// File format. Integers are little-endian. Version 1 has no events section, and version 2 has one. Version 3
// has one unless omitsEventsFlag is set; it keeps earlier releases from restoring a state that they would misread.
// With hasTailFlag it also has a tail section; see tail.go. Version 4 differs from 3 only in what the state may hold.
//
//	file:    header | chunks section | events section | tail section | SHA-256 of all before it
//	header:  "peerlog backup\n" | version (1 byte) | cluster ID (16 bytes) | creation time (8 bytes, Unix seconds)
//	section: (length (4 bytes, not 0) | record)... | 0 (4 bytes)
//	record:  a snapshot chunk, which has its own version and CRC32C, or
//	         Raft index (varint) | term (varint) | a batch that holds only events, or nothing, or
//	         a whole entry, as in the log
const (
	fileMagic            = "peerlog backup\n"
	versionWithoutEvents = 1
	versionWithEvents    = 2
	versionWithFlags     = 3
	currentFileVersion   = 4
	omitsEventsFlag      = 0x80
	hasTailFlag          = 0x40
	headerBytes          = len(fileMagic) + 1 + len(identity.ClusterID{}) + 8
	// maxRecordBytes also holds the largest request's events, coalesced with a full batch.
	maxRecordBytes = store.MaxChunkBytes
)

// ErrInvalid is wrapped by every error about the content of a backup.
var ErrInvalid = errors.New("invalid backup")

// Summary describes a complete backup.
type Summary struct {
	ClusterID    identity.ClusterID `json:"cluster_id"`
	CreationTime time.Time          `json:"creation_time"`
	LogIndex     uint64             `json:"log_index"`
	// CommittedLogIndex is below LogIndex if the file ends with writes that its node did not know to be committed.
	CommittedLogIndex uint64 `json:"committed_log_index"`
	Bytes             int64  `json:"bytes"`
	// Checksum is the SHA-256 in the trailer.
	Checksum string `json:"checksum"`
	// Events is nil if the file has no events section.
	Events *EventSummary `json:"events"`

	end           succession.EntryID
	members       *membership.List
	foundingIndex uint64
	// eventsOffset is the size of the file before its events section, or 0 if it has none.
	eventsOffset   int64
	fileVersion    byte
	clusterVersion version.Protocol
}

// GetVersions returns the lowest protocol version that reads the file, and the cluster version of its state.
func (s Summary) GetVersions() (reader, cluster version.Protocol) {
	return version.Protocol(s.fileVersion), s.clusterVersion
}

// GetStateBytes returns the part of Bytes that holds the state.
func (s Summary) GetStateBytes() int64 { return cmp.Or(s.eventsOffset, s.Bytes) }

// GetFoundingIndex returns the result of Store.FoundingIndex in the backup, which a restore or a succession changes.
func (s Summary) GetFoundingIndex() uint64 { return s.foundingIndex }

// chunkSequence checks that chunks form one whole snapshot of everything.
type chunkSequence struct{ last store.ChunkInfo }

func (s *chunkSequence) add(chunk []byte) error {
	info, err := store.InspectChunk(chunk)
	switch {
	case err != nil:
		return fmt.Errorf("%w: chunk %d: %w", ErrInvalid, s.last.Number+1, err)
	case s.last.IsLast || info.Number != s.last.Number+1:
		return fmt.Errorf("%w: chunk %d follows chunk %d", ErrInvalid, info.Number, s.last.Number)
	case !info.Filter.IsFull():
		return fmt.Errorf("%w: chunk %d covers only the prefixes %q", ErrInvalid, info.Number, info.Filter.Prefixes)
	}
	info.FoundingIndex = cmp.Or(info.FoundingIndex, s.last.FoundingIndex)
	info.ClusterVersion = cmp.Or(info.ClusterVersion, s.last.ClusterVersion)
	s.last = info
	return nil
}

func (s *chunkSequence) finish() (store.Position, error) {
	if !s.last.IsLast {
		return store.Position{}, fmt.Errorf("%w: the snapshot is incomplete after %d chunks", ErrInvalid, s.last.Number)
	}
	return s.last.Position, nil
}

// fileContent tracks the records of a file that is being written or read.
type fileContent struct {
	digest  hash.Hash
	chunks  chunkSequence
	events  *eventSequence // nil before the events section
	summary Summary
	// tailMembers is the list after the tail, or nil if that has no batch.
	tailMembers *membership.List
}

func (c *fileContent) addBytes(content []byte) {
	c.digest.Write(content)
	c.summary.Bytes += int64(len(content))
}

func (c *fileContent) endChunks() error {
	position, err := c.chunks.finish()
	c.events, c.summary.eventsOffset = newEventSequence(position), c.summary.Bytes
	return err
}

func (c *fileContent) summarize(checksum []byte) (Summary, error) {
	position, err := c.chunks.finish()
	c.summary.CommittedLogIndex, c.summary.clusterVersion = position.LogIndex, c.chunks.last.ClusterVersion
	if err == nil && c.events != nil {
		position = c.events.snapshot // the tail has advanced it
		c.summary.Events, err = c.events.finish()
	}
	if err != nil {
		return Summary{}, err
	}
	c.summary.LogIndex, c.summary.Checksum = position.LogIndex, hex.EncodeToString(checksum)
	c.summary.end = succession.EntryID{Term: position.Term, RaftIndex: position.RaftIndex}
	c.summary.foundingIndex = c.chunks.last.FoundingIndex
	c.summary.members = cmp.Or(c.tailMembers, c.chunks.last.Members)
	return c.summary, nil
}

// fileWriter verifies records and writes them as a backup file.
type fileWriter struct {
	fileContent
	output io.Writer
}

func newFileWriter(output io.Writer, clusterID identity.ClusterID, now time.Time, hasEvents bool) (*fileWriter, error) {
	if !hasEvents {
		return newFileWriterWithFlags(output, clusterID, now, omitsEventsFlag)
	}
	return newFileWriterWithFlags(output, clusterID, now, 0)
}

func newFileWriterWithFlags(
	output io.Writer, clusterID identity.ClusterID, now time.Time, flags byte,
) (*fileWriter, error) {
	summary := Summary{ClusterID: clusterID, CreationTime: time.Unix(now.Unix(), 0).UTC()}
	summary.fileVersion = currentFileVersion
	w := &fileWriter{fileContent: fileContent{digest: sha256.New(), summary: summary}, output: output}
	header := append(append([]byte(fileMagic), currentFileVersion|flags), clusterID[:]...)
	return w, w.write(binary.LittleEndian.AppendUint64(header, uint64(now.Unix())))
}

func (w *fileWriter) write(parts ...[]byte) error {
	for _, part := range parts {
		if _, err := w.output.Write(part); err != nil {
			return fmt.Errorf("write backup: %w", err)
		}
		w.addBytes(part)
	}
	return nil
}

// writeRecord writes one record, or ends the section if content is empty.
func (w *fileWriter) writeRecord(content []byte) error {
	return w.write(binary.LittleEndian.AppendUint32(nil, uint32(len(content))), content)
}

func (w *fileWriter) addChunk(chunk []byte) error {
	if err := w.chunks.add(chunk); err != nil {
		return err
	}
	return w.writeRecord(chunk)
}

func (w *fileWriter) startEvents() error {
	if err := w.endChunks(); err != nil {
		return err
	}
	return w.writeRecord(nil)
}

func (w *fileWriter) addEvents(encoded []byte) error {
	if _, err := w.events.add(encoded); err != nil {
		return err
	}
	return w.writeRecord(encoded)
}

func (w *fileWriter) finish() (Summary, error) {
	if err := w.writeRecord(nil); err != nil {
		return Summary{}, err
	}
	checksum := w.digest.Sum(nil)
	if err := w.write(checksum); err != nil {
		return Summary{}, err
	}
	return w.summarize(checksum)
}

// Verify reads a whole backup and checks its structure and every checksum.
func Verify(input io.Reader) (Summary, error) {
	r := newFileReader(input)
	if err := r.readChunks(func([]byte) error { return nil }); err != nil {
		return Summary{}, err
	}
	if err := r.readEvents(func(wal.Entry) error { return nil }); err != nil {
		return Summary{}, err
	}
	return r.summary, nil
}

// fileReader reads a backup with readChunks and then readEvents. What they pass to
// their visitors is authentic only if both return no error.
type fileReader struct {
	fileContent
	input     *bufio.Reader
	hasEvents bool
	hasTail   bool
	// visitTail, if not nil, gets each entry of the tail during readEvents.
	visitTail func(wal.Entry)
}

func newFileReader(input io.Reader) *fileReader {
	return &fileReader{fileContent: fileContent{digest: sha256.New()}, input: bufio.NewReader(input)}
}

func (r *fileReader) read(size int) ([]byte, error) {
	content := make([]byte, size)
	count, err := io.ReadFull(r.input, content)
	r.addBytes(content[:count])
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = fmt.Errorf("%w: the file is truncated after %d bytes", ErrInvalid, r.summary.Bytes)
	}
	return content, err
}

func (r *fileReader) readHeader() error {
	header, err := r.read(headerBytes)
	fields, hasMagic := bytes.CutPrefix(header, []byte(fileMagic))
	switch {
	case !hasMagic && (err == nil || errors.Is(err, ErrInvalid)):
		return fmt.Errorf("%w: the file does not start with %q", ErrInvalid, fileMagic)
	case err != nil:
		return err
	}
	r.summary.fileVersion = fields[0] &^ (omitsEventsFlag | hasTailFlag)
	switch fields[0] {
	case versionWithoutEvents, versionWithFlags | omitsEventsFlag, currentFileVersion | omitsEventsFlag:
	case versionWithEvents, versionWithFlags, currentFileVersion:
		r.hasEvents = true
	case versionWithFlags | hasTailFlag, currentFileVersion | hasTailFlag:
		r.hasEvents, r.hasTail = true, true
	default:
		return fmt.Errorf("%w: the file has format version %d; this release reads versions 1 to %d",
			ErrInvalid, r.summary.fileVersion, currentFileVersion)
	}
	fields = fields[1+copy(r.summary.ClusterID[:], fields[1:]):]
	r.summary.CreationTime = time.Unix(int64(binary.LittleEndian.Uint64(fields)), 0).UTC()
	return nil
}

func (r *fileReader) readSection(maxBytes uint32, visit func(content []byte) error) error {
	for {
		encodedLength, err := r.read(4)
		if err != nil {
			return err
		}
		length := binary.LittleEndian.Uint32(encodedLength)
		if length == 0 {
			return nil
		}
		if length > maxBytes {
			return fmt.Errorf("%w: the record at offset %d has %d bytes, above the limit of %d",
				ErrInvalid, r.summary.Bytes, length, maxBytes)
		}
		content, err := r.read(int(length))
		if err == nil {
			err = visit(content)
		}
		if err != nil {
			return err
		}
	}
}

func (r *fileReader) readChunks(visit func(chunk []byte) error) error {
	if err := r.readHeader(); err != nil {
		return err
	}
	err := r.readSection(maxRecordBytes, func(chunk []byte) error {
		if err := r.chunks.add(chunk); err != nil {
			return err
		}
		return visit(chunk)
	})
	switch {
	case err != nil:
		return err
	case r.hasEvents:
		return r.endChunks()
	default:
		return r.readTrailer()
	}
}

func (r *fileReader) readEvents(visit func(wal.Entry) error) error {
	if !r.hasEvents {
		return nil
	}
	err := r.readSection(maxRecordBytes, func(encoded []byte) error {
		entry, err := r.events.add(encoded)
		if err != nil {
			return err
		}
		return visit(entry)
	})
	if err == nil && r.hasTail {
		err = r.readSection(maxTailRecordBytes, func(encoded []byte) error {
			entry, err := r.addTailEntry(encoded)
			if err == nil && r.visitTail != nil {
				r.visitTail(entry)
			}
			return err
		})
	}
	if err != nil {
		return err
	}
	return r.readTrailer()
}

// readTrailer verifies the checksum and completes r.summary.
func (r *fileReader) readTrailer() error {
	expected := r.digest.Sum(nil)
	stored, err := r.read(sha256.Size)
	if err != nil {
		return err
	}
	if !bytes.Equal(stored, expected) {
		return fmt.Errorf("%w: the content has SHA-256 %x, but the trailer says %x", ErrInvalid, expected, stored)
	}
	if _, err := r.input.ReadByte(); err == nil {
		return fmt.Errorf("%w: the file continues after its trailer at offset %d", ErrInvalid, r.summary.Bytes)
	} else if !errors.Is(err, io.EOF) {
		return err
	}
	r.summary, err = r.summarize(expected)
	return err
}
