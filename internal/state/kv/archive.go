package kv

import (
	"cmp"
	"regexp"
	"slices"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/storage/store"
)

// maxArchiveCount bounds the value of the holds, which each report of an archiver logs again.
const maxArchiveCount = 16

const maxArchiveNameBytes = 64

var archiveNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// archiveTable executes the requests that change the registered archives.
type archiveTable struct {
	evaluator *Evaluator
	holds     []store.ArchiveHold
	// floorIndex is the Raft index of the retention floor.
	floorIndex uint64
}

func (e *Evaluator) changeArchives(request *protocol.Request, access *Access) error {
	if err := e.requireVersion(version.V4, "an archive"); err != nil {
		return err
	}
	if len(request.Name) > maxArchiveNameBytes || !archiveNamePattern.MatchString(request.Name) {
		return protocol.Errorf(protocol.CodeInvalidArgument,
			"the archive name is %.80q, expected up to %d letters, digits, dots, hyphens or underscores",
			request.Name, maxArchiveNameBytes)
	}
	policy, err := e.readRetentionPolicy()
	if err != nil {
		return err
	}
	table := archiveTable{evaluator: e, floorIndex: policy.Floor.RaftIndex}
	if table.holds, err = store.ReadArchiveHolds(e.overlay.Get); err != nil {
		return err
	}
	index := slices.IndexFunc(table.holds, func(hold store.ArchiveHold) bool { return hold.Name == request.Name })
	switch {
	case request.Kind == protocol.KindRegisterArchive:
		err = table.registerArchive(index, request, access.members)
	case index < 0:
		err = protocol.Errorf(protocol.CodeInvalidArgument, "no archive %q is registered", request.Name)
	case request.Kind == protocol.KindDropArchive:
		table.holds = slices.Delete(table.holds, index, index+1)
	default:
		err = table.moveHold(&table.holds[index], request.Upload, access)
	}
	if err == nil {
		change := store.NewArchiveHoldsChange(table.holds)
		e.addChange(change.Kind, change.KeyValue)
	}
	return err
}

// registerArchive keeps the hold of an archive that is at index in t.holds, and lets any URL take it over.
func (t *archiveTable) registerArchive(index int, request *protocol.Request, members *membership.List) error {
	switch {
	case len(request.Prefixes) != 1 || members.FindByName(request.Prefixes[0]) == nil:
		return protocol.Errorf(protocol.CodeInvalidArgument, "%s is not the name of a member",
			request.Prefixes.FormatBriefly())
	case index >= 0:
		t.holds[index].MemberName, t.holds[index].ArchiveID = request.Prefixes[0], ""
	case len(t.holds) == maxArchiveCount:
		return protocol.Errorf(protocol.CodeInvalidArgument, "the cluster has its limit of %d archives", maxArchiveCount)
	default:
		hold := store.ArchiveHold{Name: request.Name, MemberName: request.Prefixes[0], RaftIndex: t.floorIndex}
		t.holds = append(t.holds, hold)
	}
	return nil
}

// moveHold may lower the hold, because an archiver can start again at an empty URL.
func (t *archiveTable) moveHold(hold *store.ArchiveHold, encodedReport []byte, access *Access) error {
	mayReport := func(member *membership.Member) bool { return member.IsAdmin() || member.Name == hold.MemberName }
	if denied := access.findDenied(mayReport); denied != nil {
		return protocol.Errorf(protocol.CodePermissionDenied, "the archive %q is not registered for %s %q",
			hold.Name, denied.Role, denied.Name)
	}
	state := t.evaluator.state
	report, err := wire.Decode(encodedReport, protocol.ReadArchiveReport)
	switch {
	case err != nil:
		return protocol.Errorf(protocol.CodeInvalidArgument, "decode the report of the archive %q: %v", hold.Name, err)
	case report.RaftIndex != 0 && report.FoundingIndex != state.FoundingIndex():
		return protocol.Errorf(protocol.CodeInvalidArgument,
			"the cluster was recovered since the last archived entry; archive it to a new URL")
	case hold.ArchiveID != "" && hold.ArchiveID != report.ArchiveID && hold.FoundingIndex == state.FoundingIndex():
		return protocol.Errorf(protocol.CodeInvalidArgument, "the archive %q is at another URL; "+
			"register a second name, or register this one again to move it", hold.Name)
	}
	hold.ArchiveID, hold.FoundingIndex = report.ArchiveID, state.FoundingIndex()
	hold.RaftIndex = min(cmp.Or(report.RaftIndex, t.floorIndex), state.Position().RaftIndex)
	return nil
}
