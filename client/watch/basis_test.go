package watch

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive/excerpt"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/internal/store/basestore/basetest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// replayed is the scene's log, without what its records gave up.
func (s *scene) replayed() replay.Log {
	chain := s.View().Chain
	entries, err := s.Entries(0, int(s.size()))
	logtest.Must(s.t, err)
	entries = slices.Clone(entries)
	for _, lost := range bases.RecordsOf(chain, nil).Lost(s.size()) {
		clear(entries[lost.First:lost.End])
	}
	return replay.Log{Size: s.size(), Epochs: chain.Effects(), NewReader: replay.ReaderOf(0, entries)}
}

// sit has some trustees, or else a quorum, vouch for the true base of a size, and gives that to the mirror.
func (s *scene) sit(size uint64, trustees ...int) *bases.Base {
	return s.vouchFor(s.replayed(), size, trustees...)
}

// vouchFor is sit for the base of any entries, under the true tree's root.
func (s *scene) vouchFor(log replay.Log, size uint64, trustees ...int) (made *bases.Base) {
	chain, folder := s.View().Chain, basestore.Folder(s.t.TempDir())
	logtest.Must(s.t, replay.MakeBases(s.t.Context(), log, replay.Options{Bases: &replay.Bases{
		Records: bases.RecordsOf(chain, nil), Sizes: []uint64{size},
		RootAt: func(size uint64) (checkpoint.Hash, error) { return merkle.Root(s.mirror, size) },
		Keep:   func(uint64) bases.Keep { return folder.PutPiece },
		Made:   func(b *bases.Base) error { made = b; return nil },
	}}))
	for _, p := range slices.Concat(made.PiecesOf(bases.Carry), made.PiecesOf(bases.Count)) { // a watch needs no state
		packed, err := os.ReadFile(filepath.Join(string(folder), "pieces", p.Hash.String()))
		logtest.Must(s.t, err)
		s.mirror.files.Store(basestore.PiecesPath+p.Hash.String(), packed)
	}
	s.mirror.files.Store(basestore.Path+made.ID().Digest.String(), made.Text())
	if len(trustees) == 0 {
		trustees = []int{0, 1, 2}
	}
	earlier, _ := s.mirror.files.LoadOrStore(basestore.VouchesPath, []byte{})
	s.mirror.files.Store(basestore.VouchesPath, append(earlier.([]byte), basetest.Vouch(chain, made.ID(), trustees...).Marshal()...))
	return made
}

// replica serves histories that lack some entries.
func (s *scene) replica(hidden ...uint64) string {
	return servertest.Serve(s.t, s.Registry, server.Config{Index: s.Index(hidden...)})
}

// An outcome is all that one run of a watch gives.
type outcome struct {
	events   []Event
	position Position
	bases    []Basis
	warnings string
	err      error
}

// runWith watches a holder from an entry up to the present, with a new client.
func (s *scene) runWith(holder entry.HolderID, options Options, replicas ...string) (o outcome) {
	c, err := client.New(s.Trust, client.Options{Dir: s.t.TempDir(), Replicas: replicas, Notify: func(client.Notice) {}})
	logtest.Must(s.t, err)
	defer c.Close()
	options.Mirrors, options.Once, options.Holder = s.options.Mirrors, true, holder.String()
	options.Rests = func(b Basis) { o.bases = append(o.bases, b) }
	options.Trouble = func(err error) { o.warnings += err.Error() + "\n" }
	o.position, o.err = Follow(s.t.Context(), c, holder.String(), options, func(e Event) error {
		// The carry does not keep the order of a change's signatures.
		e.Signers = slices.SortedFunc(slices.Values(e.Signers), func(a, b sig.PublicKey) int { return slices.Compare(a[:], b[:]) })
		o.events = append(o.events, e)
		return nil
	})
	return o
}

