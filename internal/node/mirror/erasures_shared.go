package mirror

import (
	"context"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
)

// A mirror that loses its disk loses the trustees' statements, and a backup brings their
// documents back. So mirrors show their statements, and take those that they lack from each other.

const (
	statementsPath = erasuresPath + "/signed"
	// maxStatementList holds the digests of centuries of weekly statements.
	maxStatementList = 1 << 20
)

func (k *erasureKeeper) path(digest trust.Hash) string {
	return filepath.Join(k.dir, digest.String()+erasuresSuffix)
}

func (k *erasureKeeper) files() []string {
	names, _ := fs.Glob(os.DirFS(k.dir), "*"+erasuresSuffix) // The pattern is well formed.
	return names
}

// serveDigests lists the statements, one a line.
func (k *erasureKeeper) serveDigests(_ http.ResponseWriter, r *http.Request) ([]byte, error) {
	done, err := k.listing.Take(r)
	if err != nil {
		return nil, err
	}
	defer done()
	return []byte(strings.ReplaceAll(strings.Join(k.files(), ""), erasuresSuffix, "\n")), nil
}

func (k *erasureKeeper) serveStatement(w http.ResponseWriter, r *http.Request) {
	digest, _ := entry.ParseHash(r.PathValue("digest")) // No statement has the zero digest.
	http.ServeFile(w, r, k.path(digest))
}

// learn asks the other mirrors for their statements, soon after the start and then once a minute, until ctx ends.
func (k *erasureKeeper) learn(ctx context.Context, mirrors func() (present, dropped []string)) {
	for pauses := retry.Doubling(time.Second, time.Minute); ctx.Err() == nil; pauses.Wait(ctx) {
		round, cancel := context.WithTimeout(ctx, time.Minute)
		present, dropped := mirrors()
		shown := &showings{by: map[trust.Hash][]string{}, enough: max(2, min(k.chain().Current().Config.Mirrors.Quorum, len(present)))}
		var wg sync.WaitGroup
		for _, url := range slices.Concat(present, dropped) {
			vouched := func(digest trust.Hash) bool { return slices.Contains(present, url) && shown.add(digest, url) }
			wg.Go(func() { _ = k.learnFrom(round, archive.NewRemote(url, nil, nil), vouched) }) // What is still held is listed for the trustees.
		}
		wg.Wait()
		cancel()
	}
}

// showings counts the present mirrors that keep each statement of retired trustees. Their keys may be loose, and could sign
// for their own epoch today. But an honest mirror takes no statement on their word alone, and a quorum has an honest mirror.
type showings struct {
	enough int
	mu     sync.Mutex
	by     map[trust.Hash][]string
}

// add notes that the mirror at url keeps a statement, and reports whether enough do.
func (s *showings) add(digest trust.Hash, url string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Contains(s.by[digest], url) {
		s.by[digest] = append(s.by[digest], url)
	}
	return len(s.by[digest]) >= s.enough
}

// learnFrom takes the statements of a peer that this mirror lacks. It asks vouched about those of retired trustees.
func (k *erasureKeeper) learnFrom(ctx context.Context, peer *archive.Remote, vouched func(trust.Hash) bool) error {
	list, err := peer.Get(ctx, statementsPath, maxStatementList)
	if err != nil {
		return err
	}
	for text := range strings.FieldsSeq(string(list)) {
		digest, err := entry.ParseHash(text)
		if _, known := k.inForce.Load(digest); err != nil || known {
			continue
		}
		body, err := peer.Get(ctx, statementsPath+"/"+digest.String(), maxErasuresBytes)
		if err != nil {
			return err
		}
		s, err := trust.ParseErasures(body)
		switch chain := k.chain(); {
		case err != nil || s.Digest() != digest || checkErasures(chain, s) != nil: // Its file is damaged, or of an epoch still to come.
		case chain.Current().Config.Approved(s) != nil && !vouched(digest):
			k.allege(s)
		default:
			if err := k.take(s); err != nil && gate.StatusOf(err) == 0 { // One that is refused is ahead of the log, and comes again.
				return err
			}
		}
	}
	return nil
}
