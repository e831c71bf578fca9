package etcdapi

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
)

// The generated code of the Lock and Election services is part of etcd's server
// module, which is too large a dependency. These structs have the same wire
// format; the protobuf runtime derives their descriptors from the field tags.

// taggedMessage makes a struct with field tags a protoadapt.MessageV1.
// Messages are decoded once, when new, so Reset has nothing to clear.
type taggedMessage struct{}

func (taggedMessage) ProtoMessage()  {}
func (taggedMessage) Reset()         {}
func (taggedMessage) String() string { return "etcd lock message" }

// acquireRequest is LockRequest, and with Value, CampaignRequest.
type acquireRequest struct {
	taggedMessage
	Name  []byte `protobuf:"bytes,1,opt,name=name,proto3"`
	Lease int64  `protobuf:"varint,2,opt,name=lease,proto3"`
	Value []byte `protobuf:"bytes,3,opt,name=value,proto3"`
}

type unlockRequest struct {
	taggedMessage
	Key []byte `protobuf:"bytes,1,opt,name=key,proto3"`
}

// nameRequest is LeaderRequest.
type nameRequest struct {
	taggedMessage
	Name []byte `protobuf:"bytes,1,opt,name=name,proto3"`
}

// leaderKeyRequest is ResignRequest, and with Value, ProclaimRequest.
type leaderKeyRequest struct {
	taggedMessage
	Leader *leaderKey `protobuf:"bytes,1,opt,name=leader,proto3"`
	Value  []byte     `protobuf:"bytes,2,opt,name=value,proto3"`
}

type leaderKey struct {
	taggedMessage
	Name     []byte `protobuf:"bytes,1,opt,name=name,proto3"`
	Key      []byte `protobuf:"bytes,2,opt,name=key,proto3"`
	Revision int64  `protobuf:"varint,3,opt,name=rev,proto3"`
	Lease    int64  `protobuf:"varint,4,opt,name=lease,proto3"`
}

// lockResponse is LockResponse, and without Key, the response of Unlock, Proclaim and Resign.
type lockResponse struct {
	taggedMessage
	Header *pb.ResponseHeader `protobuf:"bytes,1,opt,name=header,proto3"`
	Key    []byte             `protobuf:"bytes,2,opt,name=key,proto3"`
}

type campaignResponse struct {
	taggedMessage
	Header *pb.ResponseHeader `protobuf:"bytes,1,opt,name=header,proto3"`
	Leader *leaderKey         `protobuf:"bytes,2,opt,name=leader,proto3"`
}

type leaderResponse struct {
	taggedMessage
	Header   *pb.ResponseHeader `protobuf:"bytes,1,opt,name=header,proto3"`
	KeyValue *mvccpb.KeyValue   `protobuf:"bytes,2,opt,name=kv,proto3"`
}

func (s *Server) registerLockServices(registrar grpc.ServiceRegistrar) {
	registrar.RegisterService(&grpc.ServiceDesc{
		ServiceName: "v3lockpb.Lock",
		Methods:     []grpc.MethodDesc{newMethod("Lock", s.serveLock), newMethod("Unlock", s.serveUnlock)},
	}, nil)
	registrar.RegisterService(&grpc.ServiceDesc{
		ServiceName: "v3electionpb.Election",
		Methods: []grpc.MethodDesc{
			newMethod("Campaign", s.serveCampaign), newMethod("Proclaim", s.serveProclaim),
			newMethod("Leader", s.serveLeader), newMethod("Resign", s.serveResign),
		},
		Streams: []grpc.StreamDesc{{StreamName: "Observe", Handler: s.serveObserve, ServerStreams: true}},
	}, nil)
}

// newMethod describes a unary method. The server has no interceptors to call.
func newMethod[Request, Response any](name string, serve func(context.Context, *Request) (*Response, error)) grpc.MethodDesc {
	return grpc.MethodDesc{
		MethodName: name,
		Handler: func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			request := new(Request)
			if err := decode(request); err != nil {
				return nil, err
			}
			return serve(ctx, request)
		},
	}
}
