package watch

import (
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/setaside"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// A mirror serves a test registry's log, with junk in place of the entries that
// hide picks.
type mirror struct {
	registry *servertest.Registry
	hide     func([]byte) bool
	// old makes it a mirror of 0.7.0, which serves only whole lists of verdicts.
	old bool
	// verdicts are the lists that it holds, by root.
	verdicts sync.Map
	// files are served under basestore.Path.
	files sync.Map
}

func (m *mirror) Size() uint64        { return uint64(m.registry.View().Tree.N) }
func (m *mirror) Holes() merkle.Holes { return nil }

func (m *mirror) Hash(level int, n uint64) (merkle.Hash, error) {
	if (n+1)<<level > m.Size() {
		return merkle.Hash{}, fs.ErrNotExist
	}
	hashes, err := m.registry.ReadHashes([]int64{tlog.StoredHashIndex(level, int64(n))})
	return hashes[0], err
}

func (m *mirror) Hashes(level int, first uint64, count int) ([]merkle.Hash, error) {
	return logstore.HashesOf(m, level, first, count)
}

func (m *mirror) Read(first uint64, count int, _ *segment.Buffer) ([][]byte, error) {
	entries, err := m.registry.Entries(int64(first), count)
	entries = slices.Clone(entries)
	for i, logged := range entries {
		if m.hide != nil && m.hide(logged) {
			entries[i] = []byte("junk")
		}
	}
	return entries, err
}

func (m *mirror) verdictsWith(root entry.Hash) *verdict.Store {
	if list, held := m.verdicts.Load(root); held {
		return list.(verdict.List).Store()
	}
	return nil
}

func (m *mirror) serve(t *testing.T, r *servertest.Registry) string {
	m.registry = r
	mux := http.NewServeMux()
	mux.Handle("/log/", http.StripPrefix("/log", tiles.Handler(m, func() []byte { return m.registry.View().Checkpoint })))
	mux.HandleFunc("/epochs", func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write(trust.Bundle{Records: m.registry.View().Chain.Records(1)}.Marshal())
	})
	mux.HandleFunc("/archive/quarantine/{root}", func(w http.ResponseWriter, q *http.Request) {
		root, _ := entry.ParseHash(q.PathValue("root"))
		if list := m.verdictsWith(root); list != nil {
			_, _ = list.WriteTo(w)
		} else {
			http.NotFound(w, q)
		}
	})
	mux.HandleFunc(basestore.Path, func(w http.ResponseWriter, q *http.Request) {
		if file, held := m.files.Load(q.URL.Path); held {
			_, _ = w.Write(file.([]byte))
		} else {
			http.NotFound(w, q)
		}
	})
	if !m.old {
		mux.Handle(setaside.Path, setaside.Handler(setaside.Node{
			Chain: func() *trust.Chain { return m.registry.View().Chain }, Log: m,
			Verdicts: func(record *trust.Record) *verdict.Store { return m.verdictsWith(record.QuarantineRoot) },
		}))
	}
	s := httptest.NewServer(mux)
	t.Cleanup(s.Close)
	return s.URL
}

