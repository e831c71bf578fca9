package client

import (
	"github.com/delvane/peerlog/internal/format/jsonform"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// ParseTxn parses the JSON form of a transaction, which "peerlog txn" and the HTTP API take.
func ParseTxn(document []byte) (Txn, error) {
	parsed, err := jsonform.ParseTxn(document)
	if err != nil {
		return Txn{}, err
	}
	return wrapTxn(parsed), nil
}

func wrapTxn(source *protocol.Txn) (txn Txn) {
	for _, compare := range source.Compares {
		txn.If = append(txn.If, Compare{compare})
	}
	for _, operation := range source.Then {
		txn.Then = append(txn.Then, Op{operation})
	}
	for _, operation := range source.Else {
		txn.Else = append(txn.Else, Op{operation})
	}
	return txn
}
