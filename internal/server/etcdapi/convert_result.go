package etcdapi

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

func convertKeyValue(keyValue *record.KeyValue) *mvccpb.KeyValue {
	if keyValue == nil {
		return nil
	}
	return &mvccpb.KeyValue{
		Key:            keyValue.Key,
		Value:          keyValue.Value,
		CreateRevision: int64(keyValue.CreateIndex),
		ModRevision:    int64(keyValue.ModIndex),
		Version:        int64(keyValue.Version),
		Lease:          keyValue.Lease,
	}
}

func convertKeyValues(keyValues []record.KeyValue) []*mvccpb.KeyValue {
	converted := make([]*mvccpb.KeyValue, len(keyValues))
	for index := range keyValues {
		converted[index] = convertKeyValue(&keyValues[index])
	}
	return converted
}

func convertRangeResult(header *pb.ResponseHeader, result *protocol.OperationResult) *pb.RangeResponse {
	return &pb.RangeResponse{Header: header, Kvs: convertKeyValues(result.KeyValues), More: result.More, Count: int64(result.Count)}
}

func convertPutResult(header *pb.ResponseHeader, result *protocol.OperationResult) *pb.PutResponse {
	response := &pb.PutResponse{Header: header}
	if len(result.KeyValues) > 0 {
		response.PrevKv = convertKeyValue(&result.KeyValues[0])
	}
	return response
}

func convertDeleteResult(header *pb.ResponseHeader, result *protocol.OperationResult) *pb.DeleteRangeResponse {
	return &pb.DeleteRangeResponse{Header: header, Deleted: int64(result.Count), PrevKvs: convertKeyValues(result.KeyValues)}
}

// convertTxnResult fills the inner headers as etcd does: an operation's holds
// only a revision, and a nested transaction's is empty.
func convertTxnResult(header *pb.ResponseHeader, txn *protocol.Txn, result *protocol.TxnResult) *pb.TxnResponse {
	operations := txn.Else
	if result.Succeeded {
		operations = txn.Then
	}
	responses := make([]*pb.ResponseOp, len(operations))
	for index := range operations {
		result, response := &result.Results[index], &pb.ResponseOp{}
		header := &pb.ResponseHeader{Revision: int64(result.LogIndex)}
		switch operations[index].Kind {
		case protocol.OperationRange:
			response.Response = &pb.ResponseOp_ResponseRange{ResponseRange: convertRangeResult(header, result)}
		case protocol.OperationPut:
			response.Response = &pb.ResponseOp_ResponsePut{ResponsePut: convertPutResult(header, result)}
		case protocol.OperationDelete:
			response.Response = &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: convertDeleteResult(header, result)}
		case protocol.OperationTxn:
			response.Response = &pb.ResponseOp_ResponseTxn{ResponseTxn: convertTxnResult(&pb.ResponseHeader{}, operations[index].Txn, result.Txn)}
		}
		responses[index] = response
	}
	return &pb.TxnResponse{Header: header, Succeeded: result.Succeeded, Responses: responses}
}
