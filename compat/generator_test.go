package compat

import (
	"fmt"
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// generatedKeys has at most 12 keys. Above that etcd's sort is not stable, so its order of ties is arbitrary.
var generatedKeys = []string{"\x00", "a", "a\x00", "a/1", "a/2", "a/3", "a0", "b", "b/1", "c", "\xff", "\xff\xff"}

// generator makes random requests, some of them invalid, on a few keys and leases.
type generator struct {
	*rand.Rand
	revision int64 // the latest seen
}

func pick[T any](g *generator, choices ...T) T { return choices[g.IntN(len(choices))] }

func (g *generator) isChosen(percent int) bool { return g.IntN(100) < percent }

// pickOptional returns value with the given probability, and otherwise the zero value.
func pickOptional[T any](g *generator, percent int, value T) (result T) {
	if g.isChosen(percent) {
		return value
	}
	return result
}

func (g *generator) pickKey() []byte { return pickOptional(g, 99, []byte(pick(g, generatedKeys...))) }

// pickEnd returns the end of a range, which may be at or below its start.
func (g *generator) pickEnd(percent int) []byte {
	return pickOptional(g, percent, pick(g, g.pickKey(), []byte{0}))
}

func (g *generator) pickValue() []byte { return pickOptional(g, 90, fmt.Append(nil, g.IntN(8))) }

func (g *generator) pickLease() int64 { return pick[int64](g, 1, 2, 3, 1<<62) }

func (g *generator) pickRevision() int64 {
	return max(1, g.revision+pick(g, 0, 1, -1, -g.Int64N(10), -g.Int64N(30), -g.Int64N(200)))
}

func (g *generator) newPut() *pb.PutRequest {
	request := &pb.PutRequest{Key: g.pickKey(), PrevKv: g.isChosen(40), IgnoreValue: g.isChosen(6), IgnoreLease: g.isChosen(6)}
	if !request.IgnoreValue || g.isChosen(15) {
		request.Value = g.pickValue()
	}
	request.Lease = pickOptional(g, 20, g.pickLease())
	return request
}

func (g *generator) newDelete() *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Key: g.pickKey(), RangeEnd: g.pickEnd(25), PrevKv: g.isChosen(50)}
}

func (g *generator) newRange() *pb.RangeRequest {
	pickBound := func() int64 { return pickOptional(g, 8, pick(g, g.pickRevision(), g.pickRevision(), -1)) }
	request := &pb.RangeRequest{
		Key:               g.pickKey(),
		RangeEnd:          g.pickEnd(80),
		Limit:             pickOptional(g, 40, g.Int64N(6)-1),
		Revision:          pickOptional(g, 25, g.pickRevision()),
		Serializable:      g.isChosen(30),
		KeysOnly:          g.isChosen(20),
		CountOnly:         g.isChosen(10),
		MinModRevision:    pickBound(),
		MaxModRevision:    pickBound(),
		MinCreateRevision: pickBound(),
		MaxCreateRevision: pickBound(),
	}
	if g.isChosen(40) {
		request.SortTarget = pb.RangeRequest_SortTarget(g.IntN(5) + pickOptional(g, 2, 5))
		request.SortOrder = pb.RangeRequest_SortOrder(g.IntN(3) + pickOptional(g, 2, 3))
	}
	if request.SortOrder == pb.RangeRequest_NONE && request.SortTarget != pb.RangeRequest_KEY {
		request.Limit, request.SortOrder = 0, pickOptional(g, 50, pb.RangeRequest_ASCEND) // etcd applies this limit before sorting
	}
	return request
}

func (g *generator) newCompare() *pb.Compare {
	compare := &pb.Compare{Key: g.pickKey(), RangeEnd: g.pickEnd(20), Result: pb.Compare_CompareResult(g.IntN(4)), Target: pb.Compare_CompareTarget(g.IntN(5))}
	target := compare.Target
	if g.isChosen(3) { // an operand of another target counts as zero
		target = pb.Compare_CompareTarget(g.IntN(5))
	}
	switch revision := pickOptional(g, 70, g.pickRevision()); target {
	case pb.Compare_VERSION:
		compare.TargetUnion = &pb.Compare_Version{Version: g.Int64N(5) - 1}
	case pb.Compare_CREATE:
		compare.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: revision}
	case pb.Compare_MOD:
		compare.TargetUnion = &pb.Compare_ModRevision{ModRevision: revision}
	case pb.Compare_VALUE:
		compare.TargetUnion = &pb.Compare_Value{Value: g.pickValue()}
	case pb.Compare_LEASE:
		compare.TargetUnion = &pb.Compare_Lease{Lease: pickOptional(g, 50, g.pickLease())}
	}
	return compare
}

// newTxn avoids the two overlaps of a put and a delete that peerlog refuses and
// etcd overlooks: with a delete that has no upper bound, and with a delete in a
// nested transaction that follows another one.
func (g *generator) newTxn(depth int, mayDelete bool) *pb.TxnRequest {
	request := &pb.TxnRequest{Success: g.newOperations(depth, mayDelete), Failure: g.newOperations(depth, mayDelete)}
	for range g.IntN(3) {
		request.Compare = append(request.Compare, g.newCompare())
	}
	return request
}

func (g *generator) newOperations(depth int, mayDelete bool) (operations []*pb.RequestOp) {
	mayNestDelete := mayDelete
	for range g.IntN(6 - depth) {
		operation := &pb.RequestOp{}
		switch roll := g.IntN(1000); {
		case roll < 350:
			operation.Request = &pb.RequestOp_RequestPut{RequestPut: g.newPut()}
		case roll < 480 && mayDelete:
			request := g.newDelete()
			if string(request.RangeEnd) == "\x00" {
				request.RangeEnd = []byte("\xff\xff\xff")
			}
			operation.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}
		case roll < 600 && depth < 3:
			operation.Request = &pb.RequestOp_RequestTxn{RequestTxn: g.newTxn(depth+1, mayNestDelete)}
			mayNestDelete = false
		case roll < 998:
			operation.Request = &pb.RequestOp_RequestRange{RequestRange: g.newRange()}
		}
		operations = append(operations, operation)
	}
	return operations
}

func (g *generator) newWatch(startRevision int64) *pb.WatchCreateRequest {
	return &pb.WatchCreateRequest{
		Key:           g.pickKey(),
		RangeEnd:      g.pickEnd(80),
		StartRevision: pick(g, startRevision, startRevision, startRevision, pickOptional(g, 20, int64(-1))),
		PrevKv:        g.isChosen(50),
		Filters:       pickOptional(g, 30, []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_FilterType(g.IntN(2))}),
		WatchId:       pickOptional(g, 30, int64(7)),
	}
}
