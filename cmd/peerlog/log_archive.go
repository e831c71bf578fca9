package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/cursor"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/replication/archive"
)

var errLimitReached = errors.New("the limit of events is reached")

// archiveRead is `log read --archive`, which needs no cluster and no configuration.
type archiveRead struct {
	events  *eventFlags
	kinds   *kindFlag
	pattern *patternFlag
	until   *timeFlag
}

// addArchiveFlag follows bindClient.
func (r archiveRead) addArchiveFlag(command *cobra.Command) *cobra.Command {
	url := command.Flags().String("archive", "", "read the archive at this `URL` instead of the cluster")
	for _, other := range []string{"previous", "node", "local", "allow-older", "min-index", "max-staleness"} {
		command.MarkFlagsMutuallyExclusive("archive", other)
	}
	readCluster := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !command.Flags().Changed("archive") {
			return readCluster(command, arguments)
		}
		isJSON, _ := command.Flags().GetBool("json") // bindClient has added it
		in := &invocation{command: command, output: newOutput(command.OutOrStdout(), isJSON)}
		return errors.Join(r.printEvents(command.Context(), in, *url, arguments), in.Flush())
	}
	return command
}

func (r archiveRead) printEvents(ctx context.Context, in *invocation, url string, arguments []string) error {
	source, err := openArchive(url)
	if err != nil {
		return err
	}
	if _, _, err := r.pattern.selectKeys(in, arguments); err != nil {
		return err
	}
	printer := eventPrinter{flags: *r.events, in: in}
	reader := archive.EventReader{Archive: source, Note: printer.printNote}
	if in.hasFlag("until") {
		printer.flags.endTime = r.until.getTime(time.Now())
		reader.UntilUnixMillis = max(printer.flags.endTime.UnixMilli(), 1)
	}
	request := r.buildRequest(in, strings.Join(arguments, ""))
	err = cursor.Follow(ctx, reader.Watch, request, r.events.cursor, func(page cursor.Page) error {
		batch, err := convertArchivedPage(page)
		if err == nil {
			err = printer.printBatch(batch)
		}
		if err == nil && printer.hasReachedLimit() {
			err = errLimitReached
		}
		return err
	})
	if gap, isGap := errors.AsType[*archive.GapError](err); isGap {
		return fmt.Errorf("%s: %w\nTo read what follows, pass --from-index %d", url, err, gap.NextIndex)
	}
	if err != nil && !errors.Is(err, errLimitReached) {
		return fmt.Errorf("%s: %w", url, err)
	}
	return nil
}

// buildRequest returns the watch that the same flags make on a cluster, so that a cursor is valid for both.
func (r archiveRead) buildRequest(in *invocation, prefix string) *protocol.WatchRequest {
	request := &protocol.WatchRequest{
		KeyRange:             protocol.NewPrefixRange([]byte(prefix)),
		EndIndex:             r.events.throughIndex,
		IncludeEvents:        true,
		OmitPuts:             r.kinds.isEventsOnly,
		OmitDeletes:          r.kinds.isEventsOnly,
		IncludeMemberChanges: true,
	}
	switch {
	case r.events.isForMembers:
		request.KeyRange = protocol.KeyRange{}
	case r.pattern.isPattern:
		request.KeyRange = protocol.NewPrefixRange([]byte(protocol.GetPatternPrefix(prefix)))
		request.Filter.Pattern = prefix
	}
	switch {
	case in.hasFlag("since"):
		request.SinceUnixMillis = max(r.events.since.getTime(time.Now()).UnixMilli(), 1)
	case in.hasFlag("cursor"):
		request.StartIndex = r.events.cursor.LogIndex()
	case in.hasFlag("from-index"):
		request.StartIndex = max(r.events.fromIndex, 1)
	}
	return request
}

// convertArchivedPage sets the fields that printEvent uses.
func convertArchivedPage(page cursor.Page) (client.Batch, error) {
	batch := client.Batch{LogIndex: page.LogIndex, Events: make([]client.Event, len(page.Events))}
	for index, source := range page.Events {
		event := client.Event{
			Type: client.EventType(source.Kind),
			KeyValue: client.KeyValue{
				Key: string(source.Key), Value: source.Value, CreateIndex: source.CreateIndex, ModIndex: source.ModIndex,
				Version: source.Version, Lease: client.LeaseID(source.Lease),
			},
			Writer:   source.Stamp.Writer,
			Time:     source.Stamp.GetTime(),
			QueuedAt: record.Stamp{UnixMillis: source.Annotation.QueuedUnixMillis}.GetTime(),
			Cursor:   page.Cursors[index],
		}
		if source.IsMemberChange() {
			diff, err := membership.DecodeDiff(source.Value)
			if err != nil {
				return client.Batch{}, err
			}
			event.Type, event.Member = client.EventMemberChange, new(client.MemberDiff(diff))
		}
		batch.Events[index] = event
	}
	return batch, nil
}
