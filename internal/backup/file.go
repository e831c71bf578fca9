// Package backup streams a consistent copy of the whole store into a file, and
// builds the storage of a new cluster from such a file or from a surviving node.
//
// Promises:
//   - A backup is the state at exactly one log index, and is taken while writes continue.
//   - A truncated or damaged file is rejected, and nothing is restored from it.
//   - A restored cluster's log index is above every index of the old history.
package backup

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"time"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/store"
)

// File format, version 1. Integers are little-endian.
//
//	file:    header | record... | trailer
//	header:  "peerlog backup\n" | version (1 byte) | cluster ID (16 bytes) | creation time (8 bytes, Unix seconds)
//	record:  length (4 bytes, not 0) | snapshot chunk, which has its own version and CRC32C
//	trailer: 0 (4 bytes) | SHA-256 of all before it
const (
	fileMagic   = "peerlog backup\n"
	fileVersion = 1
	headerBytes = len(fileMagic) + 1 + len(identity.ClusterID{}) + 8
)

// ErrInvalid is wrapped by every error about the content of a backup.
var ErrInvalid = errors.New("invalid backup")

// Summary describes a complete backup.
type Summary struct {
	ClusterID    identity.ClusterID `json:"cluster_id"`
	CreationTime time.Time          `json:"creation_time"`
	LogIndex     uint64             `json:"log_index"`
	Bytes        int64              `json:"bytes"`
	// Checksum is the SHA-256 in the trailer.
	Checksum string `json:"checksum"`
}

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
	s.last = info
	return nil
}

func (s *chunkSequence) finish(summary Summary, checksum []byte) (Summary, error) {
	if !s.last.IsLast {
		return Summary{}, fmt.Errorf("%w: the snapshot is incomplete after %d chunks", ErrInvalid, s.last.Number)
	}
	summary.LogIndex, summary.Checksum = s.last.Position.LogIndex, hex.EncodeToString(checksum)
	return summary, nil
}

// fileWriter verifies chunks and writes them as a backup file.
type fileWriter struct {
	output  io.Writer
	digest  hash.Hash
	chunks  chunkSequence
	summary Summary
}

func newFileWriter(output io.Writer, clusterID identity.ClusterID, creationTime time.Time) (*fileWriter, error) {
	w := &fileWriter{output: output, digest: sha256.New(), summary: Summary{ClusterID: clusterID, CreationTime: time.Unix(creationTime.Unix(), 0).UTC()}}
	header := append(append([]byte(fileMagic), fileVersion), clusterID[:]...)
	return w, w.write(binary.LittleEndian.AppendUint64(header, uint64(creationTime.Unix())))
}

func (w *fileWriter) write(parts ...[]byte) error {
	for _, part := range parts {
		if _, err := w.output.Write(part); err != nil {
			return fmt.Errorf("write backup: %w", err)
		}
		w.digest.Write(part)
		w.summary.Bytes += int64(len(part))
	}
	return nil
}

func (w *fileWriter) addChunk(chunk []byte) error {
	if err := w.chunks.add(chunk); err != nil {
		return err
	}
	return w.write(binary.LittleEndian.AppendUint32(nil, uint32(len(chunk))), chunk)
}

func (w *fileWriter) finish() (Summary, error) {
	if err := w.write(make([]byte, 4)); err != nil {
		return Summary{}, err
	}
	checksum := w.digest.Sum(nil)
	if err := w.write(checksum); err != nil {
		return Summary{}, err
	}
	return w.chunks.finish(w.summary, checksum)
}

// Verify reads a whole backup and checks its structure and every checksum.
func Verify(input io.Reader) (Summary, error) {
	return readFile(input, func([]byte) error { return nil })
}

// readFile passes each chunk to visit. They are authentic only if it returns no error.
func readFile(input io.Reader, visit func(chunk []byte) error) (Summary, error) {
	var summary Summary
	var chunks chunkSequence
	reader, digest := bufio.NewReader(input), sha256.New()
	read := func(size int) ([]byte, error) {
		content := make([]byte, size)
		count, err := io.ReadFull(reader, content)
		digest.Write(content[:count])
		summary.Bytes += int64(count)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			err = fmt.Errorf("%w: the file is truncated after %d bytes", ErrInvalid, summary.Bytes)
		}
		return content, err
	}
	header, err := read(headerBytes)
	fields, hasMagic := bytes.CutPrefix(header, []byte(fileMagic))
	switch {
	case !hasMagic && (err == nil || errors.Is(err, ErrInvalid)):
		return Summary{}, fmt.Errorf("%w: the file does not start with %q", ErrInvalid, fileMagic)
	case err != nil:
		return Summary{}, err
	case fields[0] != fileVersion:
		return Summary{}, fmt.Errorf("%w: the file has format version %d; this release reads version %d", ErrInvalid, fields[0], fileVersion)
	}
	fields = fields[1+copy(summary.ClusterID[:], fields[1:]):]
	summary.CreationTime = time.Unix(int64(binary.LittleEndian.Uint64(fields)), 0).UTC()
	for {
		encodedLength, err := read(4)
		if err != nil {
			return Summary{}, err
		}
		length := binary.LittleEndian.Uint32(encodedLength)
		if length == 0 {
			break
		}
		if length > store.MaxChunkBytes {
			return Summary{}, fmt.Errorf("%w: the chunk at offset %d has %d bytes, above the limit of %d", ErrInvalid, summary.Bytes, length, store.MaxChunkBytes)
		}
		chunk, err := read(int(length))
		if err == nil {
			err = chunks.add(chunk)
		}
		if err == nil {
			err = visit(chunk)
		}
		if err != nil {
			return Summary{}, err
		}
	}
	expected := digest.Sum(nil)
	stored, err := read(sha256.Size)
	if err != nil {
		return Summary{}, err
	}
	if !bytes.Equal(stored, expected) {
		return Summary{}, fmt.Errorf("%w: the content has SHA-256 %x, but the trailer says %x", ErrInvalid, expected, stored)
	}
	if _, err := reader.ReadByte(); err == nil {
		return Summary{}, fmt.Errorf("%w: the file continues after its trailer at offset %d", ErrInvalid, summary.Bytes)
	} else if !errors.Is(err, io.EOF) {
		return Summary{}, err
	}
	return chunks.finish(summary, expected)
}
