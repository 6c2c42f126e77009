package archive

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/erasure"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A testMirror is an archive at a URL.
type testMirror struct {
	*Archive
	trust.Cosigner
	handler atomic.Pointer[http.Handler]
	// fault, unless 0, is its answer to every request for documents.
	fault atomic.Int32
}

// A handover is a log, and an upkeep that has replaced some of its three mirrors.
type handover struct {
	*testing.T
	chain          *trust.Chain
	entries        [][]byte
	docs           []document.Document
	old, successor []*testMirror
}

func listeningMirror(t *testing.T, name string) *testMirror {
	m := new(testMirror)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if status := m.fault.Load(); status != 0 && r.URL.Path == DocumentsPath {
			w.WriteHeader(int(status))
			return
		}
		(*m.handler.Load()).ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	m.Cosigner = trust.Cosigner{Name: name, Key: trusttest.Key(name).Public(), URL: server.URL}
	return m
}

// newHandover logs one member's personal data for each of erased, and then its erasure if that is set. No mirror has any document yet.
func newHandover(t *testing.T, replaced int, erased ...bool) *handover {
	h, founding := &handover{T: t}, trusttest.Founding(1, 1, 3)
	var all []*testMirror
	var members []trust.Cosigner
	for i := range 3 + replaced {
		all = append(all, listeningMirror(t, fmt.Sprint("mirror-", i)))
		members = append(members, all[i].Cosigner)
	}
	h.old, h.successor = all[:3], all[replaced:]
	founding.Config.Mirrors = trust.Group{Quorum: 2, Members: members[:3]}
	first := trusttest.Found(t, founding)
	for _, isErased := range erased {
		h.enrol(first.Current(), isErased)
	}
	upkeep := trusttest.Recovery(first.Current(), checkpoint.Tree{Size: uint64(len(h.entries)), Root: logtest.Root(h.entries)})
	upkeep.Kind, upkeep.Pool, upkeep.StateRoot = trust.Upkeep, entry.Setup{}, trust.Hash{}
	upkeep.Config.Mirrors.Members = members[replaced:]
	h.chain = trusttest.Extend(t, first, upkeep)
	for _, m := range all {
		h.start(m, t.TempDir())
	}
	for _, m := range h.old {
		must(t, m.Log.Append(h.entries))
	}
	for _, m := range all[3:] {
		h.catchUp(m)
	}
	return h
}

func (h *handover) enrol(e *trust.Epoch, erased bool) {
	data, member := entry.NewDocument([]byte("an address")), trusttest.Key("member")
	k := document.Key{Index: uint64(len(h.entries)), Hash: data.Hash()}
	contacts := []entry.Contact{{Key: member.Public(), Roles: entry.AllRoles, Details: k.Hash}}
	enrolment := entry.Change{Op: &entry.Enrol{Setup: entry.Setup{Contacts: contacts, TransferThreshold: 1, ManageThreshold: 1}}}
	h.entries, h.docs = append(h.entries, enrolment.Bytes()), append(h.docs, document.Document{Key: k, Data: data})
	if erased {
		c := entry.Change{Context: e.Context, Op: &entry.Erase{Holder: enrolment.ID(), Index: k.Index, Document: k.Hash}}
		c.Sign(member)
		h.entries = append(h.entries, c.Bytes())
	}
}

func (h *handover) start(m *testMirror, dir string) {
	var a *Archive
	a = open(h.T, dir, Options{Trust: h.chain, Saved: func() erasure.Saved { return erasure.Saved{Size: a.Log.Size(), Chain: h.chain} }})
	must(h, a.PutRecords(h.chain.Files()))
	var peers []string
	for _, other := range h.successor {
		if other != m {
			peers = append(peers, other.URL)
		}
	}
	a.SetPeers(peers, trusttest.Key(m.Name))
	m.Archive = a
	m.handler.Store(new(a.Handler(func(sig.PublicKey) bool { return true })))
}

// catchUp gives a mirror the entries, and no document.
func (h *handover) catchUp(m *testMirror) {
	done := m.ExpectEntries()
	must(h, m.Log.Append(h.entries))
	done()
}

