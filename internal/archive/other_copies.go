package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/archive/logstore"
	"meridian.example/cadastre/internal/archive/stored"
	"meridian.example/cadastre/internal/archive/tiles"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/sig"
)

// An archive takes what it lacks from other copies: the directories and URLs that its
// seed listed, and its peers. It checks all that they give against its own hashes.

func (a *Archive) loadCopies() error {
	locations, err := readCopies(a.Dir)
	a.mu.Lock()
	a.locations = locations
	a.directories = keepOpen(slices.DeleteFunc(slices.Clone(locations), IsURL))
	peers, key := a.opts.Peers, a.opts.Key
	a.mu.Unlock()
	a.SetPeers(peers, key)
	return err
}

// keepOpen returns a function that gives the directories which open. One that does not
// is tried at each call, since its disk may only be unmounted, or out of reach for a while.
func keepOpen(dirs []string) func() []*Copy {
	opened := make([]atomic.Pointer[Copy], len(dirs))
	return func() (copies []*Copy) {
		for i, dir := range dirs {
			if opened[i].Load() == nil {
				c, _ := openDirectory(dir) // the archive says what it still lacks
				opened[i].CompareAndSwap(nil, c)
			}
			if c := opened[i].Load(); c != nil {
				copies = append(copies, c)
			}
		}
		return copies
	}
}

// SetCopies durably replaces the directories and URLs to fetch from.
func (a *Archive) SetCopies(locations []string) error {
	return errors.Join(writeCopies(a.Dir, locations), a.loadCopies())
}

// Copies returns the directories and URLs to fetch from, besides the peers.
func (a *Archive) Copies() []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.locations)
}

// SetPeers replaces Options.Peers and Options.Key, as a new epoch may require.
func (a *Archive) SetPeers(urls []string, key *sig.PrivateKey) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.opts.Peers, a.opts.Key, a.peers = urls, key, nil
	all := slices.Concat(urls, a.locations)
	for i, url := range all {
		if i == len(urls) {
			key = nil // a seed's copies are suspect, and could relay a signed request
		}
		if IsURL(url) && slices.Index(all, url) == i {
			peer := NewRemote(url, key, a.opts.Client)
			peer.unlisted = a.opts.Unlisted
			a.peers = append(a.peers, peer)
		}
	}
	directories := slices.DeleteFunc(slices.Concat([]string{a.Dir}, a.locations), IsURL)
	peers, signer := a.peers, a.opts.Key
	a.finder = sync.OnceValue(func() *document.Finder {
		var sources []document.Source
		for _, dir := range directories[1:] { // the first is the archive's own
			sources = append(sources, localSource(document.NewDir(DocumentDir(dir))))
		}
		for _, peer := range slices.Concat(peers, a.replacedMirrors(signer)) {
			sources = append(sources, peer.documentSource())
		}
		return document.NewFinder(sources)
	})
	a.fetcher = sync.OnceValue(func() *stored.Fetcher {
		var sources []*stored.Source
		for _, dir := range directories {
			sources = append(sources, StoredSource(dir))
		}
		for _, peer := range peers {
			sources = append(sources, stored.Node(peer.URL, peer.client))
		}
		return stored.NewFetcher(sources, a.Log.StoredHash).Frugal()
	})
}

// replacedMirrors returns the mirrors of earlier epochs that the newest has dropped. After
// a recovery they may have the only copy of a document. They may not read later ones, so
// each request names its mirror, which then cannot pass it on.
func (a *Archive) replacedMirrors(key *sig.PrivateKey) (remotes []*Remote) {
	chain := a.Chain()
	if chain == nil || key == nil {
		return nil
	}
	seen := map[sig.PublicKey]bool{}
	for _, e := range slices.Backward(chain.Epochs()) {
		for _, m := range e.Config.Mirrors.Members {
			if !seen[m.Key] && e != chain.Current() && m.URL != "" {
				remotes = append(remotes, NewRemote(m.URL, key, a.opts.Client).OnlyFor(m.Key))
			}
			seen[m.Key] = true
		}
	}
	return remotes
}

func (a *Archive) storedChunks() *stored.Fetcher {
	a.mu.Lock()
	fetcher := a.fetcher
	a.mu.Unlock()
	return fetcher()
}

func (a *Archive) others() ([]*Copy, []*Remote) {
	a.mu.Lock()
	directories, peers := a.directories, a.peers
	a.mu.Unlock()
	return directories(), peers
}

func (a *Archive) directoryLogs() (logs []*logstore.Copy) {
	directories, _ := a.others()
	for _, c := range directories {
		logs = append(logs, c.Log.(*logstore.Copy))
	}
	return logs
}

func (a *Archive) peerLogs() (logs []logstore.Peer) {
	_, peers := a.others()
	for _, p := range peers {
		logs = append(logs, func(ctx context.Context) logstore.Source {
			ctx, cancel := context.WithCancel(ctx)
			stop := context.AfterFunc(a.ctx, cancel)
			context.AfterFunc(ctx, func() { stop() }) // the log ends ctx once it has its answer
			return tiles.NewClient(ctx, p.URL+logPrefix, p.client).Learning(&p.tileLimit)
		})
	}
	return logs
}

// CatchUp is CatchUpTo for a caller that appends nothing meanwhile.
func (a *Archive) CatchUp(ctx context.Context, size uint64, root merkle.Hash, holes merkle.Holes) error {
	return a.CatchUpTo(ctx, logstore.Goal{Size: size, Root: root, Holes: holes})
}

// CatchUpTo extends the log to a goal, from whichever copies can. Maintain then
// fetches the documents and whatever entries were jumped over.
func (a *Archive) CatchUpTo(ctx context.Context, goal logstore.Goal) error {
	if a.Log.Size() < goal.Size {
		defer a.Recheck()
	}
	from := logstore.Copies{Peers: a.peerLogs()}
	for _, c := range a.directoryLogs() {
		if c.Size() >= goal.Size {
			from.Near = append(from.Near, c)
		}
	}
	err := a.Log.CatchUpFrom(ctx, from, goal)
	if err != nil && !errors.Is(err, logstore.ErrDiverged) {
		return fmt.Errorf("no copy can bring the log from %d to %d entries: %w", a.Log.Size(), goal.Size, err)
	}
	return err
}
