package datafile

import (
	"encoding/binary"
	"errors"
	"io/fs"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// maxSearchedFrameBytes bounds the checksum work for each offset in the search for the frame after a damaged one.
const maxSearchedFrameBytes = 1 << 20

// MeasureFile returns the actual size of file, or 0 if that is unknown.
func (d *Directory) MeasureFile(file File) int64 {
	info, err := d.FS.Stat(d.getPath(file.Number))
	if err != nil {
		return 0
	}
	return info.Size()
}

// ReadIntactKeys is ReadKeys for one file that may be damaged or missing. It skips each damaged frame.
func (d *Directory) ReadIntactKeys(file File, visit func([]Change) error) (isIntact bool, err error) {
	data, err := disk.ReadFile(d.FS, d.getPath(file.Number))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	isIntact, isSearching := int64(len(data)) == file.Bytes, false
	for offset := 0; offset+frameHeaderBytes <= len(data); {
		size := frameHeaderBytes + int64(binary.LittleEndian.Uint32(data[offset:])) + wire.ChecksumBytes
		var changes []Change
		isValid := size <= int64(len(data)-offset) && (!isSearching || size <= maxSearchedFrameBytes)
		if isValid {
			changes, isValid = decodeKeyFrame(data[offset:][:size], file.Number, int64(offset))
		}
		if isSearching = !isValid; isSearching {
			isIntact = false
			offset++
			continue
		}
		if err := visit(changes); err != nil {
			return false, err
		}
		offset += int(size)
	}
	return isIntact, nil
}

func decodeKeyFrame(frame []byte, fileNumber uint64, frameOffset int64) (changes []Change, isValid bool) {
	content, isValid := wire.StripChecksum(frame)
	if !isValid {
		return nil, false
	}
	changes, err := DecodeChanges(content[frameHeaderBytes:])
	if err == nil {
		changes, err = applyTrailer(changes, fileNumber, frameOffset)
	}
	return changes, err == nil
}
