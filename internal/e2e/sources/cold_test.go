package sources

import (
	"bytes"
	"context"
	"crypto/sha256"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"weak"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/coldstart"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recheck"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog/owncopy"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/internal/store/basestore/basetest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
)

const (
	chunk = segment.ChunkSize
	// A chunk of random seals is about this large, and all else that a check asks of a node is less than a quarter of that.
	chunkBytes = 33 * chunk
	olderBase  = 2 * chunk
	newerBase  = 4*chunk + 300
	coldHead   = 6*chunk + 10
)

// A boardScene is a log with two bases, a forgery before each, an irregular change between them, and an enrolment in each stretch for rulings to void.
type boardScene struct {
	*registry
	node   *liar
	pieces basestore.Folder
	made   map[uint64]*bases.Base
	// early lies before both bases, and middle between them. late follows the newer in the same chunk.
	early, middle, late rules.Void
}

func newBoardScene(t *testing.T) *boardScene {
	s := &boardScene{registry: found(t), pieces: basestore.Folder(t.TempDir())}
	s.approvers = []string{"registrar-1"}
	random := rand.NewChaCha8([32]byte{})
	enrolAt := func(index int, handle string) rules.Void {
		for len(s.log) < index {
			var root entry.Hash
			_, _ = random.Read(root[:])
			s.log = append(s.log, entry.Seal(root))
		}
		s.enrol(handle)
		void := rules.Void{Index: uint64(index), ID: must(entry.ParseChange(s.log[index])).ID()}
		s.do(&entry.AddNumbers{Range: block}, handle)
		return void
	}
	s.early, s.middle = enrolAt(chunk+5, "EARLY"), enrolAt(3*chunk+5, "MIDDLE")
	s.do(&entry.Enrol{Fields: entry.Fields{}.With(entry.FieldHandle, "UNAPPROVED"), Setup: setup("UNAPPROVED")}, "UNAPPROVED")
	s.late = enrolAt(newerBase+5, "LATE")
	enrolAt(coldHead-5, "LAST")
	s.sealUpTo(coldHead)
	s.node = s.liar()
	s.hold(s.node)
	s.node.behave(true, never)
	s.made = s.makeBases(s.log, olderBase, newerBase)
	return s
}

// makeBases makes those of some entries, which claim to be the log's own.
func (s *boardScene) makeBases(log [][]byte, sizes ...uint64) map[uint64]*bases.Base {
	made := map[uint64]*bases.Base{}
	ok(replay.MakeBases(s.Context(), replay.Log{Size: coldHead, Epochs: s.chain.Effects(), NewReader: replay.ReaderOf(0, log)}, replay.Options{Bases: &replay.Bases{
		Records: bases.RecordsOf(s.chain, nil), Sizes: sizes,
		RootAt: func(size uint64) (checkpoint.Hash, error) { return merkle.RootOf(s.log[:size], 0, nil), nil },
		Keep:   func(uint64) bases.Keep { return s.pieces.PutPiece },
		Made:   func(b *bases.Base) error { made[b.Tree.Size] = b; return s.pieces.PutBase(b) },
	}}))
	return made
}

// A laptop is one trustee's directory and link, and the vouches that it is shown.
type laptop struct {
	*boardScene
	t       *testing.T
	dir     string
	vouches basestore.Folder
	relay   *httptest.Server

	pulled, pulledOfBases atomic.Int64
	// spoil, if set, is shown each reply before it is sent.
	spoil func(urlPath string, reply []byte) []byte
}

func (s *boardScene) laptop(t *testing.T, vouched ...*bases.Base) *laptop {
	l := &laptop{boardScene: s, t: t, dir: t.TempDir(), vouches: basestore.Folder(t.TempDir())}
	for _, b := range vouched {
		ok(l.vouches.AddVouches(basetest.Vouch(s.chain, b.ID(), 0, 1, 2)))
	}
	l.connect()
	return l
}

