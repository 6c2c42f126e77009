package mirror

import (
	"bufio"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/trust"
)

const (
	// maxExcess is how many entries an upload may repeat.
	maxExcess = segment.ChunkSize
	// With more than maxUnsealed chunks to seal, the reply to an unfinished
	// upload waits, for well under the time that the leader gives it.
	maxUnsealed = 2 * segment.Chunks
	sealingWait = 2 * time.Second
)

// Statuses that this mirror adds to those of tlog-mirror.
const (
	statusNeedsDocument = http.StatusFailedDependency
	statusNeedsPrevious = http.StatusPreconditionRequired
)

// addCheckpoint makes a checkpoint the pending one.
func (m *Mirror) addCheckpoint(req gate.Request) error {
	for {
		binding, err := m.bindingOf(req)
		if err != nil {
			return err
		}
		a, err := m.approve(req, binding) // Anyone can send signatures to verify, so without the lock.
		if err != nil {
			return err
		}
		if added, err := m.addPending(req, binding, a); added || err != nil {
			return err
		}
	}
}

// bindingOf returns the pending checkpoint that req must extend, or nil.
func (m *Mirror) bindingOf(req gate.Request) (*gate.Approval, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	err := m.followEpoch()
	return m.pending.of(req).binding(), err
}

func (m *Mirror) approve(req gate.Request, binding *gate.Approval) (*gate.Approval, error) {
	// A new leader cannot know whether the last one had its tip cosigned here, and a 409 would cost it a trip.
	if g := m.store.State(); req.Term.Number != 0 && req.Signed.Tree == g.Last && !g.HasFloor() {
		req.Old, req.Proof, binding = g.Last.Size, nil, nil
	}
	return m.store.Check(req, binding)
}

// addPending adds the approval of req, unless another checkpoint than binding has become pending meanwhile.
func (m *Mirror) addPending(req gate.Request, binding, a *gate.Approval) (added bool, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.writable(req.Signed.Origin); err != nil {
		return false, err
	}
	if _, role := m.epoch.CosignerByKey(m.config.Key.Public()); role != trust.Mirror {
		return false, gate.Refuse(http.StatusForbidden, "key %s is not a mirror's in epoch %d", m.config.Key.Public(), m.epoch.Number)
	}
	earlier := m.pending.of(req)
	if now := earlier.binding(); now != nil && (binding == nil || now.Signed.Tree != binding.Signed.Tree) {
		return false, nil
	}
	earlier.add(a)
	return true, nil
}

// addEntries takes an add-entries body. It returns the cosignature, or a
// *progress if the client should go on from somewhere else. It takes no entry from until on.
// Each step waits with patience for any call that it has overtaken.
func (m *Mirror) addEntries(body *bufio.Reader, until uint64, patience time.Duration) (checkpoint.Signature, error) {
	var none checkpoint.Signature
	u, err := readUpload(body)
	if err != nil {
		return none, witness.Malformed(fmt.Errorf("malformed add-entries request: %w", err))
	}
	var target *gate.Approval
	var holes merkle.Holes
	untilNotOvertaken(patience, func() bool {
		beyond := m.isBeyondPending(u)
		target, holes, err = m.target(u)
		return err != nil && beyond
	})
	if err != nil {
		return none, err
	}
	// The lock is never held while reading, so a slow client holds up nobody.
	var buf segment.Buffer
	for at := u.start; at < u.end; {
		p := u.next(at, holes)
		err := p.read(body, holes, &buf)
		if err != nil && at == u.start {
			return none, witness.Malformed(fmt.Errorf("malformed entry package at %d: %w", at, err))
		}
		if err != nil { // a client may stop after any package, and is told where to go on
			m.awaitSealing()
			return none, &progress{http.StatusAccepted, u.end, m.archive.Log.Size()}
		}
		// A package that is yet to be proven may be anyone's junk, so it is hashed without the lock.
		if err := m.provePackage(target, &p, holes); err != nil {
			return none, err
		}
		untilNotOvertaken(patience, func() bool {
			err = m.addPackage(target, &p, until)
			return gate.StatusOf(err) == statusNeedsDocument
		})
		if m.store.NoteWrite(err) != nil {
			return none, err
		}
		if until < p.end {
			return none, &progress{http.StatusAccepted, u.end, m.archive.Log.Size()}
		}
		at = p.end
	}
	return m.cosign(target)
}

