package logindex

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// A recovered is a log of three chunks and a tail, of which a recovery set aside the first two entries.
type recovered struct {
	t        *testing.T
	entries  [][]byte
	verdicts verdict.List
	chain    *trust.Chain
	at       *trust.Verified
	// replica has only what a seed has of the log, and honest is a mirror that has all.
	replica, honest *Index
}

func newRecovered(t *testing.T) *recovered {
	r := &recovered{t: t, entries: slices.Repeat([][]byte{entry.Seal([32]byte{})}, 3*segment.ChunkSize+5000)}
	for i := 0; i < len(r.entries); i += 2000 {
		r.entries[i] = edit(i)
	}
	enrol := &entry.Enrol{Fields: entry.Fields{}.With(entry.FieldHandle, "Shell"), Setup: entry.Setup{TransferThreshold: 1, ManageThreshold: 1}}
	r.entries[1] = (&entry.Change{Op: enrol}).Bytes()
	for i := range uint64(2) {
		forged, err := entry.ParseChange(r.entries[i])
		logtest.Must(t, err)
		r.verdicts = append(r.verdicts, verdict.Verdict{Index: i, ID: forged.ID(), Class: verdict.Voided, Fault: rules.Voided})
	}
	tree := checkpoint.Tree{Size: uint64(len(r.entries)), Root: logtest.Root(r.entries)}
	founded := trusttest.Found(t, trusttest.Founding(4, 3, 0))
	record := trusttest.Recovery(founded.Current(), tree)
	record.QuarantineRoot = r.verdicts.Root()
	r.chain, r.at = trusttest.Extend(t, founded, record), &trust.Verified{Number: checkpoint.Number{Epoch: 2, Size: tree.Size}, Tree: tree}

	whole, seeded := r.archiveOf(r.entries), r.archiveOf(nil)
	seed, err := logstore.SkeletonOf(whole.Log, tree.Size, nil)
	logtest.Must(t, err)
	r.replica, r.honest = New(seeded.Dir, seeded.Log.Local()), New(whole.Dir, whole.Log.Local())
	logtest.Must(t, errors.Join(seeded.Log.Adopt(seed), r.replica.PutVerdicts(r.verdicts.Store()),
		archive.KeepQuarantine(whole.Dir, r.verdicts.Store()), r.honest.Build(tree.Size, func(time.Duration) bool { return true })))
	return r
}

func (r *recovered) archiveOf(entries [][]byte) *archive.Archive {
	a, err := archive.Open(r.t.TempDir(), archive.Options{})
	logtest.Must(r.t, err)
	r.t.Cleanup(func() { logtest.Must(r.t, a.Close()) })
	logtest.Must(r.t, errors.Join(a.Log.Append(entries), a.Log.Seal()))
	return a
}

func (r *recovered) serving(x *Index) http.Handler {
	return x.Handler(func() *trust.Chain { return r.chain })
}

// lying returns a mirror that alters each true page.
func (r *recovered) lying(alter func(question, *history.Page)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		q, _ := parseQuestion(req.URL.Query())
		reply, _ := r.honest.answer(r.chain, q)
		page, err := q.checkAnswer(reply)
		if err != nil {
			r.t.Error(err)
			return
		}
		alter(q, page)
		_, _ = w.Write(page.Binary())
	})
}

func (r *recovered) meet(t *testing.T, quorum int, mirrors ...http.Handler) {
	var remotes []*archive.Remote
	for _, h := range mirrors {
		server := httptest.NewServer(h)
		t.Cleanup(server.Close)
		remotes = append(remotes, archive.NewRemote(server.URL, nil, nil))
	}
	r.replica.SetMirrors(remotes, quorum)
}