func (l *laptop) connect() {
	l.relay = httptest.NewServer(l)
	l.t.Cleanup(l.relay.Close)
}

// reconnect is for after a stopped check, whose requests may only now be served, and must not count as the next one's.
func (l *laptop) reconnect() {
	l.relay.Close()
	l.spoil = nil
	l.connect()
}

func (l *laptop) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	reply := httptest.NewRecorder()
	switch name := path.Base(r.URL.Path); {
	case strings.HasPrefix(r.URL.Path, basestore.PiecesPath):
		http.ServeFile(reply, r, filepath.Join(string(l.pieces), "pieces", name))
		l.pulledOfBases.Add(int64(reply.Body.Len()))
	case strings.HasPrefix(r.URL.Path, basestore.Path):
		http.ServeFile(reply, r, filepath.Join(string(l.pieces), "descriptions", name))
	default:
		l.node.ServeHTTP(reply, r)
	}
	body := reply.Body.Bytes()
	if l.spoil != nil {
		body = l.spoil(r.URL.Path, body)
	}
	l.pulled.Add(int64(len(body)))
	w.Header()["Content-Encoding"] = reply.Header()["Content-Encoding"]
	w.WriteHeader(reply.Code)
	_, _ = w.Write(body)
}

func (l *laptop) trustee(void ...rules.Void) *audit.Auditor {
	a := l.auditor(from(l.relay.URL))
	a.Dir, a.Purpose, a.Draft = l.dir, audit.ForTrustee, ruling.DraftOf(rules.Ruling{Void: void})
	a.Bases = &coldstart.Finder{Folders: []basestore.Folder{l.vouches}}
	return &a
}

// check is one process's audit, which it saves.
func (l *laptop) check(a *audit.Auditor) *findings.Findings {
	l.t.Helper()
	a.Learn(l.t.Context())
	r, err := a.CatchUp(l.t.Context())
	if err == nil {
		r.AddAccount(l.t.Context())
		err = r.Save(l.dir)
	}
	if err != nil {
		l.t.Fatal(err)
	}
	return r.Findings
}

func (l *laptop) isTrue(f *findings.Findings) bool {
	want := must(replay.Replay(l.t.Context(), replay.Log{Size: coldHead, Epochs: l.chain.Effects(), NewReader: replay.ReaderOf(0, l.log)}, replay.Options{Pending: f.Ruling}))
	return f.HeadStateRoot == want.State.Root() && f.QuarantineRoot == want.Ledger.Root() && f.Changes == want.Changes
}

// want also bounds all that the laptop has pulled so far by so many chunks.
func (l *laptop) want(f *findings.Findings, base uint64, chunks int64) {
	l.t.Helper()
	if pulled := l.pulled.Load(); f.BaseSize() != base || !l.isTrue(f) || pulled > chunks*chunkBytes+chunkBytes/2 {
		l.t.Errorf("it began at entry %d, not %d, or has false roots (%t), or pulled %.2f chunks, not %d", f.BaseSize(), base, !l.isTrue(f), float64(pulled)/chunkBytes, chunks)
	}
}