// awaitSealing slows a long feed, which is faster than sealing.
func (m *Mirror) awaitSealing() {
	for began := time.Now(); m.archive.Log.Unsealed() > maxUnsealed && time.Since(began) < sealingWait; {
		time.Sleep(10 * time.Millisecond)
	}
}

// isBeyondPending reports whether u goes on from the log, to a checkpoint that the mirror has not been shown.
func (m *Mirror) isBeyondPending(u upload) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	g := m.store.State()
	return g.Fence == nil && u.origin == m.epoch.Origin && u.start <= m.archive.Log.Size() && u.end > g.Last.Size &&
		!slices.ContainsFunc(m.pending.preferred(), func(a *gate.Approval) bool { return a.Signed.Size == u.end })
}

// target returns the pending checkpoint that an upload aims at.
func (m *Mirror) target(u upload) (*gate.Approval, merkle.Holes, error) {
	own := m.approveOwn(u)
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.writable(u.origin); err != nil {
		return nil, nil, err
	}
	g := m.store.State()
	approved := m.pending.preferred()
	if own != nil {
		approved = append(approved, own)
	}
	if len(approved) == 0 && !hasCosigned(g) {
		return nil, nil, gate.Refuse(http.StatusUnprocessableEntity, "there is no pending checkpoint; send add-checkpoint first")
	}
	next := m.archive.Log.Size()
	for _, a := range approved {
		if a.Signed.Size != u.end || u.end < g.Last.Size {
			continue
		}
		rewinding := m.rewinding != nil && m.rewinding.from == u.start
		if u.start > next || min(u.end, next)-u.start > maxExcess && !rewinding {
			return nil, nil, &progress{http.StatusConflict, u.end, next}
		}
		return a, m.holes, nil
	}
	return nil, nil, m.conflict()
}

// approveOwn returns the approval of the mirror's own checkpoint if u aims at that, or else nil.
// tlog-mirror lets an upload do so, and it is all that a restart leaves.
func (m *Mirror) approveOwn(u upload) *gate.Approval {
	g := m.store.State()
	e := g.Chain.Current()
	if !hasCosigned(g) || u.end != g.Last.Size || u.origin != e.Origin {
		return nil
	}
	a, _ := m.store.Check(gate.Request{Old: g.Last.Size, Signed: e.Signed(g.Last, g.LogSignature)}, nil) // nil if it is refused
	return a
}

func (m *Mirror) conflict() error {
	size := m.store.State().Last.Size
	if approved := m.pending.preferred(); len(approved) > 0 {
		size = approved[0].Signed.Size
	}
	return &progress{http.StatusConflict, size, m.archive.Log.Size()}
}

// writable refuses unless origin is that of the open epoch. It needs m.mu.
func (m *Mirror) writable(origin string) error {
	if err := m.followEpoch(); err != nil {
		return err
	}
	g := m.store.State()
	e, err := g.Chain.EpochOf(origin)
	if err != nil {
		return gate.Refuse(http.StatusNotFound, "%v", err)
	}
	if e.Number != m.epoch.Number || e != g.Chain.Current() || g.Fence != nil {
		return gate.Refuse(http.StatusGone, "epoch %d is fenced", e.Number)
	}
	return nil
}