// wantAsWhole fails unless a watch gives what it gives from the whole log, and rests on the base of this size, or on none if that is 0.
func (s *scene) wantAsWhole(holder entry.HolderID, from, size uint64, replicas ...string) outcome {
	s.t.Helper()
	got, want := s.runWith(holder, Options{From: from}, replicas...), s.runWith(holder, Options{From: from, WholeLog: true}, replicas...)
	logtest.Must(s.t, cmp.Or(got.err, want.err))
	if !reflect.DeepEqual(got.events, want.events) || got.position != want.position {
		s.t.Fatalf("from %d and the base of %d, the watch of %s gives\n%v\n%v\nand from the whole log\n%v\n%v", from, size, holder.Short(), got.events, got.position, want.events, want.position)
	}
	if rests := append(got.bases, Basis{})[0].Size; rests != size || len(want.bases) > 0 {
		s.t.Fatalf("from %d it rests on %v, and not on the base of %d: %s", from, got.bases, size, got.warnings)
	}
	return got
}

// A market is a scene in which members and an intruder act at random, within a few blocks.
type market struct {
	*scene
	*rand.Rand
	// names has the key of each holder, of which some never exist.
	names   map[entry.HolderID]string
	holders []entry.HolderID
}

func newMarket(t *testing.T, seed uint64) *market {
	imported := entry.ImportedHolder("OLD")
	items := []entry.Imported{
		{What: entry.ImportHolder, Holder: imported, Fields: entry.Fields{}.With(entry.FieldHandle, "OLD")},
		{What: entry.ImportHolding, Holder: imported, Name: entry.Name{Range: block("11.0.0.0/16")}},
	}
	for i := range 4 { // each fills a chunk
		fields := entry.Fields{}.With("descr", strings.Repeat("x", 900)).With("status", []string{"ASSIGNED PI", "ASSIGNED PA"}[i%2])
		items = append(items, entry.Imported{What: entry.ImportRecord, Name: entry.Name{Kind: entry.KindAssignment, Range: block(fmt.Sprintf("11.0.%d.0/24", i))}, Fields: fields})
	}
	r := servertest.Import(t, items...)
	if seed%4 == 3 {
		r = servertest.NewUnder(t, rules.PutVersion-1)
	}
	m := &market{scene: newSceneOn(t, r, new(mirror)), Rand: rand.New(rand.NewPCG(seed, 0))}
	m.holders = []entry.HolderID{m.alice, m.thief, m.fence, imported, entry.Pool, {9}}
	m.names = map[entry.HolderID]string{m.alice: "ALICE", m.thief: "THIEF", m.fence: "FENCE", imported: "OLD", entry.Pool: "registrar", {9}: "nobody"}
	m.save(m.Change(&entry.BindKeys{Bindings: []entry.Binding{{Holder: imported, Key: key("OLD")}}}, trustees...))
	return m
}

func (m *market) anyone() entry.HolderID { return m.holders[m.IntN(len(m.holders))] }

// owner is usually who holds the first of some numbers.
func (m *market) owner(r number.Range) entry.HolderID {
	first := number.Range{Family: r.Family, First: r.First, Last: r.First}
	if holder, err := m.client.HolderOf(m.t.Context(), first); err == nil && m.IntN(5) > 0 {
		return holder
	}
	return m.anyone()
}

func (m *market) act() {
	r := block(fmt.Sprintf("%s.%d.0/%d", []string{"10.1", "10.2", "11.0", "10.9"}[m.IntN(4)], m.IntN(4), 24))
	if m.IntN(4) == 0 {
		r = block([]string{"10.1.0.0/22", "10.2.2.0/23", "11.0.0.0/23"}[m.IntN(3)])
	}
	owner, other := m.owner(r), m.anyone()
	signers := []string{m.names[owner]}
	var op entry.Op
	switch kind := m.IntN(12); {
	case kind < 4 && owner != other:
		op, signers = &entry.Transfer{From: owner, To: other, Range: r, KeepAssignments: kind == 0}, append(signers, m.names[other], "registrar")
	case kind == 4:
		op = &entry.AddContact{Holder: owner, Contact: entry.Contact{Key: key(fmt.Sprint("key-", m.IntN(3))), Roles: entry.AllRoles}, Put: m.IntN(2) == 0}
	case kind == 5:
		op, signers = &entry.AddNumbers{Range: r}, []string{"registrar"}
	case kind == 6:
		m.PadWith(2, []byte("junk"))
		return
	default:
		action := []entry.Code{entry.CodeCreateRecord, entry.CodeEditRecord}[m.IntN(2)]
		op = &entry.RecordOp{Action: action, Holder: owner, Name: entry.Name{Kind: entry.KindAssignment, Range: r}, Addresses: r, Fields: entry.Fields{}.With("country", "NL")}
	}
	switch m.IntN(10) {
	case 0:
		signers[0] = fmt.Sprint("key-", m.IntN(3))
	case 1:
		signers = trustees
	}
	m.save(m.Change(op, slices.Compact(signers)...))
}