func TestAColdCheck(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	s := newBoardScene(t)
	older, newer := s.made[olderBase], s.made[newerBase]

	t.Run("reads nothing before its base", func(t *testing.T) {
		l := s.laptop(t, older, newer)
		l.want(l.check(l.trustee(s.late)), newerBase, 2)
	})
	t.Run("repeats no download when the ruling changes", func(t *testing.T) {
		l := s.laptop(t, older, newer)
		l.want(l.check(l.trustee()), newerBase, 2)
		l.want(l.check(l.trustee(s.late)), newerBase, 2)
		l.want(l.check(l.trustee(s.middle, s.late)), olderBase, 4)
		l.want(l.check(l.trustee(s.middle)), olderBase, 4)
		pieces := l.pulledOfBases.Load()
		l.want(l.check(l.trustee(s.late)), newerBase, 4)
		if l.want(l.check(l.trustee(s.early)), 0, 6); l.pulledOfBases.Load() != pieces {
			t.Error("a base was fetched twice")
		}
	})
	t.Run("repeats no download when it is stopped", func(t *testing.T) { s.laptop(t, older).testStopping() })
	t.Run("lets go of each turn when it follows", func(t *testing.T) {
		s.laptop(t, newer).testLettingGo()
		s.laptop(t).testLettingGo()
	})
	t.Run("waits for the ruling with the entries first", func(t *testing.T) { s.laptop(t, older, newer).testWaiting() })
	t.Run("fetches one base however long it waits", func(t *testing.T) { s.laptop(t, older, newer).testWaitingLong() })
	t.Run("chooses again when the ruling moves meanwhile", func(t *testing.T) { s.laptop(t, newer).testMovedRuling() })
	t.Run("passes over a base that is of no use", func(t *testing.T) { s.testUselessBases(t) })
	t.Run("leaves a false base to those who believe it", func(t *testing.T) { s.testFalseBase(t) })
	t.Run("goes back for an irregular change that it is to void", func(t *testing.T) {
		l := s.laptop(t, older, newer)
		f := l.check(l.trustee())
		if l.want(f, newerBase, 2); len(f.Irregular) != 1 {
			t.Errorf("the irregular changes before the base are %v", f.Irregular)
		}
		a := l.trustee()
		a.Irregular = findings.Void
		l.want(l.check(a), olderBase, 4)
	})
}

// testStopping stops a check that has the first two chunks after its base, and waits for the next.
func (l *laptop) testStopping() {
	ctx, stop := context.WithCancel(l.t.Context())
	l.spoil = func(_ string, reply []byte) []byte {
		isLater := bytes.Contains(reply, l.log[5*chunk-1][1:]) || bytes.Contains(reply, l.log[6*chunk-1][1:])
		if isLater && len(reply) > chunkBytes/2 {
			<-ctx.Done()
			return nil
		}
		return reply
	}
	var watching sync.WaitGroup
	watching.Go(func() {
		defer stop()
		has := func(n uint64) bool {
			return owncopy.Open(filepath.Join(l.dir, workdir.CopyDir)).Claims(n, merkle.RootOf(l.log[n*chunk:][:chunk], n*chunk, nil))
		}
		for (!has(2) || !has(3)) && sleep.For(ctx, 20*time.Millisecond) {
		}
	})
	a := l.trustee()
	a.Learn(ctx)
	_, _ = a.CatchUp(ctx) // It saves nothing, however far it gets.
	stop()
	watching.Wait()
	l.reconnect()
	pieces := l.pulledOfBases.Load()
	if l.want(l.check(l.trustee()), olderBase, 4); l.pulledOfBases.Load() != pieces {
		l.t.Error("the base was fetched twice")
	}
}

func (l *laptop) testLettingGo() {
	a := l.trustee()
	a.Learn(l.t.Context())
	first := weak.Make(must(a.CatchUp(l.t.Context())))
	a.Draft = ruling.DraftOf(rules.Ruling{Void: []rules.Void{l.late}})
	must(a.CatchUp(l.t.Context()))
	for tries := 0; first.Value() != nil; tries++ { // A request that has been called off may still be ending.
		if runtime.GC(); tries == 300 {
			l.t.Fatal("the first turn is still in memory")
		}
		time.Sleep(time.Duration(tries) * time.Millisecond)
	}
	runtime.KeepAlive(a)
}

// sayer calls a function with each line of a log.
type sayer func(line string)

func (s sayer) Write(line []byte) (int, error) {
	s(string(line))
	return len(line), nil
}

