package transport

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
)

const addressRecordVersion = 1

// addressRecord is a node's signed list of addresses. It is immutable.
//
//	version (1) | key (32) | sequence (varint) | address count (varint) | addresses (length-prefixed) | signature (64)
//
// The signature covers a context string, the cluster ID and every earlier byte.
type addressRecord struct {
	key       identity.Key
	sequence  uint64
	addresses []string
	encoded   []byte
}

func getSignedBytes(clusterID identity.ClusterID, body []byte) []byte {
	return slices.Concat([]byte("peerlog address record\x00"), clusterID[:], body)
}

func signAddressRecord(privateKey identity.PrivateKey, clusterID identity.ClusterID, sequence uint64, addresses []string) *addressRecord {
	key := privateKey.Public()
	body := wire.AppendUint(append([]byte{addressRecordVersion}, key[:]...), sequence)
	body = wire.AppendStrings(body, membership.EncodeAddresses(addresses))
	return &addressRecord{key, sequence, addresses, append(body, privateKey.Sign(getSignedBytes(clusterID, body))...)}
}

// decodeAddressRecord does not verify the signature, so that a record that is already known costs little.
func decodeAddressRecord(data []byte) (*addressRecord, error) {
	record := &addressRecord{}
	decoder := wire.NewDecoder(data)
	if version := decoder.ReadUint8(); version != addressRecordVersion {
		decoder.Failf("version %d, expected %d", version, addressRecordVersion)
	}
	decoder.ReadFixed(record.key[:])
	record.sequence = decoder.ReadUint()
	record.addresses = membership.DecodeAddresses(decoder.ReadStrings())
	decoder.ReadRaw(ed25519.SignatureSize)
	if err := validateAddresses(record.addresses); err != nil {
		decoder.Failf("%v", err)
	}
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode address record: %w", err)
	}
	record.encoded = slices.Clone(data)
	return record, nil
}

func (r *addressRecord) verify(clusterID identity.ClusterID) error {
	bodyLength := len(r.encoded) - ed25519.SignatureSize
	if !r.key.Verify(getSignedBytes(clusterID, r.encoded[:bodyLength]), r.encoded[bodyLength:]) {
		return fmt.Errorf("%w: address record of %s has an invalid signature", wire.ErrMalformed, r.key.ShortString())
	}
	return nil
}

// getEncoded returns nil for a nil record.
func (r *addressRecord) getEncoded() []byte {
	if r == nil {
		return nil
	}
	return r.encoded
}

// getSequence returns 0 for a nil record.
func (r *addressRecord) getSequence() uint64 {
	if r == nil {
		return 0
	}
	return r.sequence
}
