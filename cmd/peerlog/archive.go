package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/archive"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/storage/objectstore"
)

type archiveOptions struct {
	configPath, url, name, nodeName string
	prefixes                        []string
	interval                        time.Duration
	isOnce                          bool
}

func newArchiveCommand() *cobra.Command {
	var options archiveOptions
	command := &cobra.Command{
		Use:   "archive --to URL",
		Short: "Copy the log to a directory or an S3 bucket, until interrupted",
		Long: `Copy the log to a directory or an S3 bucket, until interrupted.

It continues where the archive ends, and catches up from a voter if --node lacks older entries.
An s3:// URL needs the environment variables AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.`,
		Example: `  peerlog archive register records --member archiver
  peerlog archive --to s3://records/fleet --name records
  peerlog archive --to file:///srv/invoices --prefix invoice/ --once`,
		Args: requireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			switch {
			case options.url == "":
				return newUsageError("--to is required")
			case options.interval <= 0:
				return newUsageError("--interval is %v, expected a positive duration", options.interval)
			}
			return runArchiver(command, &options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.configPath, "config", "", "client configuration `file` (default $PEERLOG_CONFIG)")
	flags.StringVar(&options.url, "to", "", "`URL` of the archive: file:///DIRECTORY or s3://BUCKET/PREFIX")
	flags.StringVar(&options.name, "name", "", "`name` of the registered archive whose hold on the log to move")
	flags.StringArrayVar(&options.prefixes, "prefix", nil, "copy only the changes of this `prefix`; repeatable")
	flags.StringVar(&options.nodeName, "node", "", "`name` of the voter or follower to copy from (default any voter)")
	flags.DurationVar(&options.interval, "interval", 10*time.Second, "upload at least this often while there are writes")
	flags.BoolVar(&options.isOnce, "once", false, "exit once the archive has every acknowledged write")

	register := &cobra.Command{
		Use: "register NAME", Short: "Let a member write an archive, and keep the log until it has",
		Example: "  peerlog archive register records --member archiver", Args: requireArguments("NAME"),
	}
	memberName := register.Flags().String("member", "", "`name` of the member that runs the archiver")
	drop := &cobra.Command{
		Use: "drop NAME", Short: "End the registration of an archive; its objects remain",
		Example: "  peerlog archive drop records", Args: requireArguments("NAME"),
	}
	command.AddCommand(
		bindClient(register, writeFlags, func(ctx context.Context, in *invocation, arguments []string) error {
			if *memberName == "" {
				return newUsageError("--member is required")
			}
			return changeArchive(in, "registered", arguments[0], func(id client.RequestID) error {
				return in.client.RegisterArchive(ctx, arguments[0], *memberName, id)
			})
		}),
		bindClient(drop, writeFlags, func(ctx context.Context, in *invocation, arguments []string) error {
			return changeArchive(in, "dropped", arguments[0], func(id client.RequestID) error {
				return in.client.DropArchive(ctx, arguments[0], id)
			})
		}),
	)
	return command
}

func changeArchive(in *invocation, action, name string, write func(client.RequestID) error) error {
	err := in.runWrite(write)
	if err == nil {
		in.printResult(map[string]string{"name": name}, "%s the archive %s", action, name)
	}
	return err
}

func openArchive(url string) (*archive.Archive, error) {
	store, err := objectstore.Open(url, os.Getenv)
	if err != nil {
		return nil, newUsageError("%v", err)
	}
	return archive.New(store), nil
}

func runArchiver(command *cobra.Command, options *archiveOptions) error {
	destination, err := openArchive(options.url)
	if err != nil {
		return err
	}
	config, err := loadClientConfig(options.configPath)
	if err != nil {
		return err
	}
	addNamedNode(&config, options.nodeName)
	keyed, seeds, err := startClientTransport(config)
	if err != nil {
		return err
	}
	defer keyed.Close()
	requester := rpc.New(rpc.Config{
		Transport: keyed, Seeds: seeds, OnMembers: keyed.SetMembers, RetryTimeout: config.RetryTimeout.Duration,
	})
	defer requester.Close()
	sources := &archiveSources{keyed: keyed, requester: requester, nodeName: options.nodeName}
	archiverConfig := archive.Config{
		ClusterID:        config.ClusterID,
		Prefixes:         options.prefixes,
		Interval:         options.interval,
		StopsWhenCurrent: options.isOnce,
		ListSources:      sources.listSources,
		Logger:           slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)),
	}
	if options.name != "" {
		archiverConfig.ReportProgress = func(ctx context.Context, report protocol.ArchiveReport) error {
			request := &protocol.Request{Kind: protocol.KindReportArchive, Name: options.name, Upload: report.Encode()}
			request.ID.Name = string(client.NewTimedID())
			_, err := requester.Execute(ctx, request)
			return protocol.ConvertArchiveRefusal(err)
		}
	}
	if _, err := sources.listSources(command.Context()); err != nil {
		return err
	}
	logIndex, err := destination.Run(command.Context(), archiverConfig)
	if err != nil {
		return fmt.Errorf("%s: %w", options.url, err)
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "%s has the log through index %d\n", options.url, logIndex)
	return err
}

// archiveSources lists the nodes from which an archiver copies.
type archiveSources struct {
	keyed     *transport.Transport
	requester *rpc.Client
	nodeName  string
	// members is the last list that a node has sent.
	members *membership.List
}

func (s *archiveSources) listSources(ctx context.Context) (sources []archive.Source, err error) {
	request := &protocol.Request{Kind: protocol.KindListMembers, Read: protocol.ReadOptions{Local: true}}
	response, err := s.requester.Execute(ctx, request)
	if err == nil {
		s.members = cmp.Or(response.Members, s.members)
		s.keyed.SetMembers(s.members)
	} else if s.members == nil {
		return nil, fmt.Errorf("read the member list: %w", err)
	}
	nodes, err := selectBackupSources(s.members, s.nodeName)
	sources = s.newSources(nodes)
	if s.nodeName != "" && err == nil {
		sources[0].GapSources = s.newSources(listFullVoters(s.members))
	}
	return sources, err
}

func (s *archiveSources) newSources(nodes []*membership.Member) (sources []archive.Source) {
	for _, member := range nodes {
		followLog := func(ctx context.Context, request backup.LogRequest, receiver backup.LogReceiver) error {
			return backup.FollowLog(ctx, s.keyed, member.Key, request, receiver)
		}
		sources = append(sources, archive.Source{Name: member.Name, FollowLog: followLog})
	}
	return sources
}
