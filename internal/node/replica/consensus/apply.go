package consensus

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/sig"
)

// An entry, and a snapshot's data, is an envelope: a kind, a mark, a body.
const (
	kindCommand     = 1 // the body is the machine's
	kindReplacement = 2 // the body is a replacement, in JSON
	kindSnapshot    = 3 // a block of replacements in JSON, then the machine's snapshot

	// compactBytes bounds the log when commands are large.
	compactBytes = 32 << 20
)

func envelope(kind byte, mark uint64, body []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(make([]byte, 0, 9+len(body)), kind), mark), body...)
}

// openEnvelope gives kind 0 for the library's own empty entries.
func openEnvelope(data []byte) (kind byte, mark uint64, body []byte) {
	if len(data) < 9 {
		return 0, 0, nil
	}
	return data[0], binary.BigEndian.Uint64(data[1:]), data[9:]
}

func snapshotPosition(snapshot *pb.Snapshot) position {
	_, mark, _ := openEnvelope(snapshot.GetData())
	return position{Term: snapshot.GetMetadata().GetTerm(), Index: snapshot.GetMetadata().GetIndex(), Mark: mark}
}

// A replacement gives one replica's place to another.
type replacement struct {
	Old sig.PublicKey `json:"old"`
	New peer.Member   `json:"new"`
	// Leader proposed it, and signed it. Releases up to 0.5.0 set neither, and drop both from their snapshots.
	Leader    sig.PublicKey `json:"leader,omitzero"`
	Signature sig.Signature `json:"signature,omitzero"`
}

// An applier feeds committed entries to the machine, and compacts the log.
type applier struct {
	*session
	at           position
	replacements []replacement
	compacted    uint64 // the latest snapshot's index
	bytes        int    // applied since then
}

// compactNow asks the applier for a snapshot, however few the commands since the last.
var compactNow = new(pb.Message)

// apply takes a snapshot, compactNow, or one of the library's MsgStorageApply requests.
func (a *applier) apply(m *pb.Message) error {
	if m == compactNow {
		return a.compact()
	}
	if snapshot := m.GetSnapshot(); snapshot != nil {
		if err := a.restore(snapshot); err != nil {
			return a.failure(err)
		}
	}
	known := len(a.replacements)
	for _, e := range m.GetEntries() {
		if e.GetIndex() <= a.at.Index {
			continue
		}
		if err := a.applyEntry(e); err != nil {
			return a.failure(err)
		}
	}
	a.busy.Store(nil)
	// A start knows only the replacements in its snapshot, so none is called done before it is there.
	if len(a.replacements) > known {
		if err := a.compact(); err != nil {
			return err
		}
	}
	a.do(func() {
		a.applied = a.at
		a.replaced = appliedReplacements{At: a.at, List: slices.Clone(a.replacements)}
		a.announce()
		for _, response := range m.GetResponses() {
			a.route(response)
		}
	})
	if a.at.Index-a.compacted < uint64(a.CompactAfter) && a.bytes < compactBytes {
		return nil
	}
	return a.compact()
}

func (a *applier) failure(err error) error {
	if a.ctx.Err() != nil {
		return a.ctx.Err()
	}
	return fatal{err}
}

func (a *applier) applyEntry(e *pb.Entry) error {
	a.busy.Store(new(time.Now()))
	a.at = a.at.next(e)
	a.bytes += len(e.GetData())
	switch kind, _, body := openEnvelope(e.GetData()); kind {
	case 0:
		return nil
	case kindCommand:
		return a.Machine.Apply(a.ctx, body)
	case kindReplacement:
		var r replacement
		if err := json.Unmarshal(body, &r); err != nil {
			return fmt.Errorf("raft entry %d: %w", e.GetIndex(), err)
		}
		a.replacements = append(a.replacements, r)
		a.Logger.Info("replica replaced", "old", r.Old, "new", r.New)
		return a.Group.Replace(r.Old, r.New)
	default:
		return fmt.Errorf("raft entry %d is of unknown kind %d: upgrade this replica", e.GetIndex(), kind)
	}
}

func (a *applier) restore(snapshot *pb.Snapshot) error {
	a.busy.Store(new(time.Now()))
	if err := a.restoreGroup(snapshot); err != nil {
		return err
	}
	a.at = snapshotPosition(snapshot)
	a.compacted, a.bytes = a.at.Index, 0
	_, _, body := openEnvelope(snapshot.GetData())
	if _, machine, ok := cutBlock(body); ok {
		return a.Machine.Restore(a.ctx, machine)
	}
	return nil
}

// restoreGroup repeats the replacements that a snapshot lists.
func (a *applier) restoreGroup(snapshot *pb.Snapshot) error {
	kind, _, body := openEnvelope(snapshot.GetData())
	if kind == 0 {
		return nil
	}
	list, _, ok := cutBlock(body)
	if !ok || kind != kindSnapshot || json.Unmarshal(list, &a.replacements) != nil {
		return errors.New("the Raft snapshot is in an unknown format: upgrade this replica")
	}
	return a.replaceAll(a.replacements)
}

func (a *applier) compact() error {
	if a.at.Index == a.compacted {
		return nil
	}
	list, err := json.Marshal(a.replacements)
	if err != nil {
		return fatal{err}
	}
	a.busy.Store(new(time.Now())) // no command is applied while the machine waits for its disk
	machine, err := a.Machine.Snapshot()
	a.busy.Store(nil)
	if err != nil {
		a.Logger.Warn("cannot compact the Raft log", "cause", err)
		return nil
	}
	data := envelope(kindSnapshot, a.at.Mark, append(appendBlock(nil, list), machine...))
	keep := a.compacted
	a.compacted, a.bytes = a.at.Index, 0
	a.do(func() { a.log.trim(keep) })
	if err := a.store.compact(a.at.Index, keep, data); err != nil {
		return err
	}
	snapshot, _ := a.store.Snapshot() // never fails in memory
	a.do(func() { a.whole.compact(snapshot) })
	return nil
}
