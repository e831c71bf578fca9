package grpcserver

import (
	"context"
	"errors"
	"io"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	maxHeaderBytes = 16 << 10
	// connectionWindowBytes is returned as data arrives; the stream windows bound the memory.
	connectionWindowBytes = 16 << 20
)

var errProtocol = http2.ConnectionError(http2.ErrCodeProtocol)

// reader decodes a connection's frames and starts its calls.
type reader struct {
	*connection
	framer        *http2.Framer
	decoder       *hpack.Decoder
	highestID     uint32 // of the streams that the client has opened
	receivedBytes uint32 // since the last connection window update
	latest        *Call  // saves a lookup for the data that follows the headers
	block         headerBlock
}

// headerBlock collects the fields of a HEADERS frame and its continuations.
type headerBlock struct {
	isNewStream, isEndOfStream         bool
	verb, path, contentType, timeout   string
	metadata                           []hpack.HeaderField
	encodedBytes, decodedBytes, stream uint32
}

func newReader(c *connection, input io.Reader) *reader {
	r := &reader{connection: c, framer: http2.NewFramer(nil, input)}
	r.framer.SetReuseFrames()
	r.framer.SetMaxReadFrameSize(maxFrameBytes)
	r.decoder = hpack.NewDecoder(headerTableBytes, r.block.addField)
	return r
}

func (r *reader) run() error {
	for {
		frame, err := r.framer.ReadFrame()
		if err == nil {
			err = r.handleFrame(frame)
		}
		if err == nil {
			continue
		}
		if errors.Is(err, http2.ErrFrameTooLarge) {
			return http2.ConnectionError(http2.ErrCodeFrameSize)
		}
		// The framer skips a frame with a stream error, and with it any header table updates.
		if streamErr, ok := errors.AsType[http2.StreamError](err); ok {
			return http2.ConnectionError(streamErr.Code)
		}
		return err
	}
}

