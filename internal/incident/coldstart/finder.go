package coldstart

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/publishing"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// A Finder knows which bases are vouched, and where to get them. Its zero value is ready for [Finder.Learn]. One goroutine uses it at a time.
type Finder struct {
	// Folders may hold vouches and bases, besides those of the audit's directory and sources.
	Folders []basestore.Folder
	// ToReplay is as in Word.
	ToReplay trust.BaseID

	word Word
	// inFolders are the vouches that Look found, which others' signatures may yet bring to a quorum.
	inFolders []*trust.Vouch
	// own is the folder that keeps what is fetched, and others are all the rest.
	own     basestore.Folder
	others  []basestore.Folder
	sources provenlog.Sources
	turns   fetch.Turns
	// unheard names the mirrors to ask last.
	unheard []string
	// stateBytes is what StateBytes gave when the newest base was measured.
	stateBytes uint64
	measured   trust.BaseID
	// knowsAny is the only field that another goroutine reads.
	knowsAny atomic.Bool
}

// Learn is told each chain that an audit learns, before anybody cuts that short.
// isNewest says that a quorum of its last epoch's witnesses knew of no later record.
func (f *Finder) Learn(chain *trust.Chain, isNewest bool) {
	if known := f.word.Chain; known == nil || chain.Current().Number > known.Current().Number {
		f.word = Word{Chain: chain}
	}
	// It stays shown if the witnesses fall silent later. Or one lost poll would send a trustee back to entry 0.
	if e := chain.Current(); isNewest && e.Number == f.word.Chain.Current().Number {
		f.word.Newest = trust.NewestToSigners(e)
	}
}

// Look is told where an audit works and what it reads, and adds the vouches that the folders there have. It comes after Learn, and before all else.
// If dir is "" nothing is kept, and no piece can be fetched.
func (f *Finder) Look(dir string, sources provenlog.Sources) {
	if f.others, f.sources = slices.Clone(f.Folders), sources; dir != "" {
		f.own = basestore.Folder(filepath.Join(dir, workdir.BasesDir))
	}
	for _, location := range sources.Locations {
		if !archive.IsURL(location) {
			f.others = append(f.others, basestore.Folder(filepath.Join(location, workdir.BasesDir)))
		}
	}
	f.inFolders = nil
	for _, folder := range f.folders() {
		vouches, _ := folder.Vouches() // A damaged file only costs time.
		f.inFolders = append(f.inFolders, vouches...)
	}
	f.Add(nil)
}

func (f *Finder) folders() []basestore.Folder {
	return slices.DeleteFunc(append([]basestore.Folder{f.own}, f.others...), func(folder basestore.Folder) bool { return folder == "" })
}

// Add takes more vouches, from anywhere. It forgets those that lack a quorum: one trustee
// and one mirror can bring thousands of new ones each time, to be checked again and stored.
func (f *Finder) Add(vouches []*trust.Vouch) {
	f.word.Vouches = f.word.Chain.ApprovedVouches(slices.Concat(f.word.Vouches, f.inFolders, vouches))
	f.knowsAny.Store(len(f.word.Vouched(rules.Ruling{})) > 0)
}

// KnowsAny reports whether some base is vouched. It may be called at any time, and f may be nil.
func (f *Finder) KnowsAny() bool { return f != nil && f.knowsAny.Load() }

// Word returns what is known so far.
func (f *Finder) Word() Word {
	word := f.word
	word.ToReplay = f.ToReplay
	return word
}

// Ask adds the vouches that the mirrors have. unheard is as in publishing.Mirrors.
func (f *Finder) Ask(ctx context.Context, log *progress.Log, unheard ...string) {
	vouches, _ := publishing.Mirrors{Chain: f.word.Chain, Skip: f.sources.SkipMirrors, Unheard: unheard}.Vouches(ctx) // Those that answered will do.
	if f.Add(vouches); len(f.word.Vouches) == 0 {
		return
	}
	if f.word.Newest == (trust.Newest{}) {
		log.Printf("WARNING: no vouch of epoch %d counts, since no quorum of witnesses has shown that it is the newest", f.word.Chain.Current().Number)
	}
	f.Keep()
}

// Keep stores the vouches that are known.
func (f *Finder) Keep() {
	if f.own != "" {
		_ = f.own.AddVouches(f.word.Vouches...) // The next command would only have to ask again.
	}
}

// AskLast names the mirrors that have just failed to answer another question, and so may be frozen.
func (f *Finder) AskLast(unheard []string) { f.unheard = unheard }

// isUnheard reports whether a URL is one of theirs.
func (f *Finder) isUnheard(url string) bool {
	return slices.ContainsFunc(f.word.Chain.Current().Config.Mirrors.Members, func(m trust.Cosigner) bool {
		return m.URL == url && slices.Contains(f.unheard, m.Name)
	})
}

// nodes returns the URLs that may serve bases.
func (f *Finder) nodes() (urls []string) {
	for _, m := range f.word.Chain.Current().Config.Mirrors.Members {
		if m.URL != "" && !slices.Contains(f.sources.SkipMirrors, m.Name) {
			urls = append(urls, m.URL)
		}
	}
	for _, location := range f.sources.Locations {
		if archive.IsURL(location) && !slices.Contains(urls, location) {
			urls = append(urls, location)
		}
	}
	return urls
}

// Describe returns a base's description, and keeps it.
func (f *Finder) Describe(ctx context.Context, id trust.BaseID) (*bases.Base, error) {
	for _, folder := range f.folders() {
		if b, err := folder.Base(id); err == nil || errors.Is(err, bases.ErrVersion) {
			return b, err
		}
	}
	type answer struct {
		base *bases.Base
		err  error
	}
	ask := func(ctx context.Context, url string) answer {
		b, err := basestore.Remote{URL: url}.Base(ctx, id)
		return answer{b, err}
	}
	failure := errors.New("there is no mirror to ask")
	for a := range fetch.InTurn(ctx, &f.turns, time.Second, f.nodes(), ask) {
		if a.err == nil && f.own != "" {
			_ = f.own.PutBase(a.base) // as in Keep
		}
		// The digest was compared first, so no mirror can make up another version.
		if a.err == nil || errors.Is(a.err, bases.ErrVersion) {
			return a.base, a.err
		}
		failure = a.err
	}
	return nil, fmt.Errorf("no source gave its description: %w", failure)
}

// StateBytes returns the size of the pieces of the newest vouched base, or 0 if that is not known.
// It asks about each base once, since a silent mirror would otherwise hold up every turn of a trustee who waits.
func (f *Finder) StateBytes(ctx context.Context) uint64 {
	vouched := f.word.Vouched(rules.Ruling{})
	if len(vouched) == 0 || vouched[len(vouched)-1].BaseID == f.measured {
		return f.stateBytes
	}
	newest := vouched[len(vouched)-1].BaseID
	if b, err := f.Describe(ctx, newest); err == nil {
		f.stateBytes = 0
		for _, p := range b.Pieces {
			f.stateBytes += uint64(p.Length)
		}
	}
	if ctx.Err() == nil {
		f.measured = newest
	}
	return f.stateBytes
}
