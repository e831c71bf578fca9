package watch

import (
	"bytes"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// filterID identifies what a watch selects, apart from its partition.
type filterID struct {
	start, end                              string
	filter                                  protocol.KeyFilter
	omitsPuts, omitsDeletes, includesEvents bool
}

func makeFilterID(request *protocol.WatchRequest) filterID {
	id := filterID{
		start: string(request.Key), end: string(request.GetUpperBound()), filter: request.Filter,
		omitsPuts: request.OmitPuts, omitsDeletes: request.OmitDeletes, includesEvents: request.IncludeEvents,
	}
	id.filter.Partition = 0
	return id
}

// filterGroup has the subscriptions with one filterID, so that a change costs one match and one hash for all of them.
type filterGroup struct {
	// request has only the fields of the filterID, because the group can outlast its first subscription.
	request           protocol.WatchRequest
	interval          *interval[*filterGroup]
	byPartition       [][]*subscription
	subscriptionCount int
}

// subscriptionIndex finds the subscriptions that select a change. The zero value is empty. Hub.mutex guards it.
type subscriptionIndex struct {
	groups map[filterID]*filterGroup
	ranges intervalTree[*filterGroup]
}

func (x *subscriptionIndex) add(added *subscription) {
	request := added.request
	id := makeFilterID(request)
	group := x.groups[id]
	if group == nil {
		group = &filterGroup{byPartition: make([][]*subscription, max(id.filter.PartitionCount, 1))}
		group.request = protocol.WatchRequest{
			Filter: id.filter, OmitPuts: id.omitsPuts, OmitDeletes: id.omitsDeletes, IncludeEvents: id.includesEvents,
		}
		group.interval = x.ranges.insert(bytes.Clone(request.Key), bytes.Clone(request.GetUpperBound()), group)
		if x.groups == nil {
			x.groups = map[filterID]*filterGroup{}
		}
		x.groups[id] = group
	}
	partition := &group.byPartition[request.Filter.Partition]
	added.filterID, added.indexInPartition = id, len(*partition)
	*partition = append(*partition, added)
	group.subscriptionCount++
}

func (x *subscriptionIndex) remove(removed *subscription) {
	group := x.groups[removed.filterID]
	partition := &group.byPartition[removed.request.Filter.Partition]
	lastIndex := len(*partition) - 1
	last := (*partition)[lastIndex]
	(*partition)[removed.indexInPartition], last.indexInPartition = last, removed.indexInPartition
	(*partition)[lastIndex], *partition = nil, (*partition)[:lastIndex]
	if group.subscriptionCount--; group.subscriptionCount == 0 {
		x.ranges.remove(group.interval)
		delete(x.groups, removed.filterID)
	}
}

// visitSelecting passes each subscription that selects a change of key with kind to visit.
func (x *subscriptionIndex) visitSelecting(kind record.Kind, key []byte, visit func(*subscription)) {
	x.ranges.visitContaining(key, func(group *filterGroup) {
		if !isKindSelected(&group.request, kind) {
			return
		}
		if partition, isMatch := group.request.Filter.FindPartition(key); isMatch {
			for _, target := range group.byPartition[partition] {
				visit(target)
			}
		}
	})
}
