// Package servertest is a registry in memory, for tests of the server and of
// its clients. It applies the real rules and holds every key, so it can also
// do what no real replica can: cosign a fork, or stage a recovery.
package servertest

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// A Registry is a server.Backend that saves each batch at once. Its keys are
// those of package trusttest: 5 witnesses with a quorum of 4, and 3 mirrors.
type Registry struct {
	// Trust is the chain of the trust file: the founding alone.
	Trust *trust.Chain
	// Clock is the cosigners' time.
	Clock func() time.Time

	t    testing.TB
	view atomic.Pointer[server.View]

	mu         sync.Mutex
	chain      *trust.Chain
	txn        *state.Txn
	entries    [][]byte
	hashes     hashes
	logged     map[entry.ID]int64
	documents  map[entry.Hash][]byte
	overlooked rules.Overlooked
}

type hashes []tlog.Hash

func (h hashes) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	found := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		found[i] = h[index]
	}
	return found, nil
}

// New founds a registry whose pool holds 10.0.0.0/8.
func New(t testing.TB) *Registry { return Found(t, trusttest.Founding(5, 4, 3)) }

// Found is New, with a founding record of the test's choosing.
func Found(t testing.TB, founding *trust.Record) *Registry {
	chain := trusttest.Found(t, founding)
	r := &Registry{
		Trust:      chain,
		Clock:      time.Now,
		t:          t,
		txn:        state.Empty().Begin(),
		logged:     map[entry.ID]int64{},
		documents:  map[entry.Hash][]byte{},
		overlooked: rules.Overlooked{},
	}
	r.open(chain)
	r.Do(&entry.AddNumbers{Range: Range("10.0.0.0/8")}, "registrar")
	return r
}

// Import founds a registry with a manifest of these items.
func Import(t testing.TB, items ...entry.Imported) *Registry {
	var manifest entry.Manifest
	for _, item := range items {
		if err := manifest.Add(item); err != nil {
			t.Fatal(err)
		}
	}
	first, chunks := manifest.Finish()
	founding := trusttest.Founding(5, 4, 3)
	founding.Import = first
	r := Found(t, founding)
	for _, chunk := range chunks {
		rules.Import(r.txn, uint64(len(r.entries)), chunk)
		r.append(chunk)
	}
	r.seal()
	return r
}

// Range parses numbers that are known to be well written.
func Range(text string) number.Range {
	r, err := number.Parse(text)
	if err != nil {
		panic(err)
	}
	return r
}

// Serve starts a server for backend on loopback, and returns its URL.
func Serve(t testing.TB, backend server.Backend, config server.Config) string {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	config.Logger = slog.New(slog.DiscardHandler)
	s := server.New(backend, config)
	s.HandleDisk("/log/", entryTiles(backend))
	go func() { _ = s.Serve(t.Context(), ln) }()
	if config.TLS != nil {
		return "https://" + ln.Addr().String()
	}
	return "http://" + ln.Addr().String()
}

// URL starts a server for r.
func (r *Registry) URL() string { return Serve(r.t, r, server.Config{}) }

// Clone returns a registry with r's history so far, and a future of its own.
func (r *Registry) Clone() *Registry {
	r.mu.Lock()
	defer r.mu.Unlock()
	clone := &Registry{
		Trust: r.Trust, Clock: r.Clock, t: r.t, chain: r.chain, txn: r.View().State.Begin(),
		entries: slices.Clone(r.entries), hashes: slices.Clone(r.hashes), logged: maps.Clone(r.logged), documents: maps.Clone(r.documents),
		overlooked: maps.Clone(r.overlooked),
	}
	clone.view.Store(r.View())
	return clone
}

// Change drafts op and signs it with the named keys.
func (r *Registry) Change(op entry.Op, signers ...string) *entry.Change {
	v := r.View()
	change := &entry.Change{Context: v.Chain.Current().Context, Stamp: entry.Stamp{Seen: uint64(v.Tree.N), Seq: 1}, Op: op}
	for _, name := range signers {
		change.Sign(trusttest.Key(name))
	}
	return change
}

// Do saves op, or fails the test.
func (r *Registry) Do(op entry.Op, signers ...string) entry.ID {
	r.t.Helper()
	change := r.Change(op, signers...)
	if result := r.Submit(context.Background(), []server.Submission{{Change: change}})[0]; result.Outcome != api.Saved {
		r.t.Fatalf("%s: %s", op, result.Reason)
	}
	return change.ID()
}

// Member enrols a holder, whose one key has the same name, and allocates it a block.
func (r *Registry) Member(handle, block string) entry.HolderID {
	setup := entry.Setup{
		Contacts:          []entry.Contact{{Key: trusttest.Key(handle).Public(), Roles: entry.AllRoles}},
		TransferThreshold: 1,
		ManageThreshold:   1,
	}
	id := r.Do(&entry.Enrol{Fields: entry.Fields{}.With(entry.FieldHandle, handle), Setup: setup, LastResort: true}, handle, "registrar")
	r.Do(&entry.Transfer{From: entry.Pool, To: id, Range: Range(block)}, handle, "registrar")
	return id
}

