package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// clientGCPercent lets a short command end before the first collection, which costs it 2 ms.
const clientGCPercent = 300

// invocation is what one client command works with: its common flags, and the client once it runs.
type invocation struct {
	configPath   string
	node         string
	retryTimeout time.Duration
	requestID    string
	isLocal      bool
	allowsOlder  bool
	minIndex     uint64
	maxStaleness time.Duration

	// isReplay, if not nil, receives whether a write returned the result of an earlier command.
	isReplay *bool

	command *cobra.Command
	config  client.Config
	client  *client.Client
	output
}

// flagSet selects the common flags of a command besides those of the connection.
type flagSet int

const (
	readFlags flagSet = 1 << iota
	writeFlags
	nodeIsFilter   // --node does not restrict reads
	rebuildsConfig // the output may be redirected to the file of --config
)

// bindClient adds the common flags to command, and makes it call run with an open client.
func bindClient(command *cobra.Command, extra flagSet, run func(ctx context.Context, in *invocation, arguments []string) error) *cobra.Command {
	in := &invocation{command: command}
	flags := command.Flags()
	flags.StringVar(&in.configPath, "config", "", "client configuration `file` (default $PEERLOG_CONFIG)")
	flags.BoolVar(&in.isJSON, "json", false, "print JSON")
	flags.StringVar(&in.node, "node", "", "`name` of the only node to read from; writes always go to the leader")
	flags.DurationVar(&in.retryTimeout, "retry-timeout", 0, "how long to retry while no node can serve the request (default 5s; 700ms in a minority partition)")
	if extra&writeFlags != 0 {
		flags.StringVar(&in.requestID, "request-id", "", "`ID` under which the write applies at most once: any string, "+
			"a UUIDv7, peerlog:sequence:NUMBER:PRODUCER or peerlog:window:DURATION:NAME (default a new UUIDv7)")
	}
	if extra&readFlags != 0 {
		flags.BoolVar(&in.isLocal, "local", false, "read one node's own state, which may lag")
		flags.BoolVar(&in.allowsOlder, "allow-older", false,
			"like --local, and accept a state that is older than the command's earlier results")
		flags.Uint64Var(&in.minIndex, "min-index", 0, "wait until the node has applied this log `index`")
		flags.DurationVar(&in.maxStaleness, "max-staleness", 0, "read locally, but at most this far behind")
	}
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		isClientCommand.Store(true)
		if err := in.open(extra); err != nil {
			return err
		}
		defer func() {
			if closeErr := in.client.Close(); closeErr != nil && errors.Is(err, client.ErrUnknownOutcome) {
				err = errors.Join(err, closeErr)
			}
		}()
		in.output = newOutput(command.OutOrStdout(), in.isJSON)
		err = in.addOfflineAdvice(run(command.Context(), in, arguments))
		return errors.Join(err, in.Flush())
	}
	return command
}

func (in *invocation) open(extra flagSet) error {
	switch {
	case in.retryTimeout < 0 || in.maxStaleness < 0:
		return newUsageError("--retry-timeout and --max-staleness must not be negative; they are %v and %v", in.retryTimeout, in.maxStaleness)
	case in.hasFlag("request-id") && in.requestID == "":
		return newUsageError("--request-id is empty")
	case in.hasFlag("node") && in.node == "":
		return newUsageError("--node is empty")
	}
	in.isLocal = in.isLocal || in.allowsOlder
	debug.SetGCPercent(clientGCPercent)
	config, err := loadClientConfig(in.configPath)
	path, _ := getConfigPath(in.configPath, "client") // err covers its failure
	if extra&rebuildsConfig != 0 && isTruncatedByRedirection(path, in.command.OutOrStdout()) {
		config, err = rebuildClientConfig(path, in.command.ErrOrStderr())
	}
	if err != nil {
		return err
	}
	switch {
	case extra&nodeIsFilter != 0:
		config.Node, config.NodeOnly = "", false
	case in.node != "":
		config.Node, config.NodeOnly = in.node, true
	case config.Node == "" && in.usesOutbox():
		config.Node = findLocalLeaf(config)
	}
	config.RetryTimeout.Duration = cmp.Or(in.retryTimeout, config.RetryTimeout.Duration)
	in.config = config
	config.SharesWriteFence = true
	in.client, err = client.New(config)
	return err
}

func (in *invocation) usesOutbox() bool {
	return in.hasFlag("queue") || in.command.Parent().Name() == "outbox"
}

func (in *invocation) hasFlag(name string) bool { return in.command.Flags().Changed(name) }

// getConsistency returns the read flags as options of type T, which ConsistencyOption must implement.
func getConsistency[T any](in *invocation) []T {
	options := []T{any(client.MinIndex(in.minIndex)).(T)}
	if in.allowsOlder {
		options = append(options, any(client.AllowOlder()).(T))
	}
	if in.hasFlag("max-staleness") {
		return append(options, any(client.MaxStaleness(in.maxStaleness)).(T))
	}
	if in.isLocal {
		return append(options, any(client.Local()).(T))
	}
	return options
}

