package record

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
)

func generateValue(random *rand.Rand, size int, isCompressible bool) []byte {
	var value []byte
	for len(value) < size {
		if isCompressible {
			value = fmt.Appendf(value, `{"truck":%d,"status":%q,"latitude":%.4f,"stops_remaining":%d},`,
				random.IntN(240), []string{"loading", "en_route", "idle"}[random.IntN(3)], 48+random.Float64(), random.IntN(30))
		} else {
			value = binary.LittleEndian.AppendUint64(value, random.Uint64())
		}
	}
	return value[:size]
}

func generateBatch(random *rand.Rand, changeCount, maxValueBytes int) *Batch {
	batch := &Batch{BaseLogIndex: 1 + random.Uint64N(1<<40), ClusterTime: time.Duration(random.Int64())}
	batch.LastLogIndex = batch.BaseLogIndex
	for index := range changeCount {
		change := Change{Kind: KindPut + Kind(random.IntN(5)), KeyValue: KeyValue{Key: fmt.Appendf(nil, "key/%d", index)}}
		if !change.Kind.IsSystem() {
			batch.LastLogIndex += random.Uint64N(3)
			change.ModIndex = batch.LastLogIndex
		}
		if change.Kind.hasValue() {
			change.Value = generateValue(random, random.IntN(1+maxValueBytes>>random.IntN(16)), random.IntN(4) > 0)
		}
		if change.Kind == KindPut {
			change.CreateIndex, change.Version, change.Lease = 1+random.Uint64N(change.ModIndex), random.Uint64(), int64(random.Uint64())
		}
		batch.Changes = append(batch.Changes, change)
	}
	return batch
}

func TestBatchRoundTrips(t *testing.T) {
	members, err := membership.NewList([]membership.Member{{Name: "a", Key: identity.Key{1}, Role: membership.RoleVoter}})
	require.NoError(t, err)
	for seed := range uint64(100) {
		expected := generateBatch(rand.New(rand.NewPCG(seed, 0)), int(seed), 64<<10)
		if seed%3 == 1 {
			expected.Members = members
		}
		data := expected.Encode()
		actual, err := Decode(data)
		require.NoError(t, err)
		require.Equal(t, expected, actual)

		header, err := DecodeHeader(data[:min(len(data), MaxHeaderBytes)])
		require.NoError(t, err)
		require.Equal(t, Header{expected.BaseLogIndex, expected.LastLogIndex, expected.ClusterTime, expected.Members != nil}, header)

		actual, locations, err := DecodeMetadata(data)
		require.NoError(t, err)
		for index, location := range locations {
			require.Nil(t, actual.Changes[index].Value)
			if location != (ValueLocation{}) {
				content, err := DecodeBlock(make([]byte, 0, 1024), data[location.BlockOffset:][:location.BlockLength])
				require.NoError(t, err)
				actual.Changes[index].Value = content[location.Offset:][:location.Length]
			}
		}
		require.Equal(t, expected, actual)
	}
}

func TestDecodeRejectsEveryBitFlipAndTruncation(t *testing.T) {
	data := generateBatch(rand.New(rand.NewPCG(1, 0)), 30, 2000).Encode()
	for bit := range len(data) * 8 {
		damaged := bytes.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, err := Decode(damaged)
		require.ErrorIs(t, err, ErrCorrupt, "bit %d", bit)
		_, _, err = DecodeMetadata(data[:bit/8])
		require.ErrorIs(t, err, ErrCorrupt, "length %d", bit/8)
	}
}

func TestDecodeBlockRejectsExcessiveExpansion(t *testing.T) {
	_, err := DecodeBlock(nil, wire.AppendChecksum(binary.AppendUvarint([]byte{encodingS2}, MaxValueBytes+1), 0))
	require.ErrorContains(t, err, "above the limit")
}

func TestParallelEncodingKeepsTheBlocks(t *testing.T) {
	listBlockOffsets := func(data []byte) (offsets []uint32) {
		_, locations, err := DecodeMetadata(data)
		require.NoError(t, err)
		for _, location := range locations {
			offsets = append(offsets, location.Offset)
		}
		return offsets
	}
	for seed := range uint64(20) {
		batch := generateBatch(rand.New(rand.NewPCG(seed, 0)), 100*int(seed+2), 2*targetBlockBytes)
		require.Greater(t, len(findSegmentBounds(batch.Changes)), 2, "seed %d needs several segments", seed)
		data := batch.EncodeWith(CompressionZstd)
		decoded, err := Decode(data)
		require.NoError(t, err)
		require.Equal(t, batch, decoded)
		require.Equal(t, listBlockOffsets(batch.EncodeWith(CompressionS2)), listBlockOffsets(data))
	}
}

