package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/stored"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// otherCopies supply what an archive lacks: the directories and URLs that its
// seed listed, and its peers. It checks all that they give against its own hashes.
type otherCopies struct {
	ctx       context.Context // ends the fetches that reads fall back on
	ownDir    string
	client    *http.Client
	unlisted  bool
	given     *trust.Chain // the trust file, or nil
	dial      map[string]string
	chain     func() *trust.Chain
	chunkHash func(chunk uint64) (merkle.Hash, bool)

	mu          sync.Mutex
	peerURLs    []string
	key         *sig.PrivateKey
	locations   []string
	directories func() []*Copy
	peers       []*Remote
	fetcher     func() *stored.Fetcher
	finder      func() *search
}

func newOtherCopies(a *Archive) *otherCopies {
	return &otherCopies{
		ctx: a.ctx, ownDir: a.Dir, client: a.opts.Client, unlisted: a.opts.Unlisted, given: cmp.Or(a.opts.Trust, a.opts.Roster),
		dial: a.opts.Dial, peerURLs: a.opts.Peers, key: a.opts.Key, chain: a.Chain,
		chunkHash: func(chunk uint64) (merkle.Hash, bool) { return a.Log.StoredHash(chunk) }, // the log opens later
	}
}

func (o *otherCopies) load() error {
	locations, err := ReadCopies(o.ownDir)
	o.mu.Lock()
	o.locations = locations
	peers, key := o.peerURLs, o.key
	o.mu.Unlock()
	o.release()
	o.setPeers(peers, key)
	return err
}

// release lets go of the directories until they are next needed, so that their disks
// can be unmounted. The collector closes their files, once no reader has them.
func (o *otherCopies) release() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.directories = keepOpen(slices.DeleteFunc(slices.Clone(o.locations), IsURL))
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

func (o *otherCopies) setPeers(urls []string, key *sig.PrivateKey) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.peerURLs, o.key, o.peers = urls, key, nil
	all := slices.Concat(urls, o.locations)
	for i, url := range all {
		if i == len(urls) {
			key = nil // a seed's copies are suspect, and could relay a signed request
		}
		if IsURL(url) && slices.Index(all, url) == i {
			o.peers = append(o.peers, o.newPeer(url, key))
		}
	}
	directories := slices.DeleteFunc(slices.Concat([]string{o.ownDir}, o.locations), IsURL)
	peers, signer := o.peers, o.key
	o.finder = sync.OnceValue(func() *search {
		signedFor := slices.DeleteFunc(slices.Clone(peers), func(p *Remote) bool { return p.key != signer })
		return o.newSearch(directories[1:], signedFor, signer) // the first is the archive's own
	})
	o.fetcher = sync.OnceValue(func() *stored.Fetcher {
		var sources []*stored.Source
		for _, dir := range directories {
			sources = append(sources, StoredSource(dir))
		}
		for _, peer := range peers {
			sources = append(sources, stored.Node(peer.URL, peer.client))
		}
		return stored.NewFetcher(sources, o.chunkHash).Frugal()
	})
}

func (o *otherCopies) newSearch(directories []string, peers []*Remote, key *sig.PrivateKey) *search {
	s := &search{sources: make([]searched, len(directories))}
	for _, peer := range peers {
		s.sources = append(s.sources, searched{remote: peer, mirror: o.mirrorAt(peer.URL)})
	}
	s.sources = append(s.sources, o.replacedMirrors(o.chain(), key)...)
	var sources []document.Source
	for _, dir := range directories {
		sources = append(sources, localSource(document.NewDir(DocumentDir(dir))))
	}
	for _, node := range s.sources[len(directories):] {
		sources = append(sources, node.remote.documentSource())
	}
	s.Finder = document.NewFinder(sources)
	return s
}

// mirrorAt returns the key of the newest epoch's mirror that is called at url, or else zero.
func (o *otherCopies) mirrorAt(url string) (key sig.PublicKey) {
	if chain := o.chain(); chain != nil {
		for _, m := range chain.Current().Config.Mirrors.Members {
			if strings.TrimSuffix(cmp.Or(o.dial[m.URL], m.URL), "/") == url {
				return m.Key
			}
		}
	}
	return key
}

func (o *otherCopies) storedChunks() *stored.Fetcher {
	o.mu.Lock()
	fetcher := o.fetcher
	o.mu.Unlock()
	return fetcher()
}

func (o *otherCopies) list() ([]*Copy, []*Remote) {
	o.mu.Lock()
	directories, peers := o.directories, o.peers
	o.mu.Unlock()
	return directories(), peers
}

func (o *otherCopies) directoryLogs() (logs []*logstore.Copy) {
	directories, _ := o.list()
	for _, c := range directories {
		logs = append(logs, c.Log.(*logstore.Copy))
	}
	return logs
}

func (o *otherCopies) peerLogs() (logs []logstore.Peer) {
	_, peers := o.list()
	for _, p := range peers {
		logs = append(logs, func(ctx context.Context) logstore.Source {
			ctx, cancel := context.WithCancel(ctx)
			stop := context.AfterFunc(o.ctx, cancel)
			context.AfterFunc(ctx, func() { stop() }) // the log ends ctx once it has its answer
			return tiles.NewClient(ctx, p.URL+logPrefix, p.client).Learning(&p.tileLimit)
		})
	}
	return logs
}

func (o *otherCopies) documents() *search {
	o.mu.Lock()
	finder := o.finder
	o.mu.Unlock()
	return finder()
}

// signer returns the key that signs requests to peers, or nil.
func (o *otherCopies) signer() *sig.PrivateKey {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.key
}

// SetCopies durably replaces the directories and URLs to fetch from.
func (a *Archive) SetCopies(locations []string) error {
	return errors.Join(writeCopies(a.Dir, locations), a.others.load())
}

// Copies returns the directories and URLs to fetch from, besides the peers.
func (a *Archive) Copies() []string {
	a.others.mu.Lock()
	defer a.others.mu.Unlock()
	return slices.Clone(a.others.locations)
}

// SetPeers replaces Options.Peers and Options.Key, as a new epoch may require.
func (a *Archive) SetPeers(urls []string, key *sig.PrivateKey) { a.others.setPeers(urls, key) }

// CatchUp is CatchUpTo for a caller that appends nothing meanwhile.
func (a *Archive) CatchUp(ctx context.Context, size uint64, root merkle.Hash, holes merkle.Holes) error {
	return a.CatchUpTo(ctx, logstore.Goal{Size: size, Root: root, Holes: holes})
}

// CatchUpTo extends the log to a goal, from whichever copies can. Maintain then
// fetches the documents and whatever entries were jumped over.
// The likeliest peers, which may be none of the archive's own, are asked before those.
func (a *Archive) CatchUpTo(ctx context.Context, goal logstore.Goal, likeliest ...logstore.Peer) error {
	if a.Log.Size() < goal.Size {
		defer a.ExpectEntries()()
	}
	from := logstore.Copies{Peers: slices.Concat(likeliest, a.others.peerLogs())}
	if len(likeliest) > 0 {
		from.Turns = new(fetch.Turns)
	}
	for _, c := range a.others.directoryLogs() {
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
