package kv

import (
	"github.com/delvane/peerlog/internal/base/invariants"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
)

// attributor tracks the writer of each log index of the batch under construction.
type attributor struct {
	spans record.Attribution // without times, which finishAttribution sets
	// attributedIndex is the last log index that has a writer.
	attributedIndex uint64
	// loggedMembers is the list whose differences from its predecessor are in the log.
	loggedMembers *membership.List
	// hasReturnedJob means that the current write has ended the lease of a claim, even if its job is superseded.
	hasReturnedJob bool
	// annotations are those of the current write.
	annotations []record.KeyAnnotation

	clockRunBase   uint64
	lastUnixMillis int64
}

func newAttributor(state State) attributor {
	logIndex := state.Position().LogIndex
	return attributor{attributedIndex: logIndex, loggedMembers: state.Members(), clockRunBase: logIndex}
}

// attribute makes writer the writer of every change that has none yet.
func (e *Evaluator) attribute(writer string) {
	e.logMemberChanges()
	invariants.Assert(e.logIndex >= e.attributor.attributedIndex, "an attributed log index was rolled back")
	if e.logIndex > e.attributor.attributedIndex {
		span := record.Span{
			Stamp:       record.Stamp{Writer: writer},
			LastIndex:   e.logIndex,
			IsAnnotated: true,
			Annotations: e.attributor.annotations,
		}
		invariants.Assert(len(span.Annotations) == 0 || e.logIndex == e.attributor.attributedIndex+1,
			"an annotated write has several log indexes")
		e.attributor.spans = e.attributor.spans.Extend(span)
		e.attributor.attributedIndex = e.logIndex
	}
	e.attributor.annotations = nil
}

// annotate records the purpose of the current write's change of key.
func (a *attributor) annotate(key []byte, annotation record.Annotation) {
	a.annotations = append(a.annotations, record.NewKeyAnnotation(key, annotation))
}

// logMemberChanges appends one event for each member that changed since the last call.
// Their topic is empty, so no client can append one and no key range holds one.
func (e *Evaluator) logMemberChanges() {
	if e.members == e.attributor.loggedMembers {
		return
	}
	events := record.ListMemberChanges(e.attributor.loggedMembers, e.members, e.logIndex+1)
	e.attributor.loggedMembers = e.members
	for _, event := range events {
		e.addChange(event.Kind, event.KeyValue)
		e.logIndex = event.ModIndex
	}
}

// finishAttribution returns the attribution of the current batch.
func (e *Evaluator) finishAttribution() record.Attribution {
	e.attribute(record.ClusterWriter)
	state := &e.attributor
	spans := state.spans
	if len(spans) == 0 {
		return nil
	}
	unixMillis := e.getWallTime().UnixMilli()
	if unixMillis < state.lastUnixMillis {
		state.clockRunBase = e.baseLogIndex
	}
	state.lastUnixMillis = unixMillis
	for index := range spans {
		spans[index].UnixMillis, spans[index].ClockRunBase = unixMillis, state.clockRunBase
	}
	state.spans = make(record.Attribution, 0, len(spans))
	return spans
}