func (h *handover) isWhole(m *testMirror) bool {
	missing, err := m.Check(h.Context(), 0)
	must(h, err)
	return len(missing) == 0
}

// Operators destroy the dropped mirrors once the new ones miss nothing.
func TestNewMirrorsThatMissNothingHaveAllThatTheOldOnesHad(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		h := newHandover(t, 1+random.IntN(3), true, true, random.IntN(3) > 0)
		// Each document is at a quorum if mirrors go down. If they only take the record late, one copy is enough.
		fault, copies := int32(http.StatusServiceUnavailable), 2
		if random.IntN(2) == 0 {
			fault, copies = http.StatusForbidden, 1
		}
		for _, doc := range h.docs {
			for _, i := range random.Perm(3)[:copies] {
				must(t, h.old[i].Documents.Put(doc))
			}
		}
		for _, m := range h.old {
			m.fault.Store(fault)
		}
		newcomers := slices.DeleteFunc(slices.Clone(h.successor), func(m *testMirror) bool { return slices.Contains(h.old, m) })
		review := func() (whole int) {
			for _, m := range newcomers {
				if !h.isWhole(m) {
					continue
				}
				if whole++; slices.ContainsFunc(h.docs, func(doc document.Document) bool { return !holds(m.Archive, doc.Key) }) {
					t.Fatalf("seed %d: %s misses nothing, and lacks a document that an old mirror has", seed, m.Name)
				}
			}
			return whole
		}
		for _, i := range random.Perm(3) {
			review()
			h.old[i].fault.Store(0)
		}
		if whole := review(); whole != len(newcomers) {
			t.Fatalf("seed %d: with every mirror up, %d of %d new ones are whole", seed, whole, len(newcomers))
		}
	}
}

func TestDocumentThatIsNowhereDoesNotWaitForRetiredMirrors(t *testing.T) {
	t.Parallel()
	h := newHandover(t, 3, true)
	h.old[0].fault.Store(http.StatusBadGateway) // it was dropped because it is dead
	for _, m := range h.successor {
		maintain(t, m.Archive, m.Complete)
	}
	for _, m := range h.old {
		m.fault.Store(http.StatusBadGateway)
	}
	restarted, wiped := h.successor[0], h.successor[1]
	must(t, restarted.Close())
	h.start(restarted, restarted.Dir)
	if h.successor[2].fault.Store(http.StatusBadGateway); !h.isWhole(restarted) {
		t.Error("a restart has the mirror wait for those that it has heard out")
	}
	h.start(wiped, t.TempDir())
	if h.catchUp(wiped); h.isWhole(wiped) {
		t.Error("a wiped mirror goes by the word of one peer")
	}
	if h.successor[2].fault.Store(0); !h.isWhole(wiped) {
		t.Error("the wiped mirror waits for those that its peers have heard out")
	}
}

func TestMirrorsThatCatchUpTogetherDoNotWaitForRetiredOnesAgain(t *testing.T) {
	t.Parallel()
	h := newHandover(t, 3, true)
	for _, m := range h.successor {
		maintain(t, m.Archive, m.Complete)
	}
	for _, m := range h.old {
		m.fault.Store(http.StatusBadGateway)
	}
	earlier := len(h.entries)
	h.enrol(h.chain.Current(), true)
	keeper, laggards := h.successor[0], h.successor[1:]
	must(t, errors.Join(keeper.Documents.Put(h.docs[1]), keeper.Log.Append(h.entries[earlier:])))
	for _, m := range laggards {
		m.ExpectEntries()
		must(t, errors.Join(m.Log.Append(h.entries[earlier:]), m.Close()))
		h.start(m, m.Dir)
	}
	if keeper.fault.Store(http.StatusBadGateway); slices.ContainsFunc(laggards, h.isWhole) {
		t.Error("the mirrors vouch for a document that they missed")
	}
	if keeper.fault.Store(0); !h.isWhole(laggards[0]) || !h.isWhole(laggards[1]) {
		t.Error("the mirrors wait for those that they have heard out")
	}
}
