package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

// A refusal only says that a member list lacks a key. Before a leaf erases its replica, it obtains a proof that an
// admin has removed it: the signatures of a majority of the voters, each of which has applied that removal.
// The leaf gets no circuit, so each node that it reaches collects them. From version 3 on:
//
//	leaf                        any voter, follower or relay                  each voter
//	proof query (nonce)    ->   queryRemovalStatement (leaf key, nonce)  ->
//	                       <-   links, statements                        <-   removalStatement
//
// From version 4 on, the successions precede the reply, because the voters sign with the ID of the last successor.
// The nonce keeps a relay from replaying the statements after the key has been added again.
// See journal/leaf-erasure.md.
const (
	// statementTimeout leaves time for the reply within handshakeTimeout.
	statementTimeout = 2 * time.Second
	// proofTimeout allows a second round of queries after a first that has timed out.
	proofTimeout    = 2 * dialTimeout
	proofRetryDelay = 500 * time.Millisecond
)

type removalNonce [16]byte

// removalStatement is one voter's answer to whether the log has the removal of a leaf:
//
//	voter key (32) | member list version of the removal, or 0 for none (varint) | signature (64)
//
// The signature covers a context string, the cluster ID, the leaf's key, the nonce and the version.
type removalStatement struct {
	voter          identity.Key
	membersVersion uint64
	signature      [ed25519.SignatureSize]byte
}

// removalQuestion is what a statement answers.
type removalQuestion struct {
	clusterID identity.ClusterID
	leaf      identity.Key
	nonce     removalNonce
}

func (q removalQuestion) getSignedBytes(membersVersion uint64) []byte {
	prefix := slices.Concat([]byte("peerlog leaf removal\x00"), q.clusterID[:], q.leaf[:], q.nonce[:])
	return wire.AppendUint(prefix, membersVersion)
}

func (q removalQuestion) sign(voter identity.PrivateKey, membersVersion uint64) removalStatement {
	statement := removalStatement{voter: voter.Public(), membersVersion: membersVersion}
	copy(statement.signature[:], voter.Sign(q.getSignedBytes(membersVersion)))
	return statement
}

func (s removalStatement) encode() []byte {
	return slices.Concat(s.voter[:], wire.AppendUint(nil, s.membersVersion), s.signature[:])
}

func decodeRemovalStatement(data []byte) (statement removalStatement, err error) {
	decoder := wire.NewDecoder(data)
	decoder.ReadFixed(statement.voter[:])
	statement.membersVersion = decoder.ReadUint()
	decoder.ReadFixed(statement.signature[:])
	return statement, decoder.Finish()
}

// removalTally has the verified statements for one question.
type removalTally struct {
	question removalQuestion
	// listedVersion is the newest member list that the leaf knows to have its key.
	listedVersion uint64
	// signers have confirmed the removal. They need not be voters.
	signers map[identity.Key]bool
	// isProvenBySuccessor is set once a majority of the voters of a successor cluster has confirmed the removal.
	isProvenBySuccessor bool
}

// proofReply is what one source has collected.
type proofReply struct {
	successions succession.Chain // that the source has adopted
	links       []voterchain.Link
	statements  []string
}

// addStatement ignores a statement that is malformed or answers another question.
func (t *removalTally) addStatement(encoded []byte) {
	statement, err := decodeRemovalStatement(encoded)
	signedBytes := t.question.getSignedBytes(statement.membersVersion)
	if err != nil || !statement.voter.Verify(signedBytes, statement.signature[:]) {
		return
	}
	// A removal at or below listedVersion was followed by an addition, which the voter's history lacks.
	if statement.membersVersion > t.listedVersion {
		t.signers[statement.voter] = true
	}
}

func (t *removalTally) isProven(voters voterchain.Keys) bool {
	signerCount := 0
	for _, voter := range voters {
		if t.signers[voter] {
			signerCount++
		}
	}
	return signerCount > len(voters)/2 || t.isProvenBySuccessor
}

// removalProver runs both ends of the proof query.
type removalProver struct{ transport *Transport }

// ProveLeafRemoval reports whether a majority of the voters states that an admin has removed this leaf.
// It returns false if they deny that, if ctx ends, or if too few answer within 10 s.
func (t *Transport) ProveLeafRemoval(ctx context.Context) bool {
	return removalProver{transport: t}.prove(ctx)
}

func (p removalProver) prove(ctx context.Context) bool {
	t := p.transport
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	tally := &removalTally{
		question: removalQuestion{clusterID: t.GetClusterID(), leaf: t.self},
		signers:  map[identity.Key]bool{},
	}
	_, _ = rand.Read(tally.question.nonce[:]) // it never fails
	t.mutex.Lock()
	tally.listedVersion = t.removal.listedVersion
	t.mutex.Unlock()
	for {
		mayRetry := p.runRound(ctx, tally)
		if tally.isProven(t.GetVoterList().Keys) {
			return true
		}
		if !mayRetry || syncutil.Sleep(ctx, proofRetryDelay) != nil {
			return false
		}
	}
}