// addPackage appends what is new in a proven package, before the index until.
func (m *Mirror) addPackage(target *gate.Approval, p *entryPackage, until uint64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.writable(target.Signed.Origin); err != nil {
		return err
	}
	log := m.archive.Log
	if p.start > log.Size() {
		return m.conflict()
	}
	if err := m.leaveDeadBranch(target.Signed.Tree, p); err != nil {
		return err
	}
	size := log.Size()
	switch {
	case size >= min(p.end, until):
		return nil
	case p.lost:
		hole, _ := m.holes.Covering(p.start)
		return log.AppendHole(hole)
	case size < p.start: // the cut was at a hole that starts before the package
		return m.conflict()
	}
	fresh := p.entries[size-p.start : min(p.end, until)-p.start]
	var keys []document.Key
	for i, e := range fresh {
		keys = document.Needed(keys, size+uint64(i), e)
	}
	if err := m.checkDocuments(keys); err != nil {
		return err
	}
	m.unnamed.release(keys)
	return log.AppendAround(fresh, m.holes)
}

// provePackage checks that p is in the target's tree. The trustees' records vouch for a hole.
func (m *Mirror) provePackage(target *gate.Approval, p *entryPackage, holes merkle.Holes) error {
	if p.lost {
		return nil
	}
	// Anyone may have sent p, so the tile's earlier entries, which can take 16 MiB, are not read.
	sub, err := merkle.RootAfter(m.archive.Log, p.tileStart(), p.start, p.entries, holes)
	if errors.Is(err, merkle.ErrBeyond) { // The log was cut meanwhile.
		return &progress{http.StatusConflict, target.Signed.Size, m.archive.Log.Size()}
	}
	if err != nil {
		return err
	}
	if err := merkle.CheckSubtree(p.proof, p.tileStart(), p.end, sub, target.Signed.Size, target.Signed.Root); err != nil {
		return gate.Refuse(http.StatusUnprocessableEntity, "%v", err)
	}
	return nil
}

// cosign makes a pending checkpoint the mirror's own.
func (m *Mirror) cosign(target *gate.Approval) (checkpoint.Signature, error) {
	var none checkpoint.Signature
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.writable(target.Signed.Origin); err != nil {
		return none, err
	}
	switch {
	case m.archive.Log.Size() < target.Signed.Size:
		return none, m.conflict()
	case !m.holds(target.Signed.Tree):
		return none, gate.Refuse(http.StatusUnprocessableEntity, "the entries held are of another branch; call %s", rewindPath)
	}
	return m.cosignHeld(target)
}

// cosignHeld is cosign for a checkpoint of the open epoch that the log holds. It needs m.mu.
func (m *Mirror) cosignHeld(target *gate.Approval) (checkpoint.Signature, error) {
	var none checkpoint.Signature
	if err := m.ready(); err != nil {
		return none, err
	}
	// The cosignature promises that the entries survive a crash. A round that gets none
	// needs that too: if the replicas lose it, it may have too many votes to be replaced.
	m.archive.Log.Sync()
	if err := m.checkInherited(target.Signed.Size); err != nil {
		return none, err
	}
	if err := m.checkProof(m.store.State().Last, target.Signed.Tree); err != nil {
		return none, err
	}
	if m.fetchSpared != nil {
		m.fetchSpared()
		m.fetchSpared = nil
	}
	m.noteRefilled()
	m.markSaved()
	if m.rewinding != nil && target.Signed.Size > m.rewinding.from { // Anyone can have the last checkpoint cosigned again.
		m.rewinding = nil
	}
	isNew := target.Signed.Size > m.store.State().Last.Size
	line, err := m.store.Commit(target, time.Now())
	if gate.StatusOf(err) == http.StatusConflict {
		return none, m.conflict()
	}
	// The log now has all that the mirror ever cosigned and no recovery gave up. What lies past it may be a dead branch.
	if err == nil && isNew {
		if err := m.archive.Log.LeaveStranded(); err != nil {
			m.config.Logger.Warn("a tail that was set aside may hold a dead branch; move it away", "error", err)
		}
	}
	return line, err
}
