package bench

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strconv"
)

const (
	// PartitionCount is the number of key prefixes, one for each leaf of a full fleet.
	PartitionCount = 240
	zipfExponent   = 1.1
	// corpusBytes is large enough that the values of one batch rarely overlap.
	corpusBytes = 16 << 20
	// headerBytes holds a value's sequence number, so that a read identifies the write.
	headerBytes = 16
	// incompressibleBit is set in the sequence number of a random value.
	incompressibleBit = 1 << 59
	// MinValueBytes and MaxValueBytes bound Options.ValueBytes.
	MinValueBytes = headerBytes
	MaxValueBytes = 1 << 20
)

// workload derives keys and values from numbers, so that verification stores neither.
type workload struct {
	prefix                   string
	runID                    string
	valueBytes               int
	jsonCorpus, randomCorpus []byte
}

func newWorkload(options *Options) *workload {
	return &workload{prefix: options.Prefix, runID: fmt.Sprintf("bench-%08x-", rand.Uint32()), valueBytes: options.ValueBytes}
}

func (w *workload) selectCorpus(sequence uint64) *[]byte {
	if sequence&incompressibleBit != 0 {
		return &w.randomCorpus
	}
	return &w.jsonCorpus
}

// GenerateCorpus returns random or JSON-like bytes, far more than MaxValueBytes, to slice values from.
func GenerateCorpus(random *rand.Rand, isIncompressible bool) (corpus []byte) {
	states := []string{"planned", "assigned", "loading", "en_route", "delayed", "delivered"}
	for len(corpus) < corpusBytes+MaxValueBytes {
		if isIncompressible {
			corpus = append(corpus, byte(random.Uint32()))
			continue
		}
		corpus = fmt.Appendf(corpus,
			`{"stop_id":%d,"depot":"depot-%d","status":%q,"position":{"lat":%.4f,"lon":%.4f},"pallet_count":%d,"requires_signature":%t},`,
			random.IntN(1e6), random.IntN(40), states[random.IntN(len(states))],
			45+random.Float64()*8, 4+random.Float64()*12, random.IntN(33), random.IntN(2) == 0)
	}
	return corpus
}

// getPartitionPrefix returns the prefix of this run's keys in a partition, from 1.
func (w *workload) getPartitionPrefix(partition int) string {
	return w.prefix + strconv.Itoa(partition) + "/" + w.runID
}

func getPartition(keyNumber uint32) int { return int(keyNumber%PartitionCount) + 1 }

func (w *workload) getKey(keyNumber uint32) string {
	return w.getPartitionPrefix(getPartition(keyNumber)) + strconv.FormatUint(uint64(keyNumber), 10)
}

func (w *workload) getBody(sequence uint64) []byte {
	offset := (sequence * 0x9e3779b97f4a7c15 >> 32) % corpusBytes
	return (*w.selectCorpus(sequence))[offset:][:w.valueBytes-headerBytes]
}

func (w *workload) appendValue(buffer []byte, sequence uint64) []byte {
	// The high digit pads the number to headerBytes digits.
	return append(strconv.AppendUint(buffer, sequence|1<<60, 16), w.getBody(sequence)...)
}

// parseValue returns the sequence number in value, and whether value is intact.
func (w *workload) parseValue(value []byte) (sequence uint64, isIntact bool) {
	if len(value) != w.valueBytes {
		return 0, false
	}
	header, err := strconv.ParseUint(string(value[:headerBytes]), 16, 64)
	sequence = header &^ (1 << 60)
	return sequence, err == nil && *w.selectCorpus(sequence) != nil && bytes.Equal(value[headerBytes:], w.getBody(sequence))
}