type proofSource struct {
	key     identity.Key
	address string
}

// listSources returns the addresses of the voters, the relays and each other node that has refused the leaf.
func (p removalProver) listSources() (sources []proofSource) {
	t := p.transport
	t.mutex.Lock()
	defer t.mutex.Unlock()
	keys := slices.AppendSeq(slices.Concat(t.voters, t.relays), maps.Keys(t.removal.refusalTimes))
	keys = slices.AppendSeq(keys, maps.Keys(t.removal.unlistedRefusalTimes))
	slices.SortFunc(keys, identity.Key.Compare)
	for _, key := range slices.Compact(keys) {
		if t.config.RelayOnly && t.getRoleLocked(key) != membership.RoleRelay {
			continue
		}
		for _, address := range t.addresses.listLocked(t.getPeerLocked(peerID{key: key})) {
			sources = append(sources, proofSource{key: key, address: address})
		}
	}
	return sources
}

// runRound asks every source at once, until tally has a proof. It reports whether another round may give one.
// A wrong source can only delay or prevent the proof, so one denial ends the retries, but not the round.
func (p removalProver) runRound(ctx context.Context, tally *removalTally) (mayRetry bool) {
	type result struct {
		reply proofReply
		err   error
	}
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	sources := p.listSources()
	results := make(chan result, len(sources))
	for _, source := range sources {
		requests.Go(func() {
			reply, err := p.requestStatements(ctx, source, tally.question.nonce)
			results <- result{reply: reply, err: err}
		})
	}
	isDenied, hasCurrentSource, hasOlderSource := false, false, false
	for range sources {
		received := <-results
		switch {
		case errors.Is(received.err, ErrNotMember):
			isDenied = true
		case errors.Is(received.err, ErrVersion):
			hasOlderSource = true
		case received.err == nil || errors.Is(received.err, ErrUnreachable):
			hasCurrentSource = true
		}
		for _, statement := range received.reply.statements {
			tally.addStatement([]byte(statement))
		}
		tally.isProvenBySuccessor = p.isProvenBySuccessor(tally, received.reply)
		if tally.isProven(p.transport.GetVoterList().Keys) {
			break
		}
	}
	return !isDenied && (hasCurrentSource || !hasOlderSource)
}

// isProvenBySuccessor reports whether reply has the statements of a majority of the voters of a successor that the
// leaf would adopt. The leaf does not adopt it, because a key that is no member gets no verdict from the old voters.
func (p removalProver) isProvenBySuccessor(own *removalTally, reply proofReply) bool {
	steps := reply.successions.ListAfter(own.question.clusterID)
	if len(steps) == 0 || p.transport.successions.getKnowledge().Authorize(steps) != nil {
		return false
	}
	if slices.ContainsFunc(steps, func(next *succession.Succession) bool { return next.VerifySignatures() != nil }) {
		return false
	}
	last := steps.GetLast()
	founders := voterchain.VoterList{Version: last.Term, Keys: last.ListKeys(membership.RoleVoter)}
	chain, err := voterchain.New(last.ID()).WithBase(founders).Extend(reply.links, voterchain.Source{})
	tally := removalTally{question: own.question, listedVersion: own.listedVersion, signers: map[identity.Key]bool{}}
	tally.question.clusterID = last.ID()
	for _, statement := range reply.statements {
		tally.addStatement([]byte(statement))
	}
	return err == nil && tally.isProven(chain.GetHead().Keys)
}

func (p removalProver) requestStatements(
	ctx context.Context, source proofSource, nonce removalNonce,
) (proofReply, error) {
	t := p.transport
	raw, err := t.sockets.dialAddress(ctx, source.address)
	if err != nil {
		return proofReply{}, err
	}
	link, err := t.tls.authenticate(ctx, raw, nil, source.key)
	if err != nil {
		return proofReply{}, err
	}
	defer link.Close()
	defer context.AfterFunc(ctx, func() { link.Close() })()
	if link.getVersion() < version.V3 {
		return proofReply{}, fmt.Errorf("%w: a proof query needs version %d", ErrVersion, version.V3)
	}
	t.mutex.Lock()
	state := t.removal.getMemberStateLocked()
	t.mutex.Unlock()
	// A source collects nothing for version 0. A rotation has listed the key, in a version that the leaf may not know.
	if len(t.config.PrivateKey.GetFormerKeys()) > 0 {
		state.listedVersion = max(state.listedVersion, 1)
	}
	if err := writeFrame(link, frameProofQuery, appendMemberState(nonce[:], state)); err != nil {
		return proofReply{}, err
	}
	reply, err := readProofReply(link)
	if err != nil || len(reply.successions.ListAfter(t.GetClusterID())) > 0 { // those links are of the successor
		return reply, err
	}
	return reply, t.links.learnLinks(reply.links, link.peerKey)
}

