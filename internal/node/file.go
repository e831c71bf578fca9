package node

import (
	"context"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/delvane/peerlog/internal/format/membership"
)

// heapHeadroomBytes sizes an allocation that is never touched, so it is not resident.
// It keeps a busy node with a small live heap from collecting many times a second;
// the runtime has no setting for a minimum heap.
var heapHeadroomBytes = map[membership.Role]int64{membership.RoleVoter: 256 << 20, membership.RoleFollower: 32 << 20}

// RunFile runs the node that the config file at path describes. SIGHUP reloads
// advertise_addresses from it and tells the node that its network has changed.
func RunFile(ctx context.Context, path string, options Options) error {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)
	signal.Ignore(syscall.SIGPIPE) // or a write to a closed standard error would end the process
	config, err := LoadConfigWith(path, options.Overrides)
	if err != nil {
		return err
	}
	if options.LogQueue == nil {
		options.LogQueue = NewLogQueue(os.Stderr)
		defer options.LogQueue.Flush()
	}
	if options.Logger == nil {
		options.Logger = newLogger(&config, options.LogQueue)
	}
	switch config.HTTPAddress {
	case "":
		config.HTTPAddress, options.isHTTPOptional = defaultHTTPAddress, true
	case disabledHTTPAddress:
		config.HTTPAddress = ""
	}
	config.MemoryBytes = max(min(config.getMemoryBytes(), getCgroupMemoryBytes()), minMemoryBytes)
	defer runtime.KeepAlive(make([]byte, min(heapHeadroomBytes[config.Role], config.MemoryBytes/8)))
	go growDescriptorTable(minReservedDescriptors + config.MemoryBytes/connectionBytes)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if os.Getenv("GOMEMLIMIT") == "" {
		go runCollectorLimit(ctx, config.MemoryBytes)
	}
	changes := make(chan []string)
	options.NetworkChanges = changes
	go forwardNetworkChanges(ctx, path, hangups, changes, options)
	return Run(ctx, config, options)
}

func newLogger(config *Config, destination io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: config.LogLevel}
	if config.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(destination, options))
	}
	return slog.New(slog.NewTextHandler(destination, options))
}

func forwardNetworkChanges(ctx context.Context, path string, hangups <-chan os.Signal, changes chan<- []string, options Options) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-hangups:
		}
		config, err := LoadConfigWith(path, options.Overrides)
		if err != nil {
			options.Logger.Error("cannot reload the config file", "error", err)
			continue
		}
		select {
		case <-ctx.Done():
		case changes <- config.AdvertiseAddresses:
		}
	}
}
