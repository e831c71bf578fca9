package kv

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// shortDigestBytes is the part of a PayloadDigest that cluster version 1 stores. A caller can find two payloads
// that share it.
const shortDigestBytes = 8

// PayloadDigest identifies what a request does, whatever its ID and route.
type PayloadDigest [sha256.Size]byte

func (d *PayloadDigest) getShortDigest() uint64 { return binary.BigEndian.Uint64(d[:]) }

// HashPayload is cryptographic, because a collision would acknowledge a write with the outcome of another.
func HashPayload(request *protocol.Request) PayloadDigest {
	if isTTLPut(request) { // the leader chooses its lease
		request = replaceLeaseOfPut(request, 0)
	}
	return hashWithLease(request)
}

// hashWithLease is HashPayload as a leader below version 4 computes it.
func hashWithLease(request *protocol.Request) PayloadDigest {
	if request.Kind == protocol.KindChangeMembers { // a caller that repeats an update has read its members again
		unconditional := *request
		unconditional.Index = 0
		if request.Name != "" {
			unconditional = protocol.Request{Kind: request.Kind, Name: request.Name}
		}
		request = &unconditional
	}
	if request.IsClaimStep() {
		first := *request
		first.SetStartKey("")
		first.SetLastAttempt(false)
		request = &first
	}
	if request.IsConditional && request.Txn != nil {
		unconditional := *request
		unconditional.Txn = &protocol.Txn{Then: request.Txn.Then}
		request = &unconditional
	}
	return sha256.Sum256(protocol.AppendRequestBody(nil, request))
}

// CheckOutcome refuses a response that lacks a result of the named request. The stored outcome of another request
// can be one, if cluster version 1 has stored it.
func CheckOutcome(request *protocol.Request, response *protocol.Response) error {
	isComplete := true
	switch request.Kind {
	case protocol.KindTxn:
		isComplete = hasEveryResult(request.Txn, response.Txn)
	case protocol.KindGrantLease:
		isComplete = response.Lease != nil
	}
	if !isComplete {
		return newConflictError(request.ID.Name)
	}
	return nil
}

func hasEveryResult(txn *protocol.Txn, result *protocol.TxnResult) bool {
	if result == nil {
		return false
	}
	branch := getBranch(txn, result.Succeeded)
	if len(branch) != len(result.Results) {
		return false
	}
	for index := range branch {
		if branch[index].Kind == protocol.OperationTxn && !hasEveryResult(branch[index].Txn, result.Results[index].Txn) {
			return false
		}
	}
	return true
}

func newConflictError(name string) error {
	return protocol.Errorf(protocol.CodeRequestIDConflict, "request ID %q was already used for a different request", name)
}
