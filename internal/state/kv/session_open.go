package kv

import (
	"time"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// A client may choose the ID of a session, which its first write then opens. A delayed duplicate of that write must
// not open it again once it has ended. So the ID is remembered for openingRetention, and afterwards the horizon covers
// its RequestID.SessionTime. No clock is trusted for that: a wrong one only causes refusals, after which the client
// uses KindOpenSession.
const (
	// maxOpeningSkew bounds how long a client whose clock is ahead occupies one of maxOpenings.
	maxOpeningSkew = 30 * time.Minute
	// openingRetention starts at the session's time if that is ahead, so the horizon stays that far behind the leader's
	// clock, and no client's time raises it above the times of the others.
	openingRetention = 3 * time.Minute
	maxOpenings      = 100_000
)

func makeOpeningKey(id uint64) []byte { return makeSystemKey(tagOpening, id, nil) }

// loadOrOpenSession returns the session of write, which it opens if that certainly has not happened before.
func (t *sessionTable) loadOrOpenSession(write *Write) (*session, error) {
	id := write.Request.ID
	current, expiredError := t.loadSession(id.Session, &write.Access)
	if id.SessionTime == 0 || protocol.GetCode(expiredError) != protocol.CodeRequestIDExpired {
		return current, expiredError
	}
	isNew, err := t.isNewSession(id)
	if err != nil {
		return nil, err
	}
	if !isNew {
		return nil, expiredError
	}
	start := t.createSavepoint()
	if err := t.incrementCount(tagOpening, maxOpenings, "recently opened sessions"); err != nil {
		return nil, protocol.Errorf(protocol.CodeRequestIDExpired, "session %x needs an explicit open: %v", id.Session, err)
	}
	if err := t.addSession(id.Session, &write.Access); err != nil {
		t.rollBack(start)
		return nil, err
	}
	key := makeOpeningKey(id.Session)
	t.putSystem(key, wire.AppendUint(nil, id.SessionTime))
	lead := max(time.UnixMilli(int64(id.SessionTime)).Sub(t.getWallTime()), 0)
	t.scheduleExpiry(key, t.now+lead+openingRetention)
	return t.loadSession(id.Session, &write.Access)
}

func (t *sessionTable) isNewSession(id protocol.RequestID) (bool, error) {
	skew := t.getWallTime().Sub(time.UnixMilli(int64(id.SessionTime))).Abs()
	isOfClient := id.Session&protocol.LeaderSessionBit == 0 && !id.IsOrdered
	if !isOfClient || skew > maxOpeningSkew {
		return false, nil
	}
	horizon, err := readSystemNumber(t.overlay, tagOpeningHorizon)
	if err != nil || id.SessionTime <= horizon {
		return false, err
	}
	_, wasOpened, err := t.overlay.Get(makeOpeningKey(id.Session), systemKeysQuery)
	return !wasOpened, err
}

func (t *sessionTable) expireOpening(key []byte, deadline time.Duration) error {
	sessionTime, err := readSystemNumber(t.overlay, key...)
	if err != nil {
		return err
	}
	horizon, err := readSystemNumber(t.overlay, tagOpeningHorizon)
	if err != nil {
		return err
	}
	t.putSystemNumber(max(horizon, sessionTime), tagOpeningHorizon)
	t.deleteSystem(key)
	t.cancelExpiry(key, deadline)
	return t.addToNumber([]byte{tagCount, tagOpening}, -1)
}