func readProofReply(link *link) (reply proofReply, err error) {
	frameType, payload, err := wire.NewFrameReader(link, max(maxLinkFrameBytes, succession.MaxChainBytes)).ReadFrame()
	if err == nil && frameType == frameSuccessions {
		if reply.successions, err = wire.Decode(payload, succession.ReadChain); err != nil {
			return proofReply{}, fmt.Errorf("decode successions: %w", err)
		}
		frameType, payload, err = wire.NewFrameReader(link, maxLinkFrameBytes).ReadFrame()
	}
	if payload, err = decodeReply(frameType, payload, err); err != nil {
		return proofReply{}, err
	}
	decoder := wire.NewDecoder(payload)
	reply.links, reply.statements = voterchain.ReadLinks(decoder), decoder.ReadStrings()
	if err := decoder.Finish(); err != nil {
		return proofReply{}, fmt.Errorf("decode removal proof: %w", err)
	}
	if count := len(reply.statements); count > membership.MaxVoters {
		return proofReply{}, fmt.Errorf("%w: a removal proof has %d statements", wire.ErrMalformed, count)
	}
	return reply, nil
}

// serveQuery answers a frameProofQuery. Only a leaf with a logged removal gets the statements, which name the voters,
// and the successions and links that lead to those voters from the ones that it knows. Any other key gets a refusal.
func (p removalProver) serveQuery(link *link, payload []byte) error {
	t := p.transport
	question := removalQuestion{clusterID: t.GetClusterID(), leaf: link.peerKey}
	decoder := wire.NewDecoder(payload)
	decoder.ReadFixed(question.nonce[:])
	dialer := readMemberState(decoder)
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("decode proof query: %w", err)
	}
	var statements []removalStatement
	if t.isRemovedSince(link.peerKey, dialer.listedVersion) {
		statements = p.collectStatements(question)
	}
	_ = link.SetWriteDeadline(time.Now().Add(handshakeTimeout))
	var encoded []string
	isLogged := false
	for _, statement := range statements {
		encoded = append(encoded, string(statement.encode()))
		isLogged = isLogged || statement.membersVersion > 0
	}
	switch {
	case isLogged:
		if chain := t.GetSuccessions(); len(chain) > 0 && link.getVersion() >= version.V4 {
			if err := writeFrame(link, frameSuccessions, chain.Append(nil)); err != nil {
				return err
			}
		}
		links := voterchain.AppendLinks(nil, dialer.summary.ListMissing(t.getChain().GetLinks()))
		return writeReply(link, wire.AppendStrings(links, encoded), nil)
	case len(statements) > len(t.GetVoterList().Keys)/2:
		return writeReply(link, nil, newRefusal(ErrNotMember, 0, "the log has no removal of key %s", link.peerKey))
	default:
		return writeReply(link, nil, newRefusal(ErrUnreachable, 0, "no majority of the voters has answered"))
	}
}

// collectStatements omits the voters that fail to answer within statementTimeout.
func (p removalProver) collectStatements(question removalQuestion) (statements []removalStatement) {
	t := p.transport
	ctx, cancel := context.WithTimeout(t.ctx, statementTimeout)
	defer cancel()
	request := query{kind: queryRemovalStatement, key: question.leaf, nonce: question.nonce}
	var mutex sync.Mutex // guards statements
	var queries sync.WaitGroup
	for _, voter := range t.GetVoterList().Keys {
		queries.Go(func() {
			conn, err := t.dialer.getConnection(ctx, voter, laneControl, goalAny)
			if err != nil || conn.version < version.V3 {
				return
			}
			reply, err := t.streams.sendQuery(ctx, conn, request)
			if statement, decodeErr := decodeRemovalStatement(reply); err == nil && decodeErr == nil {
				mutex.Lock()
				defer mutex.Unlock()
				statements = append(statements, statement)
			}
		})
	}
	queries.Wait()
	return statements
}

// signStatement runs on a voter. One that follows no quorum does not answer, because it may have missed an addition
// of the key, or belong to a cluster that a successor has replaced.
func (p removalProver) signStatement(requester identity.Key, request query) ([]byte, error) {
	t := p.transport
	t.mutex.Lock()
	role := t.getRoleLocked(requester)
	t.mutex.Unlock()
	isPermitted := t.hasRole(membership.RoleVoter) && (role.IsFullReplica() || role == membership.RoleRelay)
	isCurrent := t.config.IsListCurrent != nil && t.config.IsListCurrent()
	if !isPermitted || !isCurrent || t.config.FindLeafRemoval == nil {
		return nil, newRefusal(ErrUnreachable, 0, "no statement about key %s", request.key.ShortString())
	}
	membersVersion, err := t.config.FindLeafRemoval(request.key)
	if err != nil {
		return nil, err
	}
	question := removalQuestion{clusterID: t.GetClusterID(), leaf: request.key, nonce: request.nonce}
	return question.sign(t.config.PrivateKey, membersVersion).encode(), nil
}
