package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/recipient"
	"meridian.example/cadastre/internal/node/server/logindex"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A copyList keeps the archive and the index told of where the other copies of the log are.
type copyList struct {
	*progress
	dial    map[string]string
	group   *peer.Group
	web     *http.Client
	archive *archive.Archive
	index   *logindex.Index
	logKeys *logKeys
	log     *slog.Logger
	// othersGoOn reports whether the registry can do without this replica, in a chain's epoch.
	othersGoOn func(*trust.Chain) bool

	// proven says of each mirror that has answered at an unsigned address whether it has proved its key there.
	proven sync.Map

	mu sync.Mutex
	// keyless is the chain of the last meet, if that found no log key.
	keyless *trust.Chain
}

// checkMirrors refuses to start a replica that could not give documents to a
// quorum of mirrors. As the leader it would stop all writes at the first
// document. Stopped here, it leaves the other replicas to go on.
func (c *copyList) checkMirrors(chain *trust.Chain) error {
	urls := c.mirrorURLs(chain)
	exposed, faults := direct.CheckURLs(context.Background(), urls)
	if spare := len(urls) - exposed - chain.Current().Config.Mirrors.Quorum; spare >= 0 {
		// What mirrors answer can change while all replicas run, and a later epoch may have other mirrors.
		if err := c.checkMovedMirrors(chain, spare); err != nil {
			if c.othersGoOn(chain) {
				return err
			}
			c.log.Warn("starting all the same, since no majority of replicas serves this epoch", "cause", err)
		}
	}
	if exposed == 0 {
		return nil
	}
	const remedy = "serve those mirrors with TLS, and give their new URLs under the trust file's addresses or with --dial OLD=NEW"
	if len(urls)-exposed < chain.Current().Config.Mirrors.Quorum {
		return fmt.Errorf("too few mirrors can be sent documents: %s:\n%w", remedy, faults)
	}
	c.log.Warn("some mirrors cannot be sent documents: "+remedy, "cause", faults)
	return nil
}

// proofPatience is how long a start waits for mirrors at unsigned addresses. A silent one does not stop it: reads need no mirror.
const proofPatience = 5 * time.Second

// checkMovedMirrors fails if more than spare mirrors are up at unsigned addresses, and do not prove their keys there.
func (c *copyList) checkMovedMirrors(chain *trust.Chain, spare int) error {
	ctx, cancel := context.WithTimeout(context.Background(), proofPatience)
	defer cancel()
	signed := &chain.Current().Record.Config
	moved := slices.DeleteFunc(c.unproven(chain), func(m trust.Cosigner) bool {
		exposed, _ := direct.CheckURLs(ctx, []string{m.URL}) // The caller has counted those.
		return exposed > 0
	})
	if len(moved) <= spare {
		return nil
	}
	faults := make([]error, len(moved))
	var wg sync.WaitGroup
	for i, m := range moved {
		wg.Go(func() {
			if givesNoProof(ctx, archive.NewRemote(m.URL, nil, c.web), signed) {
				faults[i] = fmt.Errorf("%s at %s: %w", m.Name, m.URL, recipient.ErrUnproven)
			}
		})
	}
	wg.Wait()
	if faults = slices.DeleteFunc(faults, func(err error) bool { return err == nil }); len(faults) <= spare {
		return nil
	}
	return fmt.Errorf("too few mirrors can be sent documents: upgrade these first, with their addresses in their own trust files, "+
		"or vouch for an address with --dial URL=URL:\n%w", errors.Join(faults...))
}

// givesNoProof reports whether a mirror answers, and yet is not admitted. A proxy may say 404 for one that is down.
func givesNoProof(ctx context.Context, mirror *archive.Remote, signed *trust.Config) bool {
	get := func(ctx context.Context, path string) ([]byte, error) {
		return mirror.Get(ctx, path, recipient.MaxProof)
	}
	if err := new(recipient.Pass).Check(ctx, signed, mirror.URL, get); !errors.Is(err, recipient.ErrUnproven) && !fetch.IsAbsent(err) {
		return false
	}
	_, err := get(ctx, "/log/extent")
	return err == nil
}

// meet tells the archive where to fetch what it lacks in chain's epoch, and the collector how many cosigners that has.
func (c *copyList) meet(chain *trust.Chain) {
	memory.ExpectCosigners(len(chain.Current().Config.Cosigners()))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.keyless = nil
	key, err := c.logKeys.of(&chain.Current().Config)
	if err != nil {
		c.keyless = chain
		c.log.Warn("this replica cannot lead or fetch documents", "cause", err)
	}
	c.setPeers(chain, key)
}

func (c *copyList) setPeers(chain *trust.Chain, logKey *sig.PrivateKey) {
	// The archive signs requests for documents, so of the dropped mirrors it keeps only those that it has been asking.
	asked := c.mirrorURLs(c.knownChain())
	dropped := slices.DeleteFunc(c.sourceMirrors(chain)[len(c.mirrorURLs(chain)):], func(url string) bool { return slices.Contains(asked, url) })
	c.archive.SetPeers(slices.DeleteFunc(c.urls(chain), func(url string) bool { return slices.Contains(dropped, url) }), logKey)
	var mirrors []*archive.Remote
	for _, url := range c.mirrorURLs(chain) {
		mirrors = append(mirrors, archive.NewRemote(url, logKey, c.web))
	}
	c.index.SetMirrors(mirrors, chain.Current().Config.Mirrors.Quorum)
}

// awaitLogKey gives the archive a log key whose file comes after its epoch has begun.
func (c *copyList) awaitLogKey(ctx context.Context) {
	for sleep.For(ctx, time.Second) {
		c.mu.Lock()
		if chain := c.keyless; chain != nil {
			if key, err := c.logKeys.of(&chain.Current().Config); err == nil {
				c.keyless = nil
				c.setPeers(chain, key)
			}
		}
		c.mu.Unlock()
	}
}

// urls lists the other replicas' archives, then the mirrors'.
func (c *copyList) urls(chain *trust.Chain) (urls []string) {
	for _, id := range c.group.Others() {
		urls = append(urls, c.group.URL(id))
	}
	return append(urls, c.sourceMirrors(chain)...)
}

// sourceMirrors lists the mirrors that may have what this replica lacks of chain's log. Those that an upkeep
// has dropped are among them until the replica has a later epoch's checkpoint, since only that shows that their successors were fed.
func (c *copyList) sourceMirrors(chain *trust.Chain) []string {
	urls, saved := c.mirrorURLs(chain), c.known.Load().number().Epoch
	for e := chain.Current(); e.Number > saved && e.Record.Kind == trust.Upkeep; e = chain.Epoch(e.Number - 1) {
		for _, url := range c.mirrorURLs(chain.UpTo(e.Number - 1)) {
			if !slices.Contains(urls, url) {
				urls = append(urls, url)
			}
		}
	}
	return urls
}

func (c *copyList) mirrorURLs(chain *trust.Chain) (urls []string) {
	for _, m := range chain.Current().Config.Mirrors.Members {
		urls = append(urls, cmp.Or(c.dial[m.URL], m.URL))
	}
	return urls
}
