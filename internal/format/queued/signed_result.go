package queued

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// A leaf deletes its only copy of a write on the word of a result, which a follower passes on. So from version 4 on it
// asks the leader to sign that result.
//
//	upload of version 4: leaf key (32) | empty batch | batch | signature (64)
//	signed result:       result | cluster version (1) | leader key (32) | signature (64)
//
// The leader's signature also covers the cluster ID, and the signature of the upload.
const (
	resultContext      = "peerlog upload result\x00"
	resultTrailerBytes = 1 + len(identity.Key{}) + ed25519.SignatureSize
)

// version4Marker makes a leader of version 3 refuse the upload as malformed, without evaluating it.
var version4Marker = (&Batch{}).Append(nil)

// EncodeUploadV4 is EncodeUpload for a leaf that expects the output of SignResult.
func EncodeUploadV4(batch *Batch, leafKey identity.PrivateKey) []byte {
	return encodeUpload(version4Marker, batch, leafKey)
}

// NeedsSignedResult reports whether upload is an output of EncodeUploadV4.
func NeedsSignedResult(upload []byte) bool {
	const keyBytes = len(identity.Key{})
	return len(upload) >= keyBytes+len(version4Marker)+ed25519.SignatureSize &&
		bytes.HasPrefix(upload[keyBytes:], version4Marker)
}

// SignedResult is a leader's statement that it has committed an upload.
type SignedResult struct {
	// Result is the output of Result.Append.
	Result         []byte
	ClusterVersion version.Protocol
	Leader         identity.Key
}

func makeResultMessage(clusterID identity.ClusterID, upload, signedPart []byte) []byte {
	return slices.Concat([]byte(resultContext), clusterID[:], upload[len(upload)-ed25519.SignatureSize:], signedPart)
}

// SignResult returns the signed form of result, which must be the committed outcome of upload.
func SignResult(
	upload, result []byte, clusterID identity.ClusterID, clusterVersion version.Protocol, leaderKey identity.PrivateKey,
) []byte {
	publicKey := leaderKey.Public()
	signedPart := slices.Concat(result, []byte{byte(clusterVersion)}, publicKey[:])
	return append(signedPart, leaderKey.Sign(makeResultMessage(clusterID, upload, signedPart))...)
}

// VerifyResult decodes the output of SignResult for upload. The caller must check that its Leader is a voter.
func VerifyResult(upload, encoded []byte, clusterID identity.ClusterID) (SignedResult, error) {
	resultBytes := len(encoded) - resultTrailerBytes
	if resultBytes < 0 {
		return SignedResult{}, protocol.Errorf(protocol.CodeUnavailable,
			"the result of an upload has %d bytes, too few for the leader's signature", len(encoded))
	}
	signed := SignedResult{Result: encoded[:resultBytes], ClusterVersion: version.Protocol(encoded[resultBytes])}
	copy(signed.Leader[:], encoded[resultBytes+1:])
	signedBytes := len(encoded) - ed25519.SignatureSize
	if !signed.Leader.Verify(makeResultMessage(clusterID, upload, encoded[:signedBytes]), encoded[signedBytes:]) {
		return SignedResult{}, protocol.Errorf(protocol.CodeUnavailable,
			"the result of an upload lacks a valid signature for that upload and cluster %s", clusterID)
	}
	return signed, nil
}
