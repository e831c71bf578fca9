package etcdapi

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/protocol"
)

// apiVersion is the etcd release whose API is served. Clients enable features by it.
const apiVersion = "3.7.0"

type clusterServer struct {
	pb.UnimplementedClusterServer
	*Server
}

// MemberList lists the voters, this node and every member with a configured endpoint.
// Clients replace their endpoints with its URLs, so it never guesses one.
func (s clusterServer) MemberList(ctx context.Context, request *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	response, err := s.execute(ctx, &protocol.Request{Kind: protocol.KindListMembers, Read: protocol.ReadOptions{Local: !request.Linearizable}})
	if err != nil {
		return nil, err
	}
	scheme := "http://"
	if s.usesTLS() {
		scheme = "https://"
	}
	list := &pb.MemberListResponse{Header: s.newHeader(response.LogIndex)}
	hasEndpoint := false
	for _, member := range response.Members.Members() {
		isSelf, endpoint := member.Key == s.service.Self(), s.config.Endpoints[member.Name]
		if isSelf && endpoint == "" && !s.usesTLS() {
			endpoint = s.Address() // a loopback caller dialed exactly this address
		}
		if member.Role != membership.RoleVoter && !isSelf && endpoint == "" {
			continue
		}
		// Clients skip learners, and this node is serving them.
		converted := &pb.Member{ID: getMemberID(member.Key), Name: member.Name, IsLearner: member.Learner && !isSelf}
		if endpoint != "" {
			converted.ClientURLs = []string{scheme + endpoint}
			hasEndpoint = hasEndpoint || !converted.IsLearner
		}
		list.Members = append(list.Members, converted)
	}
	if !hasEndpoint { // after an error a client keeps its endpoints
		return nil, status.Error(codes.FailedPrecondition, "peerlog: MemberList needs the members' etcd endpoints in this node's configuration")
	}
	return list, nil
}

type maintenanceServer struct {
	pb.UnimplementedMaintenanceServer
	*Server
}

func (s maintenanceServer) Status(ctx context.Context, _ *pb.StatusRequest) (*pb.StatusResponse, error) {
	if _, err := s.admit(ctx); err != nil {
		return nil, err
	}
	leader, term := s.service.GetLeader()
	logIndex := s.service.GetLogIndex()
	self := s.service.Members().FindByKey(s.service.Self())
	response := &pb.StatusResponse{
		Header:           s.newHeader(logIndex),
		Version:          apiVersion,
		Leader:           getMemberID(leader),
		RaftTerm:         term,
		RaftIndex:        logIndex,
		RaftAppliedIndex: logIndex,
		IsLearner:        self == nil || self.Role != membership.RoleVoter || self.Learner,
		DowngradeInfo:    &pb.DowngradeInfo{},
	}
	if !s.service.HasLeader() {
		response.Errors = []string{rpctypes.ErrNoLeader.Error()}
	}
	return response, nil
}

// Alarm lists no alarms, because peerlog has none. `etcdctl endpoint health` calls it.
func (s maintenanceServer) Alarm(ctx context.Context, request *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	if _, err := s.admit(ctx); err != nil {
		return nil, err
	}
	if request.Action != pb.AlarmRequest_GET {
		return nil, status.Errorf(codes.Unimplemented, "peerlog: alarm action %s is not supported", request.Action)
	}
	return &pb.AlarmResponse{Header: s.newHeader(s.service.GetLogIndex())}, nil
}