// runWrite calls write with a request ID. A generated UUID takes one commit, where a session would take three.
func (in *invocation) runWrite(write func(client.RequestID) error) error {
	isGenerated := in.requestID == ""
	if isGenerated {
		in.requestID = string(client.NewTimedID())
	} else {
		in.isReplay = new(bool)
	}
	err := write(client.RequestID(in.requestID))
	if in.hasReplayed() {
		in.command.PrintErrf("peerlog: nothing changed; this is the result of an earlier command with --request-id %s\n",
			in.requestID)
	}
	// A session works when the cluster is at its limit of named IDs, and when it
	// refuses the UUID's time because this machine's clock is slow or fast.
	if isGenerated && isRefusedWith(err, client.ErrQuotaExceeded, client.ErrRequestIDExpired, client.ErrInvalidArgument) {
		in.requestID = ""
		err = write("")
	}
	isResolvable := in.requestID != "" && !errors.Is(err, client.ErrRequestIDExpired) &&
		!errors.Is(err, client.ErrRequestIDConflict)
	if errors.Is(err, client.ErrUnknownOutcome) && isResolvable {
		return fmt.Errorf("%w\nTo learn the outcome, repeat the command with --request-id %s", err, in.requestID)
	}
	return err
}

// isRefusedWith reports whether err matches one of causes, and no attempt of its call can have applied.
func isRefusedWith(err error, causes ...error) bool {
	// This code matches client.ErrUnknownOutcome only because an earlier call may have used the ID.
	isEveryAttemptExpired := protocol.GetCode(err) == protocol.CodeRequestIDExpired
	if errors.Is(err, client.ErrUnknownOutcome) && !isEveryAttemptExpired {
		return false
	}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

// hasReplayed reports whether the last write returned the result of an earlier command.
func (in *invocation) hasReplayed() bool { return in.isReplay != nil && *in.isReplay }

// readValue returns the optional last argument, or standard input if that is missing or "-".
func (in *invocation) readValue(arguments []string) ([]byte, error) {
	if len(arguments) > 0 && arguments[0] != "-" {
		return []byte(arguments[0]), nil
	}
	return readLimited(in.command.Context(), in.command.InOrStdin(), "standard input", protocol.MaxRequestBytesCeiling)
}

// newCancelableReader returns a reader of source that fails when ctx ends. A read of a terminal cannot be
// interrupted, so the reading goroutine is then left for the exit of the process.
func newCancelableReader(ctx context.Context, source io.Reader) io.ReadCloser {
	reader, writer := io.Pipe()
	go func() {
		defer context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })()
		_, err := io.Copy(writer, source)
		writer.CloseWithError(err)
	}()
	return reader
}

// readLimited reads all of source.
func readLimited(ctx context.Context, source io.Reader, name string, maxBytes int64) ([]byte, error) {
	content, err := io.ReadAll(newCancelableReader(ctx, io.LimitReader(source, maxBytes+1)))
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	if int64(len(content)) > maxBytes {
		return nil, &exitError{exitNotApplied, fmt.Errorf("%s has more than %d bytes, which no node accepts", name, maxBytes)}
	}
	return content, nil
}

// rangeFlags turns a KEY argument into a range.
type rangeFlags struct {
	isPrefix bool
	end      string
	command  *cobra.Command
}

func addRangeFlags(command *cobra.Command) *rangeFlags {
	flags := &rangeFlags{command: command}
	command.Flags().BoolVar(&flags.isPrefix, "prefix", false, "select every key that starts with KEY")
	command.Flags().StringVar(&flags.end, "end", "", "select the keys from KEY up to, but not including, this `key`")
	command.MarkFlagsMutuallyExclusive("prefix", "end")
	return flags
}

func (f *rangeFlags) isSingleKey() bool { return !f.isPrefix && !f.command.Flags().Changed("end") }

func (f *rangeFlags) getRange(key string) (client.Range, error) {
	switch {
	case f.isPrefix:
		return client.Prefix(key), nil
	case f.isSingleKey() && key == "":
		return client.Range{}, newUsageError("KEY is empty")
	case f.isSingleKey():
		return client.Key(key), nil
	case f.end <= key:
		return client.Range{}, newUsageError("--end %q is not above KEY %q", f.end, key)
	default:
		return client.Between(key, f.end), nil
	}
}

// requireArguments accepts the named arguments, of which those in brackets are optional.
func requireArguments(names ...string) cobra.PositionalArgs {
	return func(_ *cobra.Command, arguments []string) error {
		if len(arguments) > len(names) {
			return fmt.Errorf("unexpected argument %q", arguments[len(names)])
		}
		if len(arguments) < len(names) && names[len(arguments)][0] != '[' {
			return fmt.Errorf("argument %s is missing", names[len(arguments)])
		}
		return nil
	}
}
