package coldstart

import (
	"math"
	"slices"
	"testing"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/internal/store/basestore/basetest"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// head has 1000 entries, and a root that depends only on the size.
type head struct{}

func rootAt(size uint64) checkpoint.Hash { return checkpoint.Hash{1, byte(size), byte(size >> 8)} }

func (head) Size() uint64                                    { return 1000 }
func (head) Contains(size uint64, root checkpoint.Hash) bool { return root == rootAt(size) }

func idAt(size uint64) trust.BaseID {
	return trust.BaseID{Size: size, Digest: trust.Hash(rootAt(size))}
}

func vouchesFor(chain *trust.Chain, sizes ...uint64) (vouches []*trust.Vouch) {
	for _, size := range sizes {
		vouches = append(vouches, basetest.Vouch(chain, idAt(size), 0, 1, 2))
	}
	return vouches
}

func stolen(name string, from uint64) rules.Ruling {
	return rules.Ruling{Stolen: []rules.Theft{{Key: tt.Key(name).Public(), From: from}}}
}

// recovered adds a recovery at entry 512, whose record lists the bases at 100 and 300.
func recovered(t *testing.T, chain *trust.Chain, amend func(*trust.Record)) *trust.Chain {
	record := tt.Recovery(chain.Current(), checkpoint.Tree{Size: 512, Root: rootAt(512)})
	record.Edge = []checkpoint.Hash{record.Head.Root}
	for _, size := range []uint64{100, 300} {
		record.Bases = append(record.Bases, trust.SignedBase{BaseID: idAt(size), Epoch: 1, Signers: []string{"trustee-0", "trustee-1", "trustee-2"}})
	}
	amend(record)
	return tt.Extend(t, chain, record)
}

func sizesOf(starts []Start) (sizes []uint64) {
	for _, s := range starts {
		sizes = append(sizes, s.Size())
	}
	return sizes
}

func TestTheOrderOfStarts(t *testing.T) {
	first := tt.Found(t, tt.Escrowing(4, 3))
	after := func(amend func(*trust.Record)) func(*Job, *Word) {
		return func(j *Job, w *Word) {
			j.Chain = recovered(t, first, amend)
			*w = Word{Chain: j.Chain, Newest: trust.NewestToSigners(j.Chain.Current()), Vouches: append(w.Vouches, vouchesFor(j.Chain, 700)...)}
		}
	}
	replayed := func(sizes map[uint64]uint64) func(*Job, *Word) {
		return func(j *Job, _ *Word) {
			j.Replayed = func(base *trust.SignedBase) uint64 { return sizes[Start{Base: base}.Size()] }
		}
	}
	for name, c := range map[string]struct {
		change func(*Job, *Word)
		want   []uint64
	}{
		"no ruling":                           {func(*Job, *Word) {}, []uint64{400, 300, 100, 0}},
		"a ruling from a base's next entry":   {func(j *Job, _ *Word) { j.Ruling = stolen("member", 300) }, []uint64{300, 100, 0}},
		"a ruling from a base's last entry":   {func(j *Job, _ *Word) { j.Ruling = stolen("member", 299) }, []uint64{100, 0}},
		"a ruling from the first entry":       {func(j *Job, _ *Word) { j.Ruling = stolen("member", 0) }, []uint64{0}},
		"a hole in the draft":                 {func(j *Job, _ *Word) { j.Reach = 256 }, []uint64{100, 0}},
		"a signer's key ruled stolen":         {func(j *Job, _ *Word) { j.Ruling = stolen("trustee-1", 999) }, []uint64{0}},
		"another trustee's key ruled stolen":  {func(j *Job, _ *Word) { j.Ruling = stolen("trustee-4", 999) }, []uint64{400, 300, 100, 0}},
		"an epoch not shown to be the newest": {func(_ *Job, w *Word) { w.Newest = trust.Newest{} }, []uint64{0}},
		"two signers": {func(_ *Job, w *Word) {
			w.Vouches = append(w.Vouches, basetest.Vouch(first, idAt(900), 3, 4))
		}, []uint64{400, 300, 100, 0}},
		"a base past the head": {func(_ *Job, w *Word) { w.Vouches = vouchesFor(first, 1000, 1001) }, []uint64{1000, 0}},

		"a later record, which drops one": {after(func(*trust.Record) {}), []uint64{700, 300, 100, 0}},
		"a later ruling":                  {after(func(r *trust.Record) { r.Ruling = stolen("member", 200) }), []uint64{700, 100, 0}},
		"a later hole":                    {after(func(r *trust.Record) { r.Lost = []trust.Hole{{First: 128, End: 256, Hash: checkpoint.Hash{1}}} }), []uint64{700, 100, 0}},
		"the check of a record that has opened, with its retired trustees' vouches": {func(j *Job, w *Word) {
			after(func(*trust.Record) {})(j, w)
			j.Chain, j.Reach = first, 512
		}, []uint64{300, 100, 0}},

		"own work that is longer":             {replayed(map[uint64]uint64{0: 401}), []uint64{0, 400, 300, 100}},
		"own work that is as long":            {replayed(map[uint64]uint64{0: 400}), []uint64{0, 400, 300, 100}},
		"own work that is shorter":            {replayed(map[uint64]uint64{0: 350}), []uint64{400, 0, 300, 100}},
		"progress on an older base":           {replayed(map[uint64]uint64{100: 990}), []uint64{100, 400, 300, 0}},
		"progress on one that does not count": {replayed(map[uint64]uint64{200: 990}), []uint64{400, 300, 100, 0}},
	} {
		job := Job{Chain: first, Head: head{}, Reach: math.MaxUint64, Replayed: func(*trust.SignedBase) uint64 { return 0 }}
		word := Word{Chain: first, Newest: trust.NewestToSigners(first.Current()), Vouches: vouchesFor(first, 100, 300, 400)}
		c.change(&job, &word)
		if got := sizesOf(job.Starts(word)); !slices.Equal(got, c.want) {
			t.Errorf("%s: the starts are %v, and not %v", name, got, c.want)
		}
	}
}

func TestADescriptionMustFitTheJob(t *testing.T) {
	chain := recovered(t, tt.Found(t, tt.Escrowing(4, 3)), func(r *trust.Record) { r.Ruling = stolen("member", 200) })
	job, log := Job{Chain: chain, Head: head{}}, replay.Log{Size: 1000, Epochs: chain.Effects()}
	for name, c := range map[string]struct {
		change func(*bases.Base)
		fits   bool
	}{
		"true":                   {func(*bases.Base) {}, true},
		"of another registry":    {func(b *bases.Base) { b.Registry[0]++ }, false},
		"of another branch":      {func(b *bases.Base) { b.Tree.Root[9]++ }, false},
		"without a later ruling": {func(b *bases.Base) { b.Epoch = 1 }, false},
		"under other rules":      {func(b *bases.Base) { b.Rules = 1 }, false},
	} {
		b := &bases.Base{Registry: chain.ID(), Epoch: 2, Tree: checkpoint.Tree{Size: 700, Root: rootAt(700)}}
		if c.change(b); (job.Check(log, b) == nil) != c.fits {
			t.Errorf("a base that is %s: %v", name, job.Check(log, b))
		}
	}
}

func TestAFinderGoesByTheLongestChainThatItHasSeen(t *testing.T) {
	first, f := tt.Found(t, tt.Escrowing(4, 3)), new(Finder)
	count := func(chain *trust.Chain, isNewest bool) int {
		f.Learn(chain, isNewest)
		f.Look(t.TempDir(), provenlog.Sources{})
		f.Add(vouchesFor(first, 400))
		return len(f.Word().Vouched(rules.Ruling{}))
	}
	later := tt.Extend(t, first, tt.Recovery(first.Current(), checkpoint.Tree{Size: 512, Root: rootAt(512)}))
	got := []int{count(first, false), count(first, true), count(first, false), count(later, true), count(later.UpTo(1), true)}
	if !slices.Equal(got, []int{0, 1, 1, 0, 0}) {
		t.Errorf("unsure, sure, unsure again, after a record and cut short again, so many bases count: %v", got)
	}
}

func TestAFinderKeepsNoVouchThatLacksAQuorum(t *testing.T) {
	chain, dir, stick := tt.Found(t, tt.Escrowing(4, 3)), t.TempDir(), basestore.Folder(t.TempDir())
	if err := stick.AddVouches(tt.Vouch(chain, 100, 0)...); err != nil {
		t.Fatal(err)
	}
	f := Finder{Folders: []basestore.Folder{stick}}
	f.Learn(chain, true)
	f.Look(dir, provenlog.Sources{})
	f.Add(slices.Concat(tt.Vouch(chain, 100, 1, 2), tt.Vouch(chain, 200, 3, 4), tt.Vouch(chain, 300, 4)))
	f.Keep()
	stored, err := f.own.Vouches()
	if known := f.Word().Vouches; err != nil || len(known) != 1 || known[0].Base.Size != 100 || len(stored) != 3 {
		t.Errorf("it knows of %d bases, and stored %d signatures: %v", len(known), len(stored), err)
	}
}