func (l *laptop) testWaiting() {
	a := l.trustee()
	waiting, arrived := context.WithCancel(l.t.Context())
	var hasRuling atomic.Bool
	a.Log = progress.New(sayer(func(line string) {
		switch {
		case strings.Contains(line, "fetched the entries back"):
			if pulled := l.pulled.Load(); l.pulledOfBases.Load() > 0 || pulled < 4*chunkBytes*9/10 {
				l.t.Errorf("before the ruling it pulled %d bytes, %d of them of bases", pulled, l.pulledOfBases.Load())
			}
			hasRuling.Store(true)
		case strings.Contains(line, "ready:"), strings.Contains(line, "WARNING"):
			arrived()
		}
	}))
	standby := &recheck.Standby{Auditor: a, AwaitsRuling: func() bool { return !hasRuling.Load() }, Draft: func() (ruling.Draft, error) {
		if hasRuling.Load() {
			return ruling.DraftOf(rules.Ruling{Void: []rules.Void{l.middle}}), nil
		}
		return ruling.Draft{}, nil
	}}
	ok(standby.Follow(l.t.Context(), waiting))
	standby.Wait()
	l.want(a.From.Findings, olderBase, 4)
}

// testWaitingLong gives a ruling that the newer base would do for, once the check is ready without one.
func (l *laptop) testWaitingLong() {
	a := l.trustee()
	waiting, arrived := context.WithCancel(l.t.Context())
	var hasRuling atomic.Bool
	var before atomic.Int64
	a.Log = progress.New(sayer(func(line string) {
		if strings.Contains(line, "ready:") && !hasRuling.Load() {
			before.Store(l.pulledOfBases.Load())
			hasRuling.Store(true)
		} else if strings.Contains(line, "ready:") || strings.Contains(line, "WARNING") {
			arrived()
		}
	}))
	standby := &recheck.Standby{Auditor: a, AwaitsRuling: func() bool { return !hasRuling.Load() }, Draft: func() (ruling.Draft, error) {
		if hasRuling.Load() {
			return ruling.DraftOf(rules.Ruling{Void: []rules.Void{l.late}}), nil
		}
		return ruling.Draft{}, nil
	}}
	ok(standby.Follow(l.t.Context(), waiting))
	standby.Wait()
	if l.want(a.From.Findings, olderBase, 4); len(a.From.Findings.Ruling.Void) != 1 || l.pulledOfBases.Load() != before.Load() {
		l.t.Errorf("it pulled %d bytes of bases before the ruling, and %d in all", before.Load(), l.pulledOfBases.Load())
	}
}

// testMovedRuling holds back every chunk while the ruling reaches before the base, and moves it once one is asked for.
func (l *laptop) testMovedRuling() {
	a := l.trustee()
	waiting, arrived := context.WithCancel(l.t.Context())
	var isMoved, choseAgain atomic.Bool
	l.spoil = func(_ string, reply []byte) []byte {
		if len(reply) > chunkBytes/2 && !choseAgain.Load() {
			isMoved.Store(true)
			<-waiting.Done()
			return nil
		}
		return reply
	}
	a.Log = progress.New(sayer(func(line string) {
		if strings.Contains(line, "chosen again") {
			choseAgain.Store(true)
		} else if strings.Contains(line, "ready:") || strings.Contains(line, "WARNING") {
			arrived()
		}
	}))
	standby := &recheck.Standby{Auditor: a, Draft: func() (ruling.Draft, error) {
		void := l.early
		if isMoved.Load() {
			void = l.late
		}
		return ruling.DraftOf(rules.Ruling{Void: []rules.Void{void}}), nil
	}}
	ok(standby.Follow(l.t.Context(), waiting))
	standby.Wait()
	if a.From == nil || !choseAgain.Load() || a.From.Findings.BaseSize() != newerBase || !l.isTrue(a.From.Findings) {
		l.t.Error("it did not give up the replay from entry 0 for the base")
	}
}

