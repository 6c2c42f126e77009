package consensus

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/cadastre/internal/base/durable"
)

const (
	walName = "wal"
	// rewriteSlack is what a rewrite may add to the file, since it gives each entry a block of its own.
	rewriteSlack = 64 << 10
)

// A store is the Raft log: in memory for the library, and in one file that is rewritten at each start and each snapshot.
// The file grows only as far as its reserve does, so erased data can leave it however full the disk becomes.
type store struct {
	*raft.MemoryStorage
	path      string
	cluster   [32]byte
	blanker   Blanker
	startTerm uint64 // as read from the disk

	mu      sync.Mutex
	file    *os.File
	size    int64 // of the file
	reserve *durable.Reserve
	hard    *pb.HardState
}

func openStore(cfg Config) (*store, error) {
	if err := durable.MkdirAll(cfg.Dir, 0o700); err != nil {
		return nil, err
	}
	if err := durable.RemoveTemps(cfg.Dir); err != nil {
		return nil, err
	}
	s := &store{MemoryStorage: raft.NewMemoryStorage(), path: filepath.Join(cfg.Dir, walName), cluster: cfg.Cluster, blanker: cfg.Blanker, startTerm: 1}
	var err error
	if s.reserve, err = durable.OpenReserve(s.path, 0o600); err != nil {
		return nil, err
	}
	data, err := os.ReadFile(s.path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	records, rest, err := decodeWAL(data, cfg.Cluster)
	if err != nil {
		return nil, fatal{fmt.Errorf("%s: %w", s.path, err)}
	}
	if rest > 0 {
		cfg.Logger.Warn("the Raft log is torn, damaged or from before a recovery; the other replicas will supply the rest",
			"file", s.path, "ignored_bytes", rest)
	}
	// Every replica starts from the same made-up first entry, which names the voters.
	first := &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &pb.ConfState{}}}
	for id := range uint64(cfg.Group.Size()) {
		first.Metadata.ConfState.Voters = append(first.Metadata.ConfState.Voters, id+1)
	}
	if len(records) > 0 {
		first = records[0].GetSnapshot()
		if len(first.GetMetadata().GetConfState().GetVoters()) != cfg.Group.Size() {
			return nil, fatal{fmt.Errorf("%s was written for another number of replicas than %d: list them all", s.path, cfg.Group.Size())}
		}
	}
	if err := s.ApplySnapshot(first); err != nil {
		return nil, err
	}
	for _, m := range records {
		s.startTerm = max(s.startTerm, m.GetTerm())
		if err := s.Append(m.GetEntries()); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// load replaces the log in memory. It comes before begin, which stores the result.
func (s *store) load(whole wholeLog) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.MemoryStorage = raft.NewMemoryStorage()
	if err := s.ApplySnapshot(whole.snapshot); err != nil {
		return err
	}
	return s.Append(whole.entries)
}

func (s *store) outline() outline { return s.contents().outline() }

func (s *store) contents() wholeLog { return contentsOf(s) }

func contentsOf(s raft.Storage) (whole wholeLog) {
	whole.snapshot, _ = s.Snapshot() // none of these fail in memory
	if last, _ := s.LastIndex(); last > whole.base() {
		whole.entries, _ = s.Entries(whole.base()+1, last+1, math.MaxUint64)
	}
	return whole
}

// begin spends this node's vote in term on itself. Only the snapshot counts as
// committed until a leader says more.
func (s *store) begin(term, self uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	snapshot, _ := s.Snapshot()
	s.hard = &pb.HardState{Term: &term, Vote: &self, Commit: new(snapshot.GetMetadata().GetIndex())}
	return errors.Join(s.SetHardState(s.hard), s.rewrite())
}

// save carries out the library's MsgStorageAppend requests. They share one
// sync, so that a slow disk falls no further behind however many come.
func (s *store) save(requests []*pb.Message, timer *DiskTimer) error {
	synced := false
	timer.Start() // before the lock, which a compaction holds while it waits for the disk
	defer func() { timer.Stop(synced) }()
	s.mu.Lock()
	defer s.mu.Unlock()
	var records []byte
	replaced := false
	for _, m := range requests {
		promised := m.GetTerm() != 0 && (m.GetTerm() != s.hard.GetTerm() || m.GetVote() != s.hard.GetVote())
		if promised {
			s.hard = &pb.HardState{Term: m.Term, Vote: m.Vote}
		}
		if !raft.IsEmptySnap(m.GetSnapshot()) {
			if err := s.ApplySnapshot(m.GetSnapshot()); err != nil {
				return err
			}
			replaced = true
		}
		if promised || len(m.GetEntries()) > 0 {
			records = appendRecord(records, &pb.Message{Term: s.hard.Term, Entries: m.GetEntries()})
		}
		// The library counts these as stored only on the responses, which follow the sync.
		if err := s.Append(m.GetEntries()); err != nil {
			return err
		}
	}
	if replaced {
		return s.rewrite()
	}
	if len(records) == 0 {
		return nil
	}
	s.size += int64(len(records))
	if err := s.reserve.Keep(s.size + rewriteSlack); err != nil {
		return err
	}
	if _, err := s.file.Write(records); err != nil {
		return err
	}
	durable.Sync(s.file)
	synced = true
	return nil
}

// compact replaces the entries up to index with a snapshot. Those after keep
// stay in memory, for followers that are only a little behind.
func (s *store) compact(index, keep uint64, data []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, err := s.CreateSnapshot(index, nil, data); errors.Is(err, raft.ErrSnapOutOfDate) {
		return nil // a newer one came from the leader
	} else if err != nil {
		return err
	}
	if err := s.Compact(keep); err != nil && !errors.Is(err, raft.ErrCompacted) {
		return err
	}
	return s.rewrite()
}

// blank rewrites the file if the log has erased data. Unlike a compaction, it needs neither the machine nor a peer.
func (s *store) blank() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !contentsOf(s.MemoryStorage).needsBlanking(s.blanker) {
		return nil
	}
	return s.rewrite()
}

func (s *store) rewrite() error {
	whole := s.contents()
	data := whole.encode(s.cluster, max(s.hard.GetTerm(), s.startTerm, whole.last().Term)) // There is no hard state before begin.
	s.close()
	s.size = int64(len(data))
	if err := s.reserve.Replace(data); err != nil {
		return err
	}
	if err := s.reserve.Keep(s.size + rewriteSlack); err != nil {
		return err
	}
	var err error
	s.file, err = os.OpenFile(s.path, os.O_WRONLY|os.O_APPEND, 0)
	return err
}

func (s *store) close() {
	_ = s.file.Close() // every write was synced; a nil file is fine
}

func (s *store) discard() error { return durable.Remove(s.path) }