// recoverTruly opens an epoch with the verdicts of a replay, under a ruling that a key was stolen at some entry.
func (m *market) recoverTruly() {
	ruling := rules.Ruling{Stolen: []rules.Theft{{Key: key(m.names[m.holders[m.IntN(3)]]), From: m.size() - m.Uint64N(40)}}}
	result, err := replay.Replay(m.t.Context(), m.replayed(), replay.Options{Pending: ruling})
	logtest.Must(m.t, err)
	m.verdicts = result.Quarantine
	m.recover(func(record *trust.Record) { record.Ruling = ruling })
}

func TestAWatchFromABaseGivesWhatTheWholeLogGives(t *testing.T) {
	testenv.Slow(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newMarket(t, seed)
			first := m.size()
			for recoveries := seed % 3; ; recoveries-- {
				for range 50 {
					m.act()
				}
				if recoveries == 0 {
					break
				}
				first = m.size()
				m.recoverTruly()
			}
			size := []uint64{first + m.Uint64N(m.size()-first), first, m.size()}[m.IntN(3)]
			m.sit(size)
			replica := m.replica()
			for _, holder := range m.holders {
				if holder != entry.Pool {
					m.wantAsWhole(holder, 1, size, replica)
				}
				if _, exists := m.View().State.Holder(holder); exists {
					m.wantAsWhole(holder, 0, size, replica)
				}
			}
			m.wantAsWhole(entry.Pool, 1, 0, replica)
		})
	}
}

// sold returns a scene whose base has ALICE's sale and its resale, and a forgery at her other numbers that does not name her.
func sold(t *testing.T) (s *scene, sale, resale, size uint64) {
	s = newScene(t)
	sale = s.size()
	s.Do(s.sale("10.1.5.0/24"), deal...)
	resale = s.size()
	s.resell("10.1.5.0/24")
	s.stealUnnamed("10.1.6.0/24")
	s.Pad(1000)
	return s, sale, resale, s.sit(s.size()).Tree.Size
}

func TestAWatchFromABaseReadsOnlyTheTailOfTheLogAndSaysWhatItRestsOn(t *testing.T) {
	s, sale, resale, size := sold(t)
	s.editBy("ALICE")
	replica := s.replica()
	whole := s.wantAsWhole(s.alice, 1, size, replica)
	want := Basis{Holder: s.alice, Size: size, Epoch: 1, Signers: trustees, Named: 3, Unproven: []Stretch{{block("10.1.5.0/24"), sale + 1, size}}}
	if !reflect.DeepEqual(whole.bases, []Basis{want}) || len(whole.events) != 6 || !strings.Contains(want.String(), "NOT PROVEN") {
		t.Errorf("it rests on %v, and gives %v", whole.bases, whole.events)
	}
	if first := s.wantAsWhole(s.alice, 0, size, replica); !first.bases[0].IsProven() || len(first.events) != 2 {
		t.Errorf("a first watch rests on %v, and gives %v", first.bases, first.events)
	}
	s.mirror.hide = func(logged []byte) bool { return entry.CodeOf(logged) == entry.CodeTransfer }
	if got := s.runWith(s.alice, Options{From: 1}, s.replica(resale)); got.err != nil || len(got.events) != 5 || got.bases[0].IsProven() {
		t.Errorf("without the log's start and the resale, it rests on %v, and gives %v, %v", got.bases, got.events, got.err)
	}
}