func (s *boardScene) testUselessBases(t *testing.T) {
	older, newer := s.made[olderBase], s.made[newerBase]
	altered := func(change func(*bases.Base)) *bases.Base {
		b := *newer
		b.Pieces = slices.Clone(b.Pieces)
		change(&b)
		ok(s.pieces.PutBase(&b))
		return &b
	}
	spoiling := func(name string) func(*laptop) {
		return func(l *laptop) {
			ok(l.vouches.AddVouches(basetest.Vouch(s.chain, newer.ID(), 0, 1, 2)))
			l.spoil = func(urlPath string, reply []byte) []byte {
				if path.Base(urlPath) == name {
					return reply[:len(reply)-9]
				}
				return reply
			}
		}
	}
	vouching := func(b *bases.Base) func(*laptop) {
		return func(l *laptop) { ok(l.vouches.AddVouches(basetest.Vouch(s.chain, b.ID(), 0, 1, 2))) }
	}
	// These cases share what they have fetched of the log, which decides nothing.
	fetched := filepath.Join(t.TempDir(), workdir.CopyDir)
	for name, show := range map[string]func(*laptop){
		"signed by two trustees, the log key and every cosigner": func(l *laptop) {
			v := basetest.Vouch(s.chain, newer.ID(), 0, 1)
			for _, name := range []string{"log-1", "mirror-0", "witness-0", "witness-1", "witness-2", "witness-3"} {
				v.Sign(key(name))
			}
			ok(l.vouches.AddVouches(v))
		},
		"of another registry":        vouching(altered(func(b *bases.Base) { b.Registry[0]++ })),
		"on another branch":          vouching(altered(func(b *bases.Base) { b.Tree.Root[0]++ })),
		"with another state":         vouching(altered(func(b *bases.Base) { b.Pieces[0] = older.Pieces[0] })),
		"with another carry":         vouching(altered(func(b *bases.Base) { b.Pieces[1] = older.Pieces[1] })),
		"with a piece that none has": vouching(altered(func(b *bases.Base) { b.Pieces[2].Hash[0]++ })),
		"with a false description":   spoiling(newer.ID().Digest.String()),
		"with a false state":         spoiling(newer.Pieces[0].Hash.String()),
		"with a false carry":         spoiling(newer.Pieces[1].Hash.String()),
		"of a later version": func(l *laptop) {
			text, id := strings.Replace(string(newer.Text()), "base v1", "base v9", 1), newer.ID()
			id.Digest = sha256.Sum256([]byte(text))
			ok(os.WriteFile(filepath.Join(string(s.pieces), "descriptions", id.Digest.String()), []byte(text), 0o644))
			ok(l.vouches.AddVouches(basetest.Vouch(s.chain, id, 0, 1, 2)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := s.laptop(t, older)
			show(l)
			a := l.trustee()
			a.Sources.OwnCopy = fetched
			l.want(l.check(a), olderBase, 4)
		})
	}
}

// testFalseBase has three trustees sign a base that leaves out an enrolment.
func (s *boardScene) testFalseBase(t *testing.T) {
	log := slices.Clone(s.log)
	log[s.early.Index] = log[s.early.Index-1]
	l := s.laptop(t, s.makeBases(log, newerBase)[newerBase])
	if f := l.check(l.trustee()); f.BaseSize() != newerBase || l.isTrue(f) {
		t.Fatal("a quorum's word was not taken")
	}
	for who, change := range map[string]func(*audit.Auditor){
		"the operator":           func(a *audit.Auditor) { a.Bases, a.Purpose = nil, audit.ForOperator },
		"a check from the start": func(a *audit.Auditor) { a.Bases = nil },
		"a ruling on one signer": func(a *audit.Auditor) {
			a.Draft.Stolen = []ruling.DraftTheft{{Key: key("trustee-1").Public(), From: new(uint64(coldHead))}}
		},
	} {
		a := l.trustee()
		change(a)
		a.Learn(t.Context())
		if f := must(a.CatchUp(t.Context())).Findings; f.Base != nil || f.Resumed > 0 || !l.isTrue(f) {
			t.Errorf("%s went on from entry %d", who, f.Resumed)
		}
	}
}
