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
	// maxOpeningSkew keeps one client's time from raising the horizon above the times of the others.
	maxOpeningSkew = time.Minute
	// openingRetention is more than twice maxOpeningSkew, so the horizon stays below every accepted time.
	openingRetention = 3 * time.Minute
	maxOpenings      = 100_000
)

func makeOpeningKey(id uint64) []byte { return makeSystemKey(tagOpening, id, nil) }

// loadOrOpenSession returns the session of write, which it opens if that certainly has not happened before.
func (e *Evaluator) loadOrOpenSession(write *Write) (*session, error) {
	id := write.Request.ID
	current, expiredError := e.loadSession(id.Session, &write.Access)
	if id.SessionTime == 0 || protocol.GetCode(expiredError) != protocol.CodeRequestIDExpired {
		return current, expiredError
	}
	isNew, err := e.isNewSession(id)
	if err != nil {
		return nil, err
	}
	if !isNew {
		return nil, expiredError
	}
	start := e.createSavepoint()
	if err := e.incrementCount(tagOpening, maxOpenings, "recently opened sessions"); err != nil {
		return nil, protocol.Errorf(protocol.CodeRequestIDExpired, "session %x needs an explicit open: %v", id.Session, err)
	}
	if err := e.addSession(id.Session, &write.Access); err != nil {
		e.rollBack(start)
		return nil, err
	}
	key := makeOpeningKey(id.Session)
	e.putSystem(key, wire.AppendUint(nil, id.SessionTime))
	e.scheduleExpiry(key, e.now+openingRetention)
	return e.loadSession(id.Session, &write.Access)
}

func (e *Evaluator) isNewSession(id protocol.RequestID) (bool, error) {
	skew := e.getWallTime().Sub(time.UnixMilli(int64(id.SessionTime))).Abs()
	isOfClient := id.Session&protocol.LeaderSessionBit == 0 && !id.IsOrdered
	if !isOfClient || skew > maxOpeningSkew {
		return false, nil
	}
	horizon, err := readSystemNumber(e.overlay, tagOpeningHorizon)
	if err != nil || id.SessionTime <= horizon {
		return false, err
	}
	_, wasOpened, err := e.overlay.Get(makeOpeningKey(id.Session), systemKeysQuery)
	return !wasOpened, err
}

func (e *Evaluator) expireOpening(key []byte, deadline time.Duration) error {
	sessionTime, err := readSystemNumber(e.overlay, key...)
	if err != nil {
		return err
	}
	horizon, err := readSystemNumber(e.overlay, tagOpeningHorizon)
	if err != nil {
		return err
	}
	e.putSystemNumber(max(horizon, sessionTime), tagOpeningHorizon)
	e.deleteSystem(key)
	e.cancelExpiry(key, deadline)
	return e.addToNumber([]byte{tagCount, tagOpening}, -1)
}