// proxy serves what target does, unless intercept answers.
func proxy(t *testing.T, target string, intercept func(http.ResponseWriter, *http.Request) bool) string {
	to, err := url.Parse(target)
	if err != nil {
		t.Fatal(err)
	}
	forward := httputil.NewSingleHostReverseProxy(to)
	forward.ErrorHandler = func(http.ResponseWriter, *http.Request, error) {}
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !intercept(w, r) {
			forward.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(s.Close)
	return s.URL
}

// once runs a watch up to the present, with r's replica.
func once(t *testing.T, r *servertest.Registry, name string, from Position, mirrors ...string) (events []Event, next Position, err error) {
	if len(mirrors) == 0 {
		mirrors = []string{new(mirror).serve(t, r)}
	}
	options := Options{Mirrors: mirrors, Once: true}
	options.Resume(from)
	next, err = Follow(t.Context(), open(t, r), name, options, func(e Event) error { events = append(events, e); return nil })
	return events, next, err
}

func steal(r *servertest.Registry, from, to entry.HolderID, block string) entry.ID {
	return r.Do(&entry.Transfer{From: from, To: to, Range: servertest.Range(block)}, "ALICE", "THIEF", "registrar")
}

func aliceAndThief(t *testing.T) (r *servertest.Registry, alice, thief entry.HolderID, now Position) {
	r = servertest.New(t)
	alice, thief = r.Member("ALICE", "10.1.0.0/16"), r.Member("THIEF", "10.2.0.0/16")
	_, now, err := once(t, r, "ALICE", Position{})
	if err != nil {
		t.Fatal(err)
	}
	return r, alice, thief, now
}

func open(t *testing.T, r *servertest.Registry) *client.Client {
	c, err := client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{r.URL()}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

// recoverAll opens an epoch whose recovery keeps everything.
func recoverAll(r *servertest.Registry, edit func(*trust.Record)) {
	r.Recover(func(record *trust.Record) {
		record.QuarantineRoot = verdict.List{}.Root()
		edit(record)
	})
}

var (
	trustees = []string{"trustee-0", "trustee-1", "trustee-2"}
	block    = servertest.Range
)

func key(name string) sig.PublicKey { return trusttest.Key(name).Public() }

// A scene is a registry in which ALICE holds 10.1.0.0/16, THIEF 10.2.0.0/16 and FENCE 10.3.0.0/16. It
// runs ALICE's watch again and again, from the position that it last printed. Its replica has no histories.
type scene struct {
	*servertest.Registry
	t                   *testing.T
	alice, thief, fence entry.HolderID
	mirror              *mirror
	client              *client.Client
	name                string
	options             Options
	position            Position
	// verdicts are those that the next recovery will have.
	verdicts verdict.List
	// warnings and believed are those of the last run.
	warnings []string
	believed []state.Contact
	forged   uint64
}

// newScene has run the watch once.
func newScene(t *testing.T) *scene { return newSceneWith(t, new(mirror)) }

func newSceneWith(t *testing.T, m *mirror) *scene { return newSceneOn(t, servertest.New(t), m) }

func newSceneOn(t *testing.T, r *servertest.Registry, m *mirror) *scene {
	s := &scene{Registry: r, t: t, mirror: m, client: open(t, r), name: "ALICE", options: Options{Mirrors: []string{m.serve(t, r)}, Once: true}}
	s.alice, s.thief, s.fence = r.Member("ALICE", "10.1.0.0/16"), r.Member("THIEF", "10.2.0.0/16"), r.Member("FENCE", "10.3.0.0/16")
	s.startAfresh()
	return s
}

// inBothKinds runs a test with recoveries that index their verdicts, and with those of 0.7.0 and its mirrors.
func inBothKinds(t *testing.T, test func(t *testing.T, s *scene)) {
	for name, old := range map[string]bool{"indexed": false, "whole list": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newSceneWith(t, &mirror{old: old}))
		})
	}
}

func (s *scene) size() uint64 { return uint64(s.View().Tree.N) }

func (s *scene) startAfresh() {
	s.position = Position{}
	s.events()
}

// follow runs the watch, and keeps its position as text would.
func (s *scene) follow(report func(Event) error) error {
	s.warnings, s.believed = nil, nil
	options := s.options
	options.Trouble = func(err error) { s.warnings = append(s.warnings, err.Error()) }
	options.Believes = func(holder *state.Holder) { s.believed = holder.Contacts }
	options.Resume(s.position)
	next, err := Follow(s.t.Context(), s.client, s.name, options, report)
	s.options.Relist, s.options.Drop = false, nil
	parsed, parseErr := ParsePosition(next.String())
	logtest.Must(s.t, parseErr)
	s.position = parsed
	return err
}

func (s *scene) events() (events []Event) {
	s.t.Helper()
	logtest.Must(s.t, s.follow(func(e Event) error { events = append(events, e); return nil }))
	return events
}

func (s *scene) want(what string, is func(Event) bool, want []entry.ID) []Event {
	s.t.Helper()
	events := s.events()
	var got []entry.ID
	for _, e := range events {
		if is(e) {
			got = append(got, e.ID)
		}
	}
	if !slices.Equal(got, want) {
		s.t.Errorf("%s are %v, want %v, in %v", what, got, want, events)
	}
	return events
}

func (s *scene) wantForeign(want ...entry.ID) []Event {
	s.t.Helper()
	return s.want("foreign", func(e Event) bool { return e.Foreign }, want)
}

func (s *scene) wantRevised(want ...entry.ID) []Event {
	s.t.Helper()
	return s.want("revised", func(e Event) bool { return e.Revised }, want)
}

func (s *scene) wantWarning(text string) {
	s.t.Helper()
	if !slices.ContainsFunc(s.warnings, func(warning string) bool { return strings.Contains(warning, text) }) {
		s.t.Errorf("it warned %q, and not of %q", s.warnings, text)
	}
}

// log does what only the log key can: it logs a change, and leaves the state as it was.
func (s *scene) log(change *entry.Change) entry.ID {
	s.forged++
	s.Forge(s.Change(&entry.Withdraw{Transfer: entry.ID{byte(s.forged), byte(s.forged >> 8)}}), change)
	return change.ID()
}

