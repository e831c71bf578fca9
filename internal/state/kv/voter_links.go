package kv

import (
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

// ListVoterLinks returns the links of the applied voter changes, oldest first. The last has no signatures yet.
func ListVoterLinks(state State) ([]voterchain.Link, error) { return listVoterLinks(state) }

func listVoterLinks(source view) (links []voterchain.Link, err error) {
	var decodeErr error
	err = scanSystemPrefix(source, []byte{tagVoterLink}, systemQuery, func(stored record.KeyValue) bool {
		decodeErr = decodeSystemValue(stored, func(decoder *wire.Decoder) {
			links = append(links, voterchain.ReadLink(decoder))
		})
		return decodeErr == nil
	})
	if err != nil {
		return nil, err
	}
	return links, decodeErr
}

// logVoterChange adds the unsigned link of next to the batch, if next changes the voters. It also adds the complete
// link of the change before, so whoever holds this entry can prove its list, even after the signers are gone.
func (e *Evaluator) logVoterChange(next *membership.List) error {
	previousVoters, nextVoters := voterchain.NewVoterList(e.members), voterchain.NewVoterList(next)
	if previousVoters.Keys.Equal(nextVoters.Keys) {
		return nil
	}
	links, err := listVoterLinks(e.overlay)
	if err != nil {
		return err
	}
	if len(links) > 0 {
		last := links[len(links)-1]
		signed, _ := e.health.FindVoterLink(last.Version)
		if !signed.IsSameChange(last) {
			return protocol.Errorf(protocol.CodeOverloaded,
				"half of the previous voters must first sign the voter change of member list version %d", last.Version)
		}
		e.putVoterLink(signed)
	}
	if len(links) == voterchain.MaxLinks {
		e.deleteSystem(makeVoterLinkKey(links[0]))
	}
	e.putVoterLink(voterchain.NewLink(previousVoters.Keys, nextVoters))
	return nil
}

func makeVoterLinkKey(link voterchain.Link) []byte {
	return makeSystemKey(tagVoterLink, link.Version, nil)
}

func (e *Evaluator) putVoterLink(link voterchain.Link) {
	e.putSystem(makeVoterLinkKey(link), link.Append(nil))
}

// deleteVoterLinks is part of a restore, whose cluster has voters of its own.
func (e *Evaluator) deleteVoterLinks() error {
	links, err := listVoterLinks(e.overlay)
	for _, link := range links {
		e.deleteSystem(makeVoterLinkKey(link))
	}
	return err
}
