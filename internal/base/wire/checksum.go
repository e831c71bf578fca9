package wire

import (
	"encoding/binary"
	"hash/crc32"
)

// ChecksumBytes is the size of a stored checksum.
const ChecksumBytes = 4

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// UpdateChecksum extends the CRC32C checksum, which starts at 0, over data.
func UpdateChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, castagnoliTable, data)
}

// AppendChecksum appends the little-endian CRC32C of buffer[start:].
func AppendChecksum(buffer []byte, start int) []byte {
	return binary.LittleEndian.AppendUint32(buffer, UpdateChecksum(0, buffer[start:]))
}

// StripChecksum returns data without its trailing checksum, and whether that
// checksum matches.
func StripChecksum(data []byte) (content []byte, ok bool) {
	size := len(data) - ChecksumBytes
	if size < 0 || UpdateChecksum(0, data[:size]) != binary.LittleEndian.Uint32(data[size:]) {
		return nil, false
	}
	return data[:size], true
}