// checkHistory reads a whole history as a client does, and compares it with the log.
func (r *recovered) checkHistory(t *testing.T, subject history.Subject, limit int) {
	var got, want []uint64
	var scanner history.Scanner
	for i, e := range slices.Backward(r.entries) {
		if scanner.Concerns(e, subject) {
			want = append(want, uint64(i))
		}
	}
	for before := uint64(history.Newest); before > 0; {
		page, err := r.replica.AskMirrors(t.Context(), r.chain, r.at.Number, Request{subject, before, limit})
		logtest.Must(t, err)
		items, err := page.Check(r.chain, r.at, subject, before)
		logtest.Must(t, err)
		for _, item := range items {
			got = append(got, item.Index)
			if item.Standing == history.Unknown || (item.Standing == history.SetAside) != (item.Index < 2) || len(items) > limit {
				t.Errorf("entry %d is %s, on a page of %d", item.Index, item.Standing, len(items))
			}
		}
		before = page.Next
	}
	if !slices.Equal(got, want) || len(want) == 0 {
		t.Errorf("%s: found %v, want %v", subject, got, want)
	}
}

func TestANewReplicaGivesWholeHistoriesBeforeItHasTheLog(t *testing.T) {
	testenv.Slow(t)
	r := newRecovered(t)
	holder := history.Subject{Holder: entry.HolderID{0, 1}}
	stolen, err := history.ParseSubject("0.0.0.0")
	logtest.Must(t, err)
	if _, _, err := r.replica.Search(r.chain, r.at.Number, Request{stolen, segment.ChunkSize, 1}); !errors.Is(err, logstore.ErrUnavailable) {
		t.Fatalf("the replica does not lack the log: %v", err)
	}
	honest := r.serving(r.honest)
	hiding := r.lying(func(_ question, p *history.Page) { p.Entries, p.Next = nil, 0 })
	other := r.archiveOf(slices.Repeat([][]byte{entry.Seal([32]byte{})}, len(r.entries)))
	branched := r.serving(New(other.Dir, other.Log))
	for name, third := range map[string]http.Handler{
		"is honest":              honest,
		"is of an older release": http.NotFoundHandler(),
		"is silent":              http.HandlerFunc(func(_ http.ResponseWriter, req *http.Request) { <-req.Context().Done() }),
		"finds nothing":          hiding,
		"looks at one entry":     r.lying(func(q question, p *history.Page) { p.Entries, p.Next = nil, q.Before-1 }),
		"repeats an entry": r.lying(func(_ question, p *history.Page) {
			for i := range p.Entries {
				p.Entries[i] = p.Entries[len(p.Entries)-1]
			}
		}),
		"invents entries": r.lying(func(_ question, p *history.Page) {
			for i := range p.Entries {
				p.Entries[i].Index++
			}
		}),
	} {
		t.Run("a third mirror "+name, func(t *testing.T) {
			r.meet(t, 2, third, honest, honest)
			r.checkHistory(t, stolen, history.MaxLimit)
			r.checkHistory(t, holder, 30)
			r.checkHistory(t, history.Subject{Handle: "SHELL"}, 20)
		})
	}
	t.Run("one of only two finds nothing", func(t *testing.T) {
		r.meet(t, 1, hiding, honest)
		r.checkHistory(t, holder, 30)
	})
	for name, mirrors := range map[string][]http.Handler{
		"alone":                      {hiding},
		"with one that is down":      {hiding, http.NotFoundHandler()},
		"with one on another branch": {hiding, branched},
	} {
		r.meet(t, 1, mirrors...)
		if page, err := r.replica.AskMirrors(t.Context(), r.chain, r.at.Number, Request{stolen, history.Newest, 20}); err == nil {
			t.Errorf("a mirror is believed %s: %+v", name, page)
		}
	}
}

// silence is a link to mirrors that never answer, which counts the questions that reach it.
type silence struct{ questions atomic.Int64 }

func (s *silence) RoundTrip(req *http.Request) (*http.Response, error) {
	s.questions.Add(1)
	<-req.Context().Done()
	return nil, req.Context().Err()
}

func TestAFloodOfHistoriesTakesFewOfAMirrorsConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, link := New(t.TempDir(), zeroHashes{}), new(silence)
		mirror := archive.NewRemote("http://mirror.invalid", nil, &http.Client{Transport: link})
		x.SetMirrors([]*archive.Remote{mirror, mirror}, 2)
		var readers sync.WaitGroup
		for range 100 {
			readers.Go(func() {
				if _, err := x.AskMirrors(t.Context(), nil, checkpoint.Number{Epoch: 1, Size: 1}, Request{Before: 1, Limit: 1}); err == nil {
					t.Error("a page came from nowhere")
				}
			})
		}
		synctest.Wait()
		if open := link.questions.Load(); open != 2*MostQuestions {
			t.Errorf("two mirrors have %d questions at once", open)
		}
		readers.Wait()
		if !x.questions.TryAcquire(MostQuestions) {
			t.Error("questions that failed keep their turns")
		}
	})
}

