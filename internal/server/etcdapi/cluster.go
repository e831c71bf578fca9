package etcdapi

import (
	"context"
	"encoding/json"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// apiVersion is the etcd release whose API is served. Clients enable features by it.
const apiVersion = "3.7.0"

var errNoEndpoints = status.Error(codes.FailedPrecondition,
	"peerlog: MemberList needs the members' etcd endpoints in this node's configuration")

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
		return nil, errNoEndpoints
	}
	return list, nil
}

type maintenanceServer struct {
	pb.UnimplementedMaintenanceServer
	*Server
}

func (s maintenanceServer) Status(ctx context.Context, _ *pb.StatusRequest) (*pb.StatusResponse, error) {
	response, err := s.execute(ctx, &protocol.Request{Kind: protocol.KindGetStatus})
	if err != nil {
		return nil, err
	}
	var node struct {
		RaftIndex uint64 `json:"raft_index"`
		LogBytes  int64  `json:"log_bytes"`
		Problem   string `json:"problem"`
	}
	if err := json.Unmarshal(response.Status, &node); err != nil {
		return nil, convertError(err)
	}
	leader, _ := s.service.GetLeader()
	size := max(node.LogBytes, 1) // etcdctl divides by it
	converted := &pb.StatusResponse{
		Header:           s.newHeader(response.LogIndex),
		Version:          apiVersion,
		DbSize:           size,
		DbSizeInUse:      size,
		Leader:           getMemberID(leader),
		RaftTerm:         s.service.GetTerm(),
		RaftIndex:        node.RaftIndex,
		RaftAppliedIndex: node.RaftIndex,
		IsLearner:        !s.isVoter(),
		DowngradeInfo:    &pb.DowngradeInfo{},
	}
	if !s.hasLeader() {
		converted.Errors = append(converted.Errors, rpctypes.ErrNoLeader.Error())
	}
	if node.Problem != "" {
		converted.Errors = append(converted.Errors, "peerlog: "+node.Problem)
	}
	return converted, nil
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
