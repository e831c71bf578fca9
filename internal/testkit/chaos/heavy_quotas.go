package chaos

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
)

func init() {
	registerHeavyCases(
		heavyCase{name: "request-ids", usualSize: 2000, run: sendRequestIDs},
		heavyCase{name: "quota-share", usualSize: 2000, run: fillRequestIDShare},
	)
}

// addMember returns a client that is no admin and has quotas of its own, and its name.
func (u *heavyUser) addMember() (*client.Client, string) {
	member := client.Member{
		Name: strings.ReplaceAll(u.prefix, "/", "-") + "member", Role: client.RoleClient,
		Read: []string{u.prefix}, Write: []string{u.prefix},
	}
	key, config := identity.GeneratePrivateKey(), u.config
	member.Key, config.KeyFile = key.Public(), filepath.Join(u.directory, member.Name+".pem")
	u.Must(key.Save(config.KeyFile))
	_, err := u.client.ChangeMembers(u.Context, client.MemberChange{Add: []client.Member{member}})
	u.Must(err)
	added := u.openClient(config)
	u.WaitUntil(member.Name+" writes", func(ctx context.Context) error {
		_, err := added.Put(ctx, u.prefix+"first", nil)
		return err
	})
	return added, member.Name
}

// sendRequestIDs sends each write twice, and an old one again, while the cluster evicts timed IDs and sequences.
func sendRequestIDs(u *heavyUser) {
	type sentWrite struct {
		transaction transaction
		logIndex    uint64
	}
	frontEnds := []frontEnd{&nativeFrontEnd{name: "Go client", client: u.client}, u.newLeaderFrontEnd()}
	const kindCount = 2
	var firstWrites [2 * kindCount]atomic.Pointer[sentWrite]
	checkRetry := func(ctx context.Context, f frontEnd, sent *sentWrite) {
		result := executeWithin(ctx, attemptTimeout, f, sent.transaction)
		if result.Err == nil && result.LogIndex != sent.logIndex {
			u.Failf(checkFirstResult, "%s through the %v applied at %d and again at %d",
				sent.transaction.requestID, f, sent.logIndex, result.LogIndex)
		}
	}
	u.repeat(u.size, func(ctx context.Context, number int) error {
		variant := number % len(firstWrites)
		f, id := frontEnds[variant/kindCount], client.NewTimedID()
		if variant%kindCount == 0 {
			id = client.SequenceID(u.prefix, uint64(number))
		}
		txn := transaction{key: u.prefix + "key", value: []byte("value"), requestID: string(id)}
		result := executeWithin(ctx, attemptTimeout, f, txn)
		hasLostAttempt := protocol.GetCode(result.Err) == protocol.CodeUnknownOutcome
		if errors.Is(result.Err, client.ErrRequestIDExpired) && !hasLostAttempt { // the low quotas leave little time
			return errExpectedRefusal
		}
		if result.Err != nil {
			return result.Err
		}
		sent := &sentWrite{transaction: txn, logIndex: result.LogIndex}
		firstWrites[variant].CompareAndSwap(nil, sent)
		checkRetry(ctx, f, sent)
		checkRetry(ctx, f, firstWrites[variant].Load())
		return nil
	})
	for variant := range firstWrites {
		if firstWrites[variant].Load() == nil {
			u.Failf("heavy user", "no write of variant %d was acknowledged", variant)
		}
	}
}

// fillRequestIDShare checks that only the member at its share is refused, and that its removal frees the share.
func fillRequestIDShare(u *heavyUser) {
	member, name := u.addMember()
	var admittedCount atomic.Int64
	var isRefused atomic.Bool
	u.repeatUntil(u.size, isRefused.Load, func(ctx context.Context, number int) error {
		_, err := member.Put(ctx, u.prefix+"key", nil, client.RequestID(fmt.Sprint(number)).WithWindow(time.Hour))
		if err == nil {
			admittedCount.Add(1)
		} else if errors.Is(err, client.ErrQuotaExceeded) && errors.Is(err, client.ErrNotApplied) {
			isRefused.Store(true)
			return errExpectedRefusal
		}
		return err
	})
	// The member of an earlier size has been removed, so its IDs must not count.
	if count := admittedCount.Load(); count < heavyMaxNamedRequests/2 || count > heavyMaxNamedRequests {
		u.Failf("quota", "%s was refused after %d request IDs, expected about %d", name, count, heavyMaxNamedRequests)
	}
	_, err := u.client.Put(u.Context, u.prefix+"other", nil, client.RequestID(u.prefix))
	u.Must(err)
	_, err = u.client.ChangeMembers(u.Context, client.MemberChange{Remove: []string{name}}, client.RequestID(name))
	u.Must(err)
}