// save logs a change that was drafted earlier, with its effect.
func (s *scene) save(change *entry.Change) entry.ID {
	s.Forge(change, change)
	return change.ID()
}

// stamped signs a change whose stamp is a little later than that of one drafted now.
func (s *scene) stamped(later entry.Stamp, op entry.Op, signers ...string) *entry.Change {
	change := s.Change(op)
	change.Stamp.Seen, change.Stamp.Seq = change.Stamp.Seen+later.Seen, change.Stamp.Seq+later.Seq
	for _, name := range signers {
		change.Sign(trusttest.Key(name))
	}
	return change
}

// void has the next recovery set aside the change that was last logged.
func (s *scene) void(id entry.ID) entry.ID {
	s.verdicts = append(s.verdicts, verdict.Verdict{Index: s.size() - 2, ID: id, Class: verdict.Voided, Fault: rules.Voided})
	return id
}

// recover opens an epoch with the scene's verdicts. It leaves the state as it was.
func (s *scene) recover(edits ...func(*trust.Record)) {
	list, chain := slices.Clone(s.verdicts), s.View().Chain
	head := checkpoint.Tree{Size: s.size(), Root: s.View().Tree.Hash}
	x, err := setaside.Book{Record: &trust.Record{Head: head}, Verdicts: list.Store()}.Index(s.t.Context(), chain, s.mirror, "")
	logtest.Must(s.t, err)
	s.mirror.verdicts.Store(list.Root(), list)
	s.Recover(func(record *trust.Record) {
		if record.QuarantineRoot = list.Root(); !s.mirror.old {
			record.V2, record.VerdictIndex = true, x.Root()
		}
		for _, edit := range edits {
			edit(record)
		}
	})
}

// givingUp is the edit that abandons a branch.
func givingUp(branch *servertest.Registry) func(*trust.Record) {
	return func(record *trust.Record) {
		record.Abandoned = []checkpoint.Tree{{Size: uint64(branch.View().Tree.N), Root: branch.View().Tree.Hash}}
	}
}

// runOn has the watch follow another history, from its position.
func (s *scene) runOn(branch *servertest.Registry) {
	_, next, err := once(s.t, branch, s.name, s.position)
	logtest.Must(s.t, err)
	s.position = next
}

func (s *scene) sale(numbers string) *entry.Transfer {
	return &entry.Transfer{From: s.alice, To: s.thief, Range: block(numbers)}
}

func (s *scene) purchase(numbers string) *entry.Transfer {
	return &entry.Transfer{From: s.thief, To: s.alice, Range: block(numbers)}
}

// deal are the signers of a sale or a purchase.
var deal = []string{"ALICE", "THIEF", "registrar"}

// resell logs THIEF's sale of some numbers to FENCE.
func (s *scene) resell(numbers string) entry.ID {
	return s.log(s.Change(&entry.Transfer{From: s.thief, To: s.fence, Range: block(numbers)}, "THIEF", "FENCE", "registrar"))
}

// stealUnnamed takes a block of ALICE's by a transfer that says that it is the pool's.
func (s *scene) stealUnnamed(numbers string) entry.ID {
	forged := s.Change(&entry.Transfer{From: entry.Pool, To: s.thief, Range: block(numbers)}, "THIEF", "registrar")
	s.Forge(s.Change(s.sale(numbers), "ALICE", "THIEF"), forged)
	return forged.ID()
}

func (s *scene) add(name string, roles entry.Roles) *entry.AddContact {
	return &entry.AddContact{Holder: s.alice, Contact: entry.Contact{Key: key(name), Roles: roles}}
}

func (s *scene) remove(name string) entry.Op {
	return &entry.RemoveContact{Holder: s.alice, Key: key(name)}
}

func (s *scene) need(role entry.Roles, n uint8) entry.Op {
	return &entry.SetThreshold{Holder: s.alice, Role: role, Need: n}
}

// editBy logs an edit of ALICE's fields.
func (s *scene) editBy(name string) entry.ID {
	return s.log(s.Change(&entry.SetFields{Holder: s.alice, Fields: entry.Fields{}.With("descr", name)}, name))
}

// allocateMany gives ALICE more ranges than a position shows, with gaps between. The last is 10.104.255.0/25.
func (s *scene) allocateMany() {
	var batch []server.Submission
	for i := range 5 * 256 {
		numbers := block(fmt.Sprintf("10.%d.%d.0/25", 100+i/256, i%256))
		batch = append(batch, server.Submission{Change: s.Change(&entry.Transfer{From: entry.Pool, To: s.alice, Range: numbers}, "ALICE", "registrar")})
	}
	s.Submit(s.t.Context(), batch)
}
