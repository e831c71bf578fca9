package grpcserver

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// script builds the frames of a client.
type script struct {
	*http2.Framer
	output, block bytes.Buffer
	encoder       *hpack.Encoder
}

func newScript(build func(*script)) []byte {
	s := &script{}
	s.Framer, s.encoder = http2.NewFramer(&s.output, nil), hpack.NewEncoder(&s.block)
	s.AllowIllegalWrites = true
	_ = s.WriteSettings()
	build(s)
	return s.output.Bytes()
}

func (s *script) open(streamID uint32, path string) {
	for _, field := range [][2]string{{":method", "POST"}, {":path", path}, {"content-type", contentType}} {
		_ = s.encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
	}
	_ = s.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: s.block.Bytes(), EndHeaders: true})
	s.block.Reset()
}

func newCallScript(path string, frames ...string) []byte {
	return newScript(func(s *script) {
		s.open(1, path)
		for index, frame := range frames {
			_ = s.WriteDataPadded(1, index == len(frames)-1, []byte(frame), make([]byte, index))
		}
	})
}

// runScript returns the statuses, resets and GOAWAY codes with which a server answers input.
func runScript(t *testing.T, input []byte) (outcomes []string) {
	synctest.Test(t, func(t *testing.T) {
		server := newTestService().newServer()
		client, socket := net.Pipe()
		server.goroutines.Go(func() { server.serveConnection(socket) })
		server.goroutines.Go(func() {
			_, _ = client.Write(append([]byte(http2.ClientPreface), input...))
			time.Sleep(time.Minute)
			client.Close()
		})
		defer server.goroutines.Wait()
		framer := http2.NewFramer(nil, client)
		framer.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
		for dataBytes := 0; dataBytes < 1<<20; { // the fuzzer can open a flood with unlimited windows
			frame, err := framer.ReadFrame()
			if err != nil {
				require.Contains(t, []error{io.EOF, io.ErrClosedPipe}, err, "the server's own frames are valid")
				return
			}
			switch frame := frame.(type) {
			case *http2.DataFrame:
				dataBytes += len(frame.Data())
			case *http2.MetaHeadersFrame:
				for _, field := range frame.Fields {
					if field.Name == "grpc-status" {
						outcomes = append(outcomes, "status "+field.Value)
					}
				}
			case *http2.RSTStreamFrame:
				if frame.ErrCode != http2.ErrCodeNo {
					outcomes = append(outcomes, "reset "+frame.ErrCode.String())
				}
			case *http2.GoAwayFrame:
				outcomes = append(outcomes, "goaway "+frame.ErrCode.String())
			}
		}
	})
	return outcomes
}

const encodedMessage = "\x00\x00\x00\x00\x03\x0a\x01a"

type frameCase struct {
	name     string
	input    []byte
	expected []string
}

func listFrameCases() []frameCase {
	withWindow := func(window uint32, build func(*script)) []byte {
		return newScript(func(s *script) {
			_ = s.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: window}, http2.Setting{ID: http2.SettingHeaderTableSize})
			s.open(1, "/test/EchoAsync")
			_ = s.WriteData(1, true, []byte(encodedMessage))
			build(s)
		})
	}
	cases := []frameCase{
		{"closed window", withWindow(0, func(*script) {}), nil},
		{"window one byte short", withWindow(3, func(s *script) { _ = s.WriteWindowUpdate(1, 4) }), nil},
		{"window opened by an update", withWindow(3, func(s *script) { _ = s.WriteWindowUpdate(1, 5) }), []string{"status 0"}},
		{"window opened by settings", withWindow(0, func(s *script) { _ = s.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 8}) }), []string{"status 0"}},
		{"even stream", newScript(func(s *script) { s.open(2, "/test/Echo") }), []string{"goaway PROTOCOL_ERROR"}},
		{"data before headers", newScript(func(s *script) { _ = s.WriteData(1, true, nil) }), []string{"goaway PROTOCOL_ERROR"}},
		{"oversized frame", newScript(func(s *script) { _ = s.WriteData(1, true, make([]byte, maxFrameBytes+1)) }), []string{"goaway FRAME_SIZE_ERROR"}},
		{"invalid header block", newScript(func(s *script) {
			_ = s.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0xff, 0x7f}, EndHeaders: true})
		}), []string{"goaway COMPRESSION_ERROR"}},
	}
	for _, path := range unaryPaths {
		cases = append(cases,
			frameCase{"split and padded " + path, newCallScript(path, "", encodedMessage[:2], encodedMessage[2:6], encodedMessage[6:], ""), []string{"status 0"}},
			frameCase{"no message " + path, newCallScript(path, ""), []string{"status 13"}},
			frameCase{"truncated " + path, newCallScript(path, encodedMessage[:7]), []string{"status 13"}},
			frameCase{"invalid protobuf " + path, newCallScript(path, "\x00\x00\x00\x00\x01\xff"), []string{"status 13"}},
			frameCase{"compressed " + path, newCallScript(path, "\x01"+encodedMessage[1:]), []string{"status 12"}},
			frameCase{"4 GiB length " + path, newCallScript(path, "\x00\xff\xff\xff\xff"), []string{"status 8"}},
		)
	}
	return cases
}

func TestFrames(t *testing.T) {
	for _, test := range listFrameCases() {
		require.Equal(t, test.expected, runScript(t, test.input), test.name)
	}
}

func TestLimits(t *testing.T) {
	require.Equal(t, []string{"reset REFUSED_STREAM"}, runScript(t, newScript(func(s *script) {
		for index := range uint32(maxCalls + 1) {
			s.open(2*index+1, "/test/EchoAsync")
		}
	})))
	require.Equal(t, []string{"status 8"}, runScript(t, newScript(func(s *script) {
		s.open(1, "/test/Echo")
		_ = s.WriteData(1, false, []byte("\x00\x00\x00\x00\x07\x0a\x05block"))
		for range 3 * testMessageBytes / maxFrameBytes {
			_ = s.WriteData(1, false, make([]byte, maxFrameBytes))
		}
	})), "input beyond the stream window")
}

// FuzzConnection requires valid output, and that every goroutine ends with the connection.
func FuzzConnection(f *testing.F) {
	for _, test := range listFrameCases() {
		f.Add(test.input)
	}
	f.Add(newCallScript("/test/EchoStream", encodedMessage, encodedMessage))
	f.Add(newCallScript("/test/Flood"))
	f.Fuzz(func(t *testing.T, input []byte) { runScript(t, input) })
}
