package audit

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/logstore"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/cosigners"
	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/internal/witness/clock"
	"meridian.example/cadastre/rules"
)

func TestATimeIsResolvedByWitnessesThatAreSlowerThanThoseWhoCannot(t *testing.T) {
	t.Parallel()
	const size = 4 * segment.ChunkSize
	witnesses := slowWitnesses(t, newSketch(size, size, size/2), 0)
	for i, w := range witnesses.witnesses[:18] {
		name := w.Name
		honest, err := url.Parse(w.URL)
		check(t, err)
		front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if i < 9 {
				q, _ := clock.ParseQuery(r.URL.Query())
				_, _ = w.Write(q.Sign(witnesses.chain.ID(), nil, trusttest.Key(name)))
				return
			}
			time.Sleep(4 * cosigners.Grace)
			httputil.NewSingleHostReverseProxy(honest).ServeHTTP(w, r)
		}))
		t.Cleanup(front.Close)
		witnesses.witnesses[i].URL = front.URL
	}
	d := Draft{Stolen: []DraftTheft{{Since: new(time.Unix(1e9, 0).Add(6 * time.Hour))}}}
	if dates, err := d.dates(t.Context(), witnesses.dating(t, nil), size); err != nil || dates[0].From != size/2 {
		t.Errorf("it resolves to %+v, and not %d: %v", dates, size/2, err)
	}
}

// A deadCopy has told its size, and answers nothing more.
type deadCopy struct{ *sketch }

var errDead = errors.New("connection refused")

func (deadCopy) Hash(int, uint64) (merkle.Hash, error)               { return merkle.Hash{}, errDead }
func (deadCopy) Hashes(int, uint64, int) ([]merkle.Hash, error)      { return nil, errDead }
func (deadCopy) Read(uint64, int, *segment.Buffer) ([][]byte, error) { return nil, errDead }

func TestAScanDoesNotCallAnUnreadCopyRewritten(t *testing.T) {
	t.Parallel()
	const size = 2*segment.ChunkSize + 100
	truth := newSketch(size, size, segment.ChunkSize)
	c := &provenlog.Copies{Opened: []*provenlog.Source{
		provenlog.NewSource(t.Context(), &archive.Copy{Name: "whole", Log: truth}),
		provenlog.NewSource(t.Context(), &archive.Copy{Name: "http://dead.example", Log: deadCopy{truth}}),
	}}
	c.Pool = stitch.NewPool(t.Context(), c.Opened[0], c.Opened[1])
	tree := c.Pool.Prove(size, truth.head().Root, stitch.Quick)
	if f := bisect(c, tree, true)[1]; f.Rewritten || f.Unread == "" {
		t.Errorf("the dead copy: %+v", f)
	}
}

func TestAnUnreadHonestCopyIsNotTainted(t *testing.T) {
	t.Parallel()
	const size = 2*segment.ChunkSize + 100
	truth := newSketch(size, size, segment.ChunkSize)
	witnesses := slowWitnesses(t, truth, 0)
	var accused []findings.Source
	for _, proven := range []bool{true, false} {
		c := &provenlog.Copies{Opened: []*provenlog.Source{
			provenlog.NewSource(t.Context(), &archive.Copy{Name: "whole", Log: truth}),
			provenlog.NewSource(t.Context(), &archive.Copy{Name: "http://dead.example", Log: deadCopy{truth}}),
		}}
		c.Pool = stitch.NewPool(t.Context(), c.Opened[0], c.Opened[1])
		var tree *stitch.Tree
		if proven {
			tree = c.Pool.Prove(size, truth.head().Root, stitch.Quick)
		}
		found := bisect(c, tree, false)
		dateDepartures(t.Context(), c, witnesses.dating(t, tree), tree, proven, found)
		if f := found[1]; f.Unread == "" {
			t.Errorf("with the head proven (%t), the dead copy: %+v", proven, f)
		} else if f.Tainted != nil || f.When != (dating.Period{}) {
			accused = append(accused, f)
		}
	}
	if len(accused) > 0 {
		t.Errorf("the dead copy is accused: %+v", accused)
	}
}

func TestACopyThatDiesBeforeTheCheckOfSealsIsCalledUnread(t *testing.T) {
	t.Parallel()
	const size = 2*segment.ChunkSize + 100
	truth := newSketch(size, size, segment.ChunkSize)
	mortal := &struct{ logstore.Source }{truth}
	c := &provenlog.Copies{Opened: []*provenlog.Source{provenlog.NewSource(t.Context(), &archive.Copy{Name: "http://mortal.example", Log: mortal})}}
	c.Pool = stitch.NewPool(t.Context(), c.Opened[0])
	r := &Result{Standing: &Standing{Copies: c}, Findings: &findings.Findings{}}
	r.Log = provenlog.NewLog(c.Pool.Prove(size, truth.head().Root, stitch.Quick), nil)
	r.Findings.Head, r.Findings.Sources = truth.head(), make([]findings.Source, 1)
	r.job = replay.Job{Size: size, Epochs: []rules.Epoch{{Version: rules.Version}}, NewReader: r.Log.NewReader}
	var err error
	r.Replay, err = replay.Run(t.Context(), r.job)
	check(t, err)

	mortal.Source = deadCopy{truth}
	a := &Auditor{Chain: trusttest.Found(t, trusttest.Founding(4, 3, 0))}
	err = a.checkSeals(t.Context(), r)
	if err == nil || !strings.Contains(err.Error(), "was not read") || r.Findings.Sources[0].Unread == "" {
		t.Errorf("the check ends with %v, and the source is %+v", err, r.Findings.Sources[0])
	}
}

func TestSealsThatWerePassedOverAreSavedInAVersionThatOldReleasesDistrust(t *testing.T) {
	t.Parallel()
	some := []rules.Stretch{{First: 1, End: 2}}
	for _, seals := range []findings.Seals{{Left: some}, {TooCostly: some}} {
		if saved := (savedSeals{versionOf(seals), seals}); saved.Version == 2 || !saved.isTrusted() {
			t.Errorf("saved as %+v", saved)
		}
	}
}

// A fickleCopy serves its hashes, and no entries.
type fickleCopy struct{ *sketch }

func (fickleCopy) Read(uint64, int, *segment.Buffer) ([][]byte, error) { return nil, errDead }

func TestAFailedReadDoesNotClearAForgedCopy(t *testing.T) {
	t.Parallel()
	const size, at = 2*segment.ChunkSize + 100, segment.ChunkSize + 5
	truth := newSketch(size, size, at)
	witnesses := slowWitnesses(t, truth, 0)
	c := &provenlog.Copies{Opened: []*provenlog.Source{
		provenlog.NewSource(t.Context(), &archive.Copy{Name: "whole", Log: truth}),
		provenlog.NewSource(t.Context(), &archive.Copy{Name: "http://forged.example", Log: fickleCopy{newSketch(size, at, at)}}),
	}}
	c.Pool = stitch.NewPool(t.Context(), c.Opened[0], c.Opened[1])
	tree := c.Pool.Prove(size, truth.head().Root, stitch.Quick)
	found := bisect(c, tree, false)
	dateDepartures(t.Context(), c, witnesses.dating(t, tree), tree, true, found)
	if f := found[1]; f.Tainted == nil || f.Tainted.First > at {
		t.Errorf("the forged copy: %+v", f)
	}
}