func (r *reader) handleFrame(frame http2.Frame) error {
	switch frame := frame.(type) {
	case *http2.HeadersFrame:
		if frame.StreamID%2 == 0 {
			return errProtocol
		}
		r.block = headerBlock{stream: frame.StreamID, isNewStream: frame.StreamID > r.highestID, isEndOfStream: frame.StreamEnded()}
		r.highestID = max(r.highestID, frame.StreamID)
		return r.handleHeaderFragment(frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.ContinuationFrame: // the framer has checked its order
		return r.handleHeaderFragment(frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.DataFrame:
		return r.handleData(frame)
	case *http2.RSTStreamFrame:
		if call := r.findCall(frame.StreamID); call != nil {
			call.cancel()
			r.enqueueFromReader(command{kind: commandAbandon, call: call})
		}
	case *http2.WindowUpdateFrame:
		if call := r.findCall(frame.StreamID); call != nil || frame.StreamID == 0 {
			r.enqueueFromReader(command{kind: commandAddCredit, call: call, value: frame.Increment})
		}
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			return r.handleSettings(frame)
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			r.enqueueFromReader(command{kind: commandAnswerPing, data: new(frame.Data)[:]})
		}
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

func (r *reader) handleSettings(frame *http2.SettingsFrame) error {
	err := frame.ForeachSetting(func(setting http2.Setting) error {
		if err := setting.Valid(); err != nil {
			return err
		}
		switch setting.ID {
		case http2.SettingInitialWindowSize:
			r.enqueueFromReader(command{kind: commandSetStreamWindow, value: setting.Val})
		case http2.SettingHeaderTableSize:
			r.enqueueFromReader(command{kind: commandSetTableSize, value: setting.Val})
		}
		return nil
	})
	if err == nil {
		r.enqueueFromReader(command{kind: commandAnswerSettings})
	}
	return err
}

func (b *headerBlock) addField(field hpack.HeaderField) {
	if b.decodedBytes += field.Size(); b.decodedBytes > maxHeaderBytes {
		return
	}
	switch field.Name {
	case ":method":
		b.verb = field.Value
	case ":path":
		b.path = field.Value
	case "content-type":
		b.contentType = field.Value
	case "grpc-timeout":
		b.timeout = field.Value
	case ":scheme", ":authority", "te", "user-agent", "grpc-accept-encoding":
	default:
		b.metadata = append(b.metadata, field)
	}
}

func (r *reader) handleHeaderFragment(fragment []byte, isLast bool) error {
	if r.block.encodedBytes += uint32(len(fragment)); r.block.encodedBytes > 4*maxHeaderBytes {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	_, err := r.decoder.Write(fragment)
	if err == nil && isLast {
		err = r.decoder.Close()
	}
	switch {
	case err != nil:
		return http2.ConnectionError(http2.ErrCodeCompression)
	case !isLast:
	case r.block.isNewStream:
		r.startCall(&r.block)
	default: // a gRPC client sends no trailers
		return errProtocol
	}
	return nil
}

func (r *reader) startCall(block *headerBlock) {
	target, isKnown := r.server.methods[block.path]
	call := &Call{connection: r.connection, streamID: block.stream, metadata: block.metadata, start: target.start}
	timeout, hasTimeout := parseTimeout(block.timeout)
	if hasTimeout && target.serve != nil {
		call.Context, call.cancel = context.WithTimeout(context.Background(), timeout)
	} else { // the client resets the stream at its deadline, which saves an asynchronous call a timer
		call.Context, call.cancel = context.WithCancel(context.Background())
	}
	if target.serve != nil {
		call.inputReady, call.outputReady = make(chan struct{}, 1), make(chan struct{}, 1)
	}
	if !r.admit(call) {
		call.cancel()
		r.enqueueFromReader(command{kind: commandRefuse, value: block.stream})
		return
	}
	r.latest = call
	switch {
	case block.decodedBytes > maxHeaderBytes:
		call.reject(status.Errorf(codes.ResourceExhausted, "headers have %d bytes, above the limit of %d", block.decodedBytes, maxHeaderBytes))
	case block.verb != "POST" || !strings.HasPrefix(block.contentType, contentType):
		call.reject(status.Errorf(codes.InvalidArgument, "request has method %q and content type %q, expected POST and %s", block.verb, block.contentType, contentType))
	case !isKnown:
		call.reject(status.Errorf(codes.Unimplemented, "unknown method %s", block.path))
	case target.serve != nil:
		r.server.goroutines.Go(func() { call.Reply(nil, target.serve(call)) })
	}
	if block.isEndOfStream {
		call.receiveData(nil, 0, true)
	}
}

var timeoutUnits = map[byte]time.Duration{'H': time.Hour, 'M': time.Minute, 'S': time.Second, 'm': time.Millisecond, 'u': time.Microsecond, 'n': time.Nanosecond}

// parseTimeout parses grpc-timeout. A malformed value, or one beyond time.Duration, sets no timeout.
func parseTimeout(text string) (time.Duration, bool) {
	if text == "" {
		return 0, false
	}
	unit := timeoutUnits[text[len(text)-1]]
	count, err := strconv.ParseUint(text[:len(text)-1], 10, 32)
	timeout := time.Duration(count) * unit
	return timeout, err == nil && unit != 0 && timeout/unit == time.Duration(count)
}

func (r *reader) handleData(frame *http2.DataFrame) error {
	if frame.StreamID > r.highestID {
		return errProtocol
	}
	if r.receivedBytes += frame.Length; r.receivedBytes >= connectionWindowBytes/4 {
		r.enqueueFromReader(command{kind: commandGrantCredit, value: r.receivedBytes})
		r.receivedBytes = 0
	}
	call := r.latest
	if call == nil || call.streamID != frame.StreamID {
		call = r.findCall(frame.StreamID)
	}
	if call != nil { // otherwise the call has ended, and the client does not know yet
		call.receiveData(frame.Data(), int(frame.Length)-len(frame.Data()), frame.StreamEnded())
	}
	return nil
}