// Recover opens a new epoch on the present history. Edit, if given, may alter
// the record before the trustees sign it.
func (r *Registry) Recover(edit func(*trust.Record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	tree := r.View().Tree
	record := trusttest.Recovery(r.chain.Current(), checkpoint.Tree{Size: uint64(tree.N), Root: tree.Hash})
	if edit != nil {
		edit(record)
	}
	r.open(trusttest.Extend(r.t, r.chain, record))
}

// Hash implements trust.Hashes, for the edit that Recover calls.
func (r *Registry) Hash(level int, n uint64) (checkpoint.Hash, error) {
	return r.hashes[tlog.StoredHashIndex(level, int64(n))], nil
}

func (r *Registry) open(chain *trust.Chain) {
	r.chain = chain
	rules.OpenEpoch(r.txn, chain.Current().Effect())
	for _, part := range entry.EpochParts(chain.Current().Record.Marshal()) {
		r.append(part)
	}
	r.seal()
}

func (r *Registry) append(logged []byte) {
	more, _ := tlog.StoredHashes(int64(len(r.entries)), logged, r.hashes) // hashes never fails
	r.entries, r.hashes = append(r.entries, logged), append(r.hashes, more...)
}

func (r *Registry) seal() {
	s := r.txn.Commit()
	seal := entry.Seal(s.Root())
	r.append(seal)
	size := int64(len(r.entries))
	epoch := r.chain.Current()
	root, _ := tlog.TreeHash(size, r.hashes)
	proof, _ := tlog.ProveRecord(size, size-1, r.hashes)
	signed := trusttest.Cosign(trusttest.Sign(epoch, checkpoint.Tree{Size: uint64(size), Root: root}), r.Clock(), epoch.Config.Cosigners()...)
	r.view.Store(&server.View{
		Epoch:      epoch.Number,
		Tree:       tlog.Tree{N: size, Hash: root},
		Checkpoint: signed.Bytes(),
		Seal:       seal,
		SealProof:  proof,
		State:      s,
		Chain:      r.chain,
	})
}

// View implements server.Backend.
func (r *Registry) View() *server.View { return r.view.Load() }

// ReadHashes implements server.Backend.
func (r *Registry) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.hashes.ReadHashes(indexes)
}

// Entries implements server.Backend.
func (r *Registry) Entries(first int64, n int) ([][]byte, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.entries[first:][:n], nil
}

// Document implements server.Backend. Nothing is ever erased.
func (r *Registry) Document(_ int64, hash [32]byte) ([]byte, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if document, ok := r.documents[hash]; ok {
		return document, nil
	}
	return nil, server.ErrNotHeld
}

// Status implements server.Backend.
func (r *Registry) Status() api.Status { return api.Status{Name: "memory", Role: "leader"} }

// Stalled implements server.Backend.
func (r *Registry) Stalled() bool { return false }

// Shed implements server.Backend.
func (r *Registry) Shed([]server.Submission) error { return nil }

// Enquire implements server.Backend.
func (r *Registry) Enquire(context.Context, []server.Submission) []server.Result { return nil }

// Submit implements server.Backend.
func (r *Registry) Submit(_ context.Context, batch []server.Submission) []server.Result {
	r.mu.Lock()
	defer r.mu.Unlock()
	size := len(r.entries)
	results := make([]server.Result, len(batch))
	for i, s := range batch {
		if index, err := r.admit(s); err != nil {
			results[i] = server.Result{Outcome: api.Refused, Reason: err.Error()}
		} else {
			results[i] = server.Result{Outcome: api.Saved, Index: index}
		}
	}
	if len(r.entries) > size {
		r.seal()
	}
	return results
}

func (r *Registry) admit(s server.Submission) (int64, error) {
	id := s.Change.ID()
	index := int64(len(r.entries))
	if earlier, ok := r.logged[id]; ok {
		return earlier, nil
	}
	if slices.ContainsFunc(s.Change.Signatures, func(s entry.Signature) bool { return !sig.Verify(s.Key, id, s.Value) }) {
		return 0, errors.New("a signature is bad")
	}
	act := rules.NewAct(uint64(index), id, s.Change, func(int) bool { return true })
	act.AsSeen, act.NoAssignments, act.Overlooked = s.AsSeen, s.NoAssignments, r.overlooked
	act.Logged = func(index uint64) *entry.Change {
		c, _ := entry.ParseChange(r.entries[index]) // nil for any other entry
		return c
	}
	if err := rules.Admit(r.txn, act, r.Clock()); err != nil {
		return 0, err
	}
	r.overlooked.Note(r.txn, act)
	rules.Apply(r.txn, act)
	for _, document := range s.Documents {
		r.documents[entry.Document(document).Hash()] = document
	}
	r.logged[id] = index
	r.append(s.Change.Bytes())
	return index, nil
}

// Fence has the replica show an order, until its next change.
func (r *Registry) Fence(order *trust.Fence) {
	fenced := *r.View()
	fenced.Fence = order
	r.view.Store(&fenced)
}
