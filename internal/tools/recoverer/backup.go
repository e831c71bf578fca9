package recoverer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/record"
)

// checkBackupSuccession fails if the backup is of a successor that the survey lacks. The plan would have that one's
// parent, so none of its nodes and clients would adopt it. A backup names only the configured cluster ID, but
// each succession raises the version of the member list by record.MinForcedTermSkip or more.
func (p *proposer) checkBackupSuccession() error {
	var knownVersion uint64
	if last := p.survey.Chain.GetLast(); last != nil {
		knownVersion = last.Term
	}
	for _, report := range p.survey.Reports {
		knownVersion = max(knownVersion, report.MembersVersion)
	}
	if p.options.Backup == nil || p.options.Backup.GetMembers().Version() < knownVersion+record.MinForcedTermSkip {
		return nil
	}
	return errors.New("the backup is of a successor cluster that neither this client nor any node that has answered " +
		"knows, so its nodes and clients would not adopt the new one. Start one of them, or run any command of such " +
		"a client against the voters, and run this command again. If none is left, use `peerlog restore`")
}

// listBackupReaders returns the participants that can read a file which needs the protocol version readerVersion.
// It fails if there is none, or if any participant cannot run a state of clusterVersion.
func (p *proposer) listBackupReaders(readerVersion, clusterVersion version.Protocol) (keys []identity.Key, _ error) {
	var outdatedNames []string
	for _, key := range p.plan.Participants {
		isOutdated := p.survey.Reports[key].Storage == nil // it has protocol version 3
		if isOutdated {
			outdatedNames = append(outdatedNames, p.survey.getName(key))
		}
		if !isOutdated || readerVersion <= version.V3 {
			keys = append(keys, key)
		}
	}
	switch {
	case clusterVersion > version.V3 && len(outdatedNames) > 0:
		return nil, fmt.Errorf("the backup has cluster version %d, which these voters cannot run: %s. Upgrade them",
			clusterVersion, FormatNames(outdatedNames))
	case len(keys) == 0:
		return nil, fmt.Errorf("the backup has format version %d, which no voter that has answered reads. "+
			"Upgrade one of them: %s", readerVersion, FormatNames(outdatedNames))
	default:
		return keys, nil
	}
}

// chooseBackupHolder returns the one of readers with the most space. The holder moves its own replica aside, so one
// that has none of the events which the backup lacks is preferred, if it has room.
func (p *proposer) chooseBackupHolder(readers []identity.Key) identity.Key {
	candidates := slices.DeleteFunc(slices.Clone(readers), func(key identity.Key) bool {
		return p.holdsMissingEvents(key) || p.checkFreeSpace(key, p.estimateBackupPeak()) != nil
	})
	if len(candidates) == 0 {
		candidates = readers
	}
	return slices.MaxFunc(candidates, func(a, b identity.Key) int {
		return cmp.Compare(p.survey.Reports[a].FreeBytes, p.survey.Reports[b].FreeBytes)
	})
}
