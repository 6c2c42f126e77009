package erasure

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/head"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A backup has every document, so each can come back. One is erased, or in the recovery's order, exactly if the
// log, an audit or the trustees' statement still shows an erasure of it that has not been voided.
func TestEveryKnownErasureStandsOrIsDraftedAgainUnlessItWasVoided(t *testing.T) {
	testenv.Slow(t)
	for seed, losses := range [][]loss{{cut, nothing}, {hole, cut}, {nothing, hole}} {
		t.Run(fmt.Sprint(losses), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, uint64(seed))
			for _, l := range losses {
				w.live(l)
				w.compare()
			}
		})
	}
}

// A loss is what every copy loses before a recovery.
type loss string

const nothing, cut, hole loss = "nothing", "cut", "hole"

// A person is a member with one document, and the model's account of it.
type person struct {
	key   *sig.PrivateKey
	erase *entry.Erase
	// logged is its erasure that stands in the log, or nil. isKnown says that an audit or a statement has that too.
	logged  *receipt.Receipt
	isKnown bool
	// isOwed says that a known erasure was given up.
	isOwed bool
}

type world struct {
	*site.Site
	t      *testing.T
	random *rand.Rand
	people []*person
	backup string
	// receipts are those of the present epoch.
	receipts []*receipt.Receipt
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{Site: site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 4, Quorum: 3}), t: t, random: rand.New(rand.NewPCG(seed, 2))}
	c := w.Client()
	for i := range 10 {
		key, details := sig.GenerateKey(), entry.NewDocument([]byte(site.PersonalData))
		r := site.Must(c.Do(t.Context(), site.Enrolment(fmt.Sprint("P", i), key, details.Hash(), true), site.Keys{key, w.Registrar()}, details))
		w.people = append(w.people, &person{key: key, erase: &entry.Erase{Holder: site.Must(entry.ParseChange(r.Entry)).ID(), Index: r.Index, Document: details.Hash()}})
	}
	w.backup = filepath.Join(t.TempDir(), "backup")
	w.JSON(0, "backup", "--from", w.Replicas[0].URL, "--to", w.backup, "--key", w.Keys.Trustees[0], "--trust", w.Trust)
	return w
}

// live goes through one epoch, and the recovery that ends it.
func (w *world) live(l loss) {
	c := w.Client()
	w.receipts = nil
	w.act(c)
	var oldLogs []string
	if l == cut {
		oldLogs = w.copyMirrors()
	}
	target := w.eraseOne(c)
	w.act(c)
	w.noticeErasures() // so that every history has a known erasure to lose
	w.eraseOne(c)

	flags := []string{"--source", w.backup, "--fence-anyway"}
	w.StopReplicas()
	switch l {
	case cut:
		w.putBackLogs(oldLogs)
	case hole:
		for _, r := range w.receipts {
			if r != target {
				file := filepath.Join(w.TempDir(), "receipt")
				w.Check(os.WriteFile(file, r.Marshal(), 0o644))
				flags = append(flags, "--receipt", file)
			}
		}
		flags = append(flags, w.LoseEntry(target.Entry)...)
	case nothing:
	}
	w.Check(os.RemoveAll(filepath.Join(w.AuditDir, "copy")))
	w.recover(flags, l, target)
}

func (w *world) act(c *client.Client) {
	for range 3 {
		if w.eraseOne(c); w.random.IntN(3) == 0 {
			w.noticeErasures()
		}
	}
}

// eraseOne has a member erase a document that the log does not erase, if there is any.
func (w *world) eraseOne(c *client.Client) *receipt.Receipt {
	free := slices.DeleteFunc(slices.Clone(w.people), func(p *person) bool { return p.logged != nil })
	if len(free) == 0 {
		return nil
	}
	p := free[w.random.IntN(len(free))]
	p.logged, p.isKnown = site.Must(c.Do(w.t.Context(), p.erase, site.Keys{p.key})), false
	w.receipts = append(w.receipts, p.logged)
	w.t.Logf("entry %d erases the document of entry %d", p.logged.Index, p.erase.Index)
	return p.logged
}

// noticeErasures runs an audit, or has the trustees pass on what waits.
func (w *world) noticeErasures() {
	if w.random.IntN(2) == 0 {
		w.t.Log("an audit")
		w.awaitMirrors()
		w.Text("audit", "--trust", w.Trust, "--dir", w.AuditDir, "--source", w.backup, "--document-key", w.Keys.Trustees[0])
		size := site.Must(findings.Read(w.AuditDir)).Head.Size
		for _, p := range w.people {
			p.isKnown = p.isKnown || p.logged != nil && p.logged.Index < size
		}
		return
	}
	w.t.Log("the trustees pass erasures on")
	file := filepath.Join(w.TempDir(), "erasures")
	within(w.t, "the mirrors list what waits", func() bool {
		_, status := w.Text("erasures", "draft", "--out", file, "--trust", w.Trust)
		return status == 0
	})
	draft, err := os.ReadFile(file)
	if errors.Is(err, os.ErrNotExist) {
		return
	}
	signAndSend(w.t, w.Site, file)
	for _, e := range site.Must(trust.ParseErasures(draft)).List {
		for _, p := range w.people {
			p.isKnown = p.isKnown || p.logged != nil && p.logged.Index == e.By
		}
	}
}

// awaitMirrors waits until each knows the last change to be saved.
func (w *world) awaitMirrors() {
	last := w.receipts[len(w.receipts)-1].Index
	for _, m := range w.Mirrors {
		within(w.t, m.Name+" has the last change", func() bool {
			note, err := checkpoint.Parse(archive.ReadCheckpoint(m.Dir))
			return err == nil && note.Size > last
		})
	}
}