func TestAListThatLacksAnEntryIsCompletedOrFails(t *testing.T) {
	testenv.Slow(t)
	s, sale, _, size := sold(t)
	short := s.replica(sale)
	for _, from := range []uint64{0, 1} {
		s.wantAsWhole(s.alice, from, size, short, s.replica(sale), s.replica(), s.replica(sale))
		if got := s.wantAsWhole(s.alice, from, 0, short); !strings.Contains(got.warnings, "count 3 entries") {
			t.Errorf("it warned %q", got.warnings)
		}
	}
	s.mirror.hide = func(logged []byte) bool { return entry.CodeOf(logged) == entry.CodeTransfer }
	for _, from := range []uint64{0, 1} {
		if got := s.runWith(s.alice, Options{From: from}, short); got.err == nil || len(got.events) > 0 {
			t.Errorf("when all omit the sale, it gives %v, %v", got.events, got.err)
		}
	}
}

// rewriting returns a replica that takes its excerpts of a tree from another, whatever its checkpoint, and edits each part into some.
func (s *scene) rewriting(from string, size uint64, edit func(excerpt.Part) []excerpt.Part) string {
	root, err := merkle.Root(s.mirror, size)
	logtest.Must(s.t, err)
	return proxy(s.t, s.replica(), func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != api.PathExcerpt {
			return false
		}
		body, _ := io.ReadAll(r.Body)
		reply, err := fetch.Post(r.Context(), http.DefaultClient, from+api.PathExcerpt, bytes.NewReader(body))
		if err != nil {
			s.t.Error(err)
			return true
		}
		defer reply.Close()
		for {
			part, err := excerpt.ReadPart(reply, checkpoint.Tree{Size: size, Root: root})
			if err != nil {
				return true
			}
			for _, p := range edit(part) {
				b, _ := p.Append(nil, s.mirror, size)
				_, _ = w.Write(b)
			}
		}
	})
}

func TestNoOtherEntryMakesUpForOneThatIsLeftOut(t *testing.T) {
	testenv.Slow(t)
	s := newSceneOn(t, servertest.NewUnder(t, rules.PutVersion-1), new(mirror))
	sale := s.size()
	s.Do(s.sale("10.1.5.0/24"), deal...)
	unknown := s.add("new", entry.AllRoles)
	unknown.Put = true
	s.log(s.Change(unknown, "ALICE"))
	s.Pad(int(8 - s.size()%4))
	lost := s.size()
	s.editBy("ALICE")
	s.Pad(2)
	before := servertest.Serve(t, s.Clone(), server.Config{Index: s.Index(sale)})
	hash, err := s.mirror.Hash(2, lost/4)
	logtest.Must(t, err)
	s.verdicts = verdict.List{{Index: sale + 2, Class: verdict.Unauthorized, Fault: rules.Malformed}}
	s.recover(func(record *trust.Record) { record.Lost = []trust.Hole{{First: lost, End: lost + 4, Hash: hash}} })
	size := s.sit(lost + 4).Tree.Size
	s.wantAsWhole(s.alice, 1, size, s.replica())

	honest := s.replica()
	edit := func(edit func(*excerpt.Part)) func(excerpt.Part) []excerpt.Part {
		return func(p excerpt.Part) []excerpt.Part { edit(&p); return []excerpt.Part{p} }
	}
	for name, replica := range map[string]string{
		"lost or unknown": s.rewriting(before, size, edit(func(*excerpt.Part) {})),
		"twice": s.rewriting(honest, size, func(p excerpt.Part) []excerpt.Part {
			p.Entries = p.Entries[:1]
			return slices.Repeat([]excerpt.Part{p}, 3)
		}),
		"moved":   s.rewriting(honest, size, edit(func(p *excerpt.Part) { p.Entries[1].Index++ })),
		"altered": s.rewriting(honest, size, edit(func(p *excerpt.Part) { p.Entries[1].Bytes[len(p.Entries[1].Bytes)-1]++ })),
		"endless": s.rewriting(honest, size, func(excerpt.Part) []excerpt.Part { return nil }),
	} {
		if got := s.wantAsWhole(s.alice, 1, 0, replica); !strings.Contains(got.warnings, "the replicas and mirrors gave") {
			t.Errorf("%s: it warned %q", name, got.warnings)
		}
	}
}