func TestEveryCompressionRoundTrips(t *testing.T) {
	content := generateValue(rand.New(rand.NewPCG(1, 0)), targetBlockBytes, true)
	for name, encoding := range map[string]byte{"none": encodingRaw, "s2": encodingS2, "zstd": encodingZstd} {
		var compression Compression
		require.NoError(t, compression.UnmarshalText([]byte(name)))
		data := (&Batch{Changes: []Change{{Kind: KindPut, KeyValue: KeyValue{Value: content}}}}).EncodeWith(compression)
		_, locations, err := DecodeMetadata(data)
		require.NoError(t, err)
		require.Equal(t, encoding, data[locations[0].BlockOffset], "encoding byte of a batch with compression %s", name)
		for seed := range uint64(20) {
			batch := generateBatch(rand.New(rand.NewPCG(seed, 0)), 50, 4000)
			decoded, err := Decode(batch.EncodeWith(compression))
			require.NoError(t, err)
			require.Equal(t, batch, decoded)
		}
	}
	require.ErrorContains(t, new(Compression).UnmarshalText([]byte("gzip")), `"gzip", expected one of`)
}

// FuzzDecode adds valid checksums, so that mutations reach the parsers.
func FuzzDecode(f *testing.F) {
	for seed := range uint64(8) {
		data := generateBatch(rand.New(rand.NewPCG(seed, 0)), 8, 1000).EncodeWith(Compression(seed % 3))
		end := prefixBytes + int(binary.LittleEndian.Uint32(data[1:]))
		f.Add(data[prefixBytes:end], data[end+wire.ChecksumBytes:max(len(data)-wire.ChecksumBytes, end+wire.ChecksumBytes)])
	}
	f.Fuzz(func(t *testing.T, metadata, block []byte) {
		data := binary.LittleEndian.AppendUint32([]byte{formatVersion}, uint32(len(metadata)))
		data = wire.AppendChecksum(append(data, metadata...), 0)
		if len(block) > 0 {
			data = wire.AppendChecksum(append(data, block...), len(data))
		}
		batch, err := Decode(data)
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		reencoded, err := Decode(batch.Encode())
		require.NoError(t, err)
		require.Equal(t, batch, reencoded)
	})
}

func BenchmarkCodec(b *testing.B) {
	const changeCount, valueBytes = 256, 1024
	for variant := range 2 * len(compressionNames) {
		content, compression := []string{"json", "random"}[variant%2], Compression(variant/2)
		random := rand.New(rand.NewPCG(1, 0))
		batch := &Batch{BaseLogIndex: 1, LastLogIndex: 1 + changeCount}
		for index := range uint64(changeCount) {
			batch.Changes = append(batch.Changes, Change{KindPut, KeyValue{Key: generateValue(random, 40, false),
				Value: generateValue(random, valueBytes, content == "json"), CreateIndex: 1, ModIndex: 2 + index, Version: 1}})
		}
		data := batch.EncodeWith(compression)
		_, locations, err := DecodeMetadata(data)
		require.NoError(b, err)
		scratch, block := make([]byte, changeCount*valueBytes), data[locations[0].BlockOffset:][:locations[0].BlockLength]
		for _, operation := range []struct {
			name       string
			valueCount int
			run        func()
		}{
			{"Encode", changeCount, func() { batch.EncodeWith(compression) }},
			{"Decode", changeCount, func() { _, err = Decode(data) }},
			{"DecodeMetadata", changeCount, func() { _, _, err = DecodeMetadata(data) }},
			{"DecodeBlock", 1, func() { _, err = DecodeBlock(scratch, block) }},
		} {
			b.Run(compression.String()+"/"+content+"/"+operation.name, func(b *testing.B) {
				for b.Loop() {
					operation.run()
				}
				require.NoError(b, err)
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*operation.valueCount), "ns/value")
				b.ReportMetric(float64(len(data))/changeCount, "stored-B/value")
			})
		}
	}
}