func (w *world) copyMirrors() (dirs []string) {
	w.awaitMirrors()
	w.Check(w.Stop(w.Mirrors...))
	for _, m := range w.Mirrors {
		dirs = append(dirs, w.Clone(m.Dir))
	}
	w.Check(errors.Join(w.Start(w.Context(), w.Mirrors...), w.Wait(w.Context(), w.Mirrors...)))
	return dirs
}

// putBackLogs leaves the mirrors the trustees' statements.
func (w *world) putBackLogs(copies []string) {
	w.Check(w.Stop(w.Mirrors...))
	for i, m := range w.Mirrors {
		w.Check(errors.Join(os.RemoveAll(archive.LogDir(m.Dir)), os.CopyFS(archive.LogDir(m.Dir), os.DirFS(archive.LogDir(copies[i])))))
	}
	w.Check(errors.Join(w.Start(w.Context(), w.Mirrors...), w.Wait(w.Context(), w.Mirrors...)))
}

// recover voids some of the erasures that are kept, takes each loss that a refusal offers, and starts a replica.
func (w *world) recover(flags []string, l loss, target *receipt.Receipt) {
	dir := w.AuditDir
	w.NewAttempt(fmt.Sprint("epoch", w.Founding.Current().Number))
	w.AuditDir = dir
	ruling := map[string]any{"revive_untried": true}
	switch l {
	case nothing:
		ruling["void"] = w.voidSome(math.MaxUint64)
	case cut:
		ruling["void"] = w.voidSome(target.Index)
	case hole: // Its extent is not known yet.
	}
	status := w.recoverAtAnyLoss(ruling, flags)

	w.Trust = filepath.Join(w.TempDir(), "trust")
	w.Founding = site.Must(w.Founding.Extend(site.Must(trust.ParseRecord(site.Must(os.ReadFile(filepath.Join(dir, "record")))))))
	w.Check(os.WriteFile(w.Trust, w.Founding.Marshal(), 0o644))
	record := w.Founding.Current().Record
	if record.GivesUp() != (l != nothing) {
		w.Fatalf("after the loss of %s, the record gives up %v and %v", l, record.Lost, record.Abandoned)
	}
	isLost := func(index uint64) bool {
		return index >= record.Head.Size || slices.ContainsFunc(record.Lost, func(h trust.Hole) bool { return h.First <= index && index < h.End })
	}
	w.people = slices.DeleteFunc(w.people, func(p *person) bool { return isLost(p.erase.Index) })
	want := 0
	for _, p := range w.people {
		if p.logged != nil && isLost(p.logged.Index) {
			p.logged, p.isOwed = nil, p.isOwed || p.isKnown
		}
		if p.isOwed && p.logged == nil {
			want = 6
		}
	}
	if status != want {
		w.Errorf("after the loss of %s, recover exits %d, not %d", l, status, want)
	}
	w.Check(errors.Join(w.ReplaceReplicas(w.Context(), w.Seed(), w.NewLogKey), w.Wait(w.Context(), w.Replicas...), w.WaitServing(w.Context())))
}

// voidSome chooses among the erasures before an index.
func (w *world) voidSome(end uint64) []map[string]uint64 {
	voids := []map[string]uint64{}
	for _, p := range w.people {
		if p.logged != nil && p.logged.Index < end && w.random.IntN(2) == 0 {
			w.t.Logf("the ruling voids entry %d", p.logged.Index)
			voids, p.logged = append(voids, map[string]uint64{"index": p.logged.Index}), nil
		}
	}
	return voids
}

func (w *world) recoverAtAnyLoss(ruling map[string]any, flags []string) int {
	for range 4 {
		text, status := w.Text(append(w.RecoverArgs(flags...), "--ruling", w.Ruling(string(site.Must(json.Marshal(ruling)))))...)
		if status == 0 || status == 6 {
			return status
		}
		switch refusal := site.Must(findings.Read(w.AuditDir)).Refusal; {
		case status != 2 || refusal == nil:
			w.Fatal(text)
		case refusal.GiveUp != nil:
			ruling["give_up"], ruling["void"] = refusal.GiveUp, w.voidSome(refusal.GiveUp.Entries[0].First)
		case len(refusal.Cuts) > 0:
			longest := slices.MaxFunc(refusal.Cuts, func(a, b head.Cut) int { return cmp.Compare(a.Size, b.Size) })
			flags = append(flags, "--cut-at", settle.CutName(longest.Tree))
		default:
			w.Fatal(text)
		}
	}
	w.Fatal("the recovery is still refused")
	return 0
}

// compare asks for the documents that must be served first, so that the replica has fetched what it is going to.
func (w *world) compare() {
	c, order := w.Client(), site.Must(durable.Load(filepath.Join(w.AuditDir, "erasures.change"), client.ParseBundle))
	isServed := func(p *person) bool {
		_, err := c.Document(w.t.Context(), p.erase.Index, p.erase.Document, p.key)
		return err == nil
	}
	for _, p := range w.people {
		if p.logged == nil && !p.isOwed {
			within(w.t, fmt.Sprint("the replica serves the document of entry ", p.erase.Index), func() bool { return isServed(p) })
		}
	}
	for _, p := range w.people {
		isDrafted := slices.ContainsFunc(order, func(c *client.Change) bool { return *c.Op.(*entry.Erase) == *p.erase })
		if isDrafted != (p.isOwed && p.logged == nil) {
			w.Errorf("the order has the document of entry %d: %t", p.erase.Index, isDrafted)
		}
		if p.logged != nil && isServed(p) {
			w.Errorf("the replica serves the erased document of entry %d", p.erase.Index)
		}
	}
}
