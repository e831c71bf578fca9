package grpcserver

import (
	"bufio"
	"bytes"
	"io"
	"net/url"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/delvane/peerlog/internal/base/syncutil"
)

const (
	// turnBytes is what one call may write before the others get their turn.
	turnBytes = 64 << 10
	// maxStatusBytes keeps the escaped trailers within one frame.
	maxStatusBytes = 2 << 10
)

type commandKind uint8

const (
	commandSend            commandKind = iota // call, data
	commandFinish                             // call, response or err
	commandAbandon                            // call; the client has reset it
	commandRefuse                             // value is a stream ID
	commandAddCredit                          // from the client: call or nil, value
	commandGrantCredit                        // to the client: call or nil, value
	commandSetStreamWindow                    // value
	commandSetTableSize                       // value
	commandAnswerSettings
	commandAnswerPing // data
	commandGoAway     // value is an error code
)

// command is an instruction to the writer, which owns all sending state.
type command struct {
	kind     commandKind
	value    uint32
	call     *Call
	data     []byte
	response proto.Message
	err      error
}

// output is the sending state of one call.
type output struct {
	messages     [][]byte // the first may be partly written
	credit       int64    // the stream's window, less the initial window
	err          error
	isHeaderSent bool
	isFinishing  bool // the status follows messages
	isWaiting    bool // in writer.runnable or writer.stalled
	isEnded      bool
}

// writer encodes a connection's frames. It ignores the errors of single frames:
// buffer keeps the first, and run finds it at the next check.
type writer struct {
	*connection
	buffer      *bufio.Writer
	framer      *http2.Framer
	encoder     *hpack.Encoder
	headerBlock bytes.Buffer
	scratch     []byte

	connectionWindow, streamWindow int64
	runnable                       []*Call            // wait for their turn or the connection's window
	stalled                        map[*Call]struct{} // wait for their own window
}

func newWriter(c *connection, socket io.Writer) *writer {
	w := &writer{
		connection: c, buffer: bufio.NewWriterSize(socket, bufferBytes), scratch: make([]byte, 0, maxFrameBytes),
		connectionWindow: defaultWindowBytes, streamWindow: defaultWindowBytes, stalled: make(map[*Call]struct{}),
	}
	w.framer, w.encoder = http2.NewFramer(w.buffer, nil), hpack.NewEncoder(&w.headerBlock)
	return w
}

func (w *writer) run() error {
	_ = w.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxCalls},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(w.getStreamWindow())},
	)
	_ = w.framer.WriteWindowUpdate(0, connectionWindowBytes-defaultWindowBytes)
	var commands []command
	for hasYielded := false; ; {
		canWrite := len(w.runnable) > 0 && w.connectionWindow > 0
		var isLast bool
		commands, isLast = w.takeCommands(commands, !canWrite && w.buffer.Buffered() == 0)
		for index := range commands {
			w.execute(&commands[index])
		}
		clear(commands)
		for remaining := len(w.runnable); remaining > 0 && w.connectionWindow > 0; remaining-- {
			call := w.runnable[0]
			w.runnable[0], w.runnable, call.output.isWaiting = nil, w.runnable[1:], false
			w.writeTurn(call)
		}
		if _, err := w.buffer.Write(nil); err != nil || isLast {
			return w.buffer.Flush()
		}
		switch {
		case len(commands) > 0 || canWrite:
		case !hasYielded: // on a busy node more replies arrive, and share the system call
			hasYielded = true
			runtime.Gosched()
		default:
			hasYielded = false
			if err := w.buffer.Flush(); err != nil {
				return err
			}
		}
	}
}

func (w *writer) execute(next *command) {
	call := next.call
	if call != nil && (call.output.isEnded || (call.output.isFinishing && next.kind <= commandFinish)) {
		return
	}
	switch next.kind {
	case commandSend:
		call.output.messages = append(call.output.messages, next.data)
		w.writeTurn(call)
	case commandFinish:
		w.finish(call, next.response, next.err)
	case commandAbandon:
		w.end(call)
		w.runnable = slices.DeleteFunc(w.runnable, func(other *Call) bool { return other == call })
	case commandRefuse:
		_ = w.framer.WriteRSTStream(next.value, http2.ErrCodeRefusedStream)
	case commandAddCredit:
		if call == nil {
			w.connectionWindow += int64(next.value)
		} else {
			call.output.credit += int64(next.value)
			w.resume(call)
		}
	case commandGrantCredit:
		streamID := uint32(0)
		if call != nil {
			streamID = call.streamID
		}
		_ = w.framer.WriteWindowUpdate(streamID, next.value)
	case commandSetStreamWindow:
		w.streamWindow = int64(next.value)
		for call := range w.stalled {
			w.resume(call)
		}
	case commandSetTableSize:
		w.encoder.SetMaxDynamicTableSize(next.value)
	case commandAnswerSettings:
		_ = w.framer.WriteSettingsAck()
	case commandAnswerPing:
		_ = w.framer.WritePing(true, [8]byte(next.data))
	case commandGoAway:
		_ = w.framer.WriteGoAway(w.getLastStreamID(), http2.ErrCode(next.value), nil)
	}
}

