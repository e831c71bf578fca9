package nativeapi

import (
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/server/service"
)

// earlyWrite is a write of a client that accepts early outcomes.
type earlyWrite struct {
	stream       *requestStream
	callID       uint64
	requestBytes int
	entry        protocol.EntryID
}

// ReceiveEarly implements service.EarlyReceiver.
func (w *earlyWrite) ReceiveEarly(entry protocol.EntryID, response *protocol.Response, err error) {
	w.entry = entry
	// The request stays charged, so that the stream sends heartbeats until the final result.
	w.stream.addReply(reply{callID: w.callID, entry: entry}, 0, true, response, err)
}

func (w *earlyWrite) finish(response *protocol.Response, err error) {
	r := w.stream
	if err != service.ErrConfirmed { //nolint:errorlint // it is never wrapped
		r.addReply(reply{callID: w.callID}, w.requestBytes, true, response, err)
		return
	}
	r.mutex.Lock()
	r.requestBytes -= w.requestBytes
	// One frame confirms every write of the entry.
	isNew := w.entry != r.confirmedEntry
	if isNew {
		r.confirmedEntry = w.entry
		r.replies = append(r.replies, reply{entry: w.entry, isCommit: true})
	}
	isFull := r.requestBytes+w.requestBytes+r.responseBytes >= maxHeldBytes
	r.mutex.Unlock()
	if isNew {
		syncutil.Notify(r.wakeWriter)
	}
	if isFull {
		syncutil.Notify(r.wakeReader)
	}
}

func (r *requestStream) awaitEntry(message []byte) error {
	entry, _, err := protocol.SplitEntryID(message)
	r.mutex.Lock()
	r.awaitedEntry = entry
	r.mutex.Unlock()
	syncutil.Notify(r.wakeWriter)
	return err
}

// writeCommittedEntry reports each newly committed entry until the node has reached awaited.
// While it has not, the returned channel is closed by the next commit.
func (r *requestStream) writeCommittedEntry(
	writer *protocol.MessageWriter, awaited protocol.EntryID,
) (changed <-chan struct{}, err error) {
	if !awaited.IsAfter(r.reportedEntry) {
		return nil, nil
	}
	committed, changed := r.server.backend.GetCommittedEntry()
	if committed.IsAfter(r.reportedEntry) {
		r.reportedEntry = committed
		err = writer.Write(protocol.FrameCommitted, protocol.AppendEntryID(nil, committed), nil)
	}
	if !awaited.IsAfter(committed) {
		return nil, err
	}
	return changed, err
}