// searchingMirror gives excerpts that lack some entries, and counts the requests for whole entries.
func (s *scene) searchingMirror(whole *atomic.Int64, hidden ...uint64) string {
	index := s.replica(hidden...)
	return proxy(s.t, s.options.Mirrors[0], func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != api.PathExcerpt {
			return false
		}
		if !r.URL.Query().Has(excerpt.IndexesParameter) {
			whole.Add(1)
		}
		body, _ := io.ReadAll(r.Body)
		if reply, err := fetch.Post(r.Context(), http.DefaultClient, index+r.URL.RequestURI(), bytes.NewReader(body)); err == nil {
			defer reply.Close()
			_, _ = io.Copy(w, reply)
		}
		return true
	})
}

func TestTheMirrorsStandInForAReplicaThatLacksTheLogAndNoneIsBelievedAlone(t *testing.T) {
	testenv.Slow(t)
	s, sale, resale, size := sold(t)
	var whole atomic.Int64
	honest, other := s.searchingMirror(&whole), s.searchingMirror(&whole)
	liars := []string{s.searchingMirror(&whole, sale), s.searchingMirror(&whole, resale)}
	fetching := proxy(t, s.replica(), func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == api.PathExcerpt {
			w.WriteHeader(http.StatusTooManyRequests)
		}
		return r.URL.Path == api.PathExcerpt
	})
	s.options.Mirrors = []string{honest, other}
	if s.wantAsWhole(s.alice, 1, size, s.replica()); whole.Load() != 0 {
		t.Errorf("beside a replica that has the log, the mirrors were asked %d times", whole.Load())
	}
	if s.wantAsWhole(s.alice, 1, size, fetching); whole.Load() != 2 {
		t.Errorf("two honest mirrors sent entries %d times, for the holder and for its numbers", whole.Load())
	}
	for range 6 { // Any may be asked first.
		for _, liar := range liars {
			s.options.Mirrors = []string{liar, honest, other}
			s.wantAsWhole(s.alice, 1, size, fetching)
		}
	}
}

func TestABusyReplicaIsAskedAgain(t *testing.T) {
	s, _, _, size := sold(t)
	var asked atomic.Int64
	s.wantAsWhole(s.alice, 1, size, proxy(t, s.replica(), func(w http.ResponseWriter, r *http.Request) bool {
		isBusy := r.URL.Path == api.PathExcerpt && asked.Add(1) == 1
		if isBusy {
			w.WriteHeader(http.StatusTooManyRequests)
		}
		return isBusy
	}))
}

func TestAWatchRestsOnlyOnABaseThatCounts(t *testing.T) {
	s := newScene(t)
	branch := &scene{Registry: s.Clone(), t: t, mirror: s.mirror}
	s.editBy("ALICE")
	replica, older := s.replica(), s.size()
	s.sit(older, 0, 1)
	s.wantAsWhole(s.alice, 1, 0, replica) // no quorum
	s.sit(older, 2)
	s.wantAsWhole(s.alice, 1, older, replica)

	s.editBy("ALICE")
	s.mirror.files.Delete(basestore.PiecesPath + s.sit(s.size()).PiecesOf(bases.Count)[0].Hash.String())
	s.wantAsWhole(s.alice, 1, older, replica) // the newer has lost a piece

	branch.Pad(3)
	s.mirror.registry = branch.Registry
	branch.sit(branch.size())
	s.mirror.registry = s.Registry
	s.wantAsWhole(s.alice, 1, older, replica) // the newer is of another history

	s.recover()
	s.wantAsWhole(s.alice, 1, 0, replica) // the vouches are of an earlier epoch
}