func (w *writer) finish(call *Call, response proto.Message, err error) {
	if err == nil && response != nil {
		var data []byte
		if data, err = appendMessage(w.scratch, response); err == nil {
			if len(data) <= cap(w.scratch) { // one frame, which is copied only if it must wait
				if data = data[w.writeData(call, data):]; len(data) > 0 {
					data = bytes.Clone(data)
				}
			}
			if len(data) > 0 {
				call.output.messages = append(call.output.messages, data)
			}
		}
	}
	call.output.isFinishing, call.output.err = true, err
	w.writeTurn(call)
}

func (w *writer) resume(call *Call) {
	if _, isStalled := w.stalled[call]; isStalled {
		delete(w.stalled, call)
		w.runnable = append(w.runnable, call)
	}
}

// writeTurn writes what call's turn and the windows permit, and schedules the rest.
func (w *writer) writeTurn(call *Call) {
	out := &call.output
	if out.isWaiting {
		return
	}
	writtenBytes := 0
	for len(out.messages) > 0 && writtenBytes < turnBytes {
		size := w.writeData(call, out.messages[0])
		if size == 0 {
			break
		}
		writtenBytes += size
		if out.messages[0] = out.messages[0][size:]; len(out.messages[0]) == 0 {
			out.messages[0], out.messages = nil, out.messages[1:]
		}
	}
	if writtenBytes > 0 && call.unwrittenBytes.Add(-int64(writtenBytes)) < sendQuotaBytes {
		syncutil.Notify(call.outputReady)
	}
	out.isWaiting = len(out.messages) > 0
	switch {
	case out.isWaiting && w.streamWindow+out.credit <= 0:
		w.stalled[call] = struct{}{}
	case out.isWaiting:
		w.runnable = append(w.runnable, call)
	case out.isFinishing:
		w.writeStatus(call)
	}
}

// writeData writes at most one frame from the start of data, and returns its size.
func (w *writer) writeData(call *Call, data []byte) int {
	size := min(int64(len(data)), maxFrameBytes, w.connectionWindow, w.streamWindow+call.output.credit)
	if size <= 0 {
		return 0
	}
	if w.encodeResponseHeader(call) {
		w.writeHeaderBlock(call, false)
	}
	_ = w.framer.WriteData(call.streamID, false, data[:size])
	w.connectionWindow -= size
	call.output.credit -= size
	return int(size)
}

// encodeResponseHeader reports whether this is call's first output.
func (w *writer) encodeResponseHeader(call *Call) bool {
	if call.output.isHeaderSent {
		return false
	}
	call.output.isHeaderSent = true
	_ = w.encoder.WriteField(hpack.HeaderField{Name: ":status", Value: "200"})
	_ = w.encoder.WriteField(hpack.HeaderField{Name: "content-type", Value: contentType})
	return true
}

func (w *writer) writeHeaderBlock(call *Call, isEnd bool) {
	_ = w.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: call.streamID, BlockFragment: w.headerBlock.Bytes(), EndHeaders: true, EndStream: isEnd})
	w.headerBlock.Reset()
}

func (w *writer) writeStatus(call *Call) {
	w.encodeResponseHeader(call)
	outcome, isStatus := status.FromError(call.output.err)
	if !isStatus {
		outcome = status.FromContextError(call.output.err)
	}
	_ = w.encoder.WriteField(hpack.HeaderField{Name: "grpc-status", Value: strconv.Itoa(int(outcome.Code()))})
	if message := outcome.Message(); message != "" {
		_ = w.encoder.WriteField(hpack.HeaderField{Name: "grpc-message", Value: url.PathEscape(message[:min(len(message), maxStatusBytes)])})
	}
	w.writeHeaderBlock(call, true)
	if !call.isInputEnded.Load() {
		_ = w.framer.WriteRSTStream(call.streamID, http2.ErrCodeNo)
	}
	w.end(call)
}

func (w *writer) end(call *Call) {
	call.output = output{isEnded: true}
	delete(w.stalled, call)
	w.removeCall(call)
}