// A movingLog becomes another at its first read, as a mirror's does that leaves its branch.
type movingLog struct {
	Log
	next Log
}

func (l *movingLog) Read(first uint64, count int, buf *segment.Buffer) ([][]byte, error) {
	l.Log = l.next
	return l.Log.Read(first, count, buf)
}

func TestAMirrorThatChangesItsBranchHidesNothing(t *testing.T) {
	r := newRecovered(t)
	dead := r.archiveOf(slices.Repeat([][]byte{entry.Seal([32]byte{})}, segment.ChunkSize))
	leaving := New(t.TempDir(), &movingLog{r.honest.log, dead.Log})
	q := question{Request{history.Subject{Holder: entry.HolderID{0, 1}}, 2, 20}, 2, checkpoint.Tree{Size: 2, Root: logtest.Root(r.entries[:2])}}
	if reply, err := leaving.answer(r.chain, q); err == nil {
		t.Errorf("a mirror that left the branch during its search answers %x", reply)
	}

	joined := New(dead.Dir, dead.Log)
	logtest.Must(t, errors.Join(joined.PutVerdicts(r.verdicts.Store()), joined.Build(segment.ChunkSize, func(time.Duration) bool { return true })))
	if joined.MayHold(0, r.verdicts[1].ID) {
		t.Fatal("the dead branch has no list of IDs")
	}
	joined.log = r.honest.log
	page, _, err := joined.Search(r.chain, r.at.Number, Request{history.Subject{Handle: "SHELL"}, 2, 20})
	if err != nil || len(page.Entries) != 1 {
		t.Errorf("a mirror that had indexed a dead branch finds %+v (%v)", page, err)
	}
}

func TestAMirrorsIndexLeavesTheLastOfItsDiskToTheLog(t *testing.T) {
	a := (&recovered{t: t}).archiveOf(slices.Repeat([][]byte{entry.Seal([32]byte{})}, segment.ChunkSize))
	x := New(a.Dir, a.Log.Local())
	for _, free := range []uint64{spareDisk - 1, spareDisk} {
		x.free = func(string) (uint64, error) { return free, nil }
		_, err := x.buildAbsent(segment.ChunkSize, Gentle, func(time.Duration) bool { return true })
		if hasRoom := free == spareDisk; (err == nil) != hasRoom || exists(x.path(0)) != hasRoom {
			t.Errorf("with %d bytes free, a filter exists: %v (%v)", free, exists(x.path(0)), err)
		}
	}
}

func TestAPageEndsWhereAQuorumOfMirrorsHasLooked(t *testing.T) {
	far := &history.Page{Entries: []history.Logged{{Index: 90}, {Index: 10}}}
	near := &history.Page{Entries: []history.Logged{{Index: 90}, {Index: 60}}, Next: 50}
	got := join([]*history.Page{{Next: 99}, far, near}, 2, 20)
	if got.Next != 50 || len(got.Entries) != 2 || got.Entries[1].Index != 60 {
		t.Errorf("the page is %+v", got)
	}
}

func FuzzAMirrorsAnswerInventsNothing(f *testing.F) {
	entries := [][]byte{edit(0)}
	q := question{Request{history.Subject{Holder: entry.HolderID{0, 1}}, 1, 5}, 1, checkpoint.Tree{Size: 1, Root: logtest.Root(entries)}}
	f.Add((&history.Page{Entries: []history.Logged{{Entry: entries[0]}}}).Binary())
	f.Fuzz(func(t *testing.T, reply []byte) {
		page, err := q.checkAnswer(reply)
		if err == nil && slices.ContainsFunc(page.Entries, func(l history.Logged) bool { return l.Index != 0 || !slices.Equal(l.Entry, entries[0]) }) {
			t.Errorf("it takes %+v", page)
		}
	})
}