func TestVouchesDoNotCountBesideAnOldCheckpoint(t *testing.T) {
	testenv.Slow(t)
	s, _, _, _ := sold(t)
	s.Clock = func() time.Time { return time.Now().Add(-2 * trust.NewestFor) }
	s.Pad(1)
	if got := s.runWith(s.alice, Options{From: 1}, s.replica()); len(got.bases) > 0 || len(got.events) != 5 {
		t.Errorf("it rests on %v, and gives %v, %v", got.bases, got.events, got.err)
	}
}

// witnessAt has the scene's clients ask every witness at one URL.
func (s *scene) witnessAt(url string) {
	addresses := trust.Addresses{Cosigners: map[string]string{}}
	for _, w := range s.Trust.Current().Config.Witnesses.Members {
		addresses.Cosigners[w.Name] = url
	}
	s.Trust = s.Trust.WithAddresses(addresses)
}

func TestAReplicaThatHidesANewEpochGivesRetiredTrusteesNoSay(t *testing.T) {
	for _, knows := range []string{"the mirror's checkpoint", "the mirror's records", "only the witnesses"} {
		t.Run(knows, func(t *testing.T) {
			s := newScene(t)
			sale := s.size()
			s.Do(s.sale("10.1.5.0/24"), deal...)
			entries, err := s.Entries(0, int(s.size()))
			logtest.Must(t, err)
			entries, without := slices.Clone(entries), s.replayed()
			entries[sale] = []byte("junk")
			without.NewReader = replay.ReaderOf(0, entries)
			s.vouchFor(without, s.size())
			stale, closed := servertest.Serve(t, s.Clone(), server.Config{Index: s.Index(sale)}), s.View().Checkpoint
			s.recover(func(record *trust.Record) {
				record.Config.Trustees = slices.Clone(record.Config.Trustees)
				for i := range record.Config.Trustees {
					record.Config.Trustees[i].Key = key(fmt.Sprint("successor-", i))
				}
			})
			informed := s.options.Mirrors[0]
			lagging := proxy(t, informed, func(w http.ResponseWriter, r *http.Request) bool {
				if r.URL.Path == "/log/checkpoint" {
					_, _ = w.Write(closed)
					return true
				}
				return r.URL.Path == "/epochs" && knows == "only the witnesses"
			})
			switch knows {
			case "the mirror's records": // no leader has run yet
				s.options.Mirrors = []string{lagging}
			case "only the witnesses": // one mirror lies, one was away, and the third is silent
				silent := httptest.NewServer(http.NotFoundHandler())
				defer silent.Close()
				s.options.Mirrors = []string{lagging, proxy(t, lagging, func(http.ResponseWriter, *http.Request) bool { return false }), silent.URL}
				s.witnessAt(informed)
			}
			for _, from := range []uint64{0, 1} {
				if got := s.wantAsWhole(s.alice, from, 0, stale); !slices.ContainsFunc(got.events, func(e Event) bool { return e.Index == sale }) {
					t.Errorf("from %d it gives %v", from, got.events)
				}
			}
		})
	}
}

func TestVouchesDoNotCountUntilEveryMirrorOrAQuorumOfWitnessesHasShownItsEpoch(t *testing.T) {
	testenv.Slow(t)
	s, _, _, _ := sold(t)
	silent := httptest.NewServer(http.NotFoundHandler())
	defer silent.Close()
	s.options.Mirrors = []string{s.options.Mirrors[0], s.mirror.serve(t, s.Registry), silent.URL}
	if got := s.runWith(s.alice, Options{From: 1}, s.replica()); len(got.bases) > 0 || len(got.events) != 5 {
		t.Errorf("with two mirrors of three it rests on %v, and gives %v, %v", got.bases, got.events, got.err)
	}
	s.witnessAt(s.options.Mirrors[0])
	if got := s.runWith(s.alice, Options{From: 1}, s.replica()); len(got.bases) == 0 || len(got.events) != 5 {
		t.Errorf("with the witnesses too it rests on %v, and gives %v, %v", got.bases, got.events, got.err)
	}
}
