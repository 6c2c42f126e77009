package mirror

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/retry"
	"meridian.example/cadastre/internal/witness/gate"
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
func (k *erasureKeeper) learn(ctx context.Context, mirrors func() []string) {
	for pauses := retry.Doubling(time.Second, time.Minute); ctx.Err() == nil; pauses.Wait(ctx) {
		round, cancel := context.WithTimeout(ctx, time.Minute)
		var wg sync.WaitGroup
		for _, url := range mirrors() {
			wg.Go(func() { _ = k.learnFrom(round, archive.NewRemote(url, nil, nil)) }) // What is still held is listed for the trustees.
		}
		wg.Wait()
		cancel()
	}
}

func (k *erasureKeeper) learnFrom(ctx context.Context, peer *archive.Remote) error {
	list, err := peer.Get(ctx, statementsPath, maxStatementList)
	if err != nil {
		return err
	}
	for text := range strings.FieldsSeq(string(list)) {
		digest, err := entry.ParseHash(text)
		if _, absent := os.Stat(k.path(digest)); err != nil || absent == nil {
			continue
		}
		body, err := peer.Get(ctx, statementsPath+"/"+digest.String(), maxErasuresBytes)
		if err != nil {
			return err
		}
		s, err := trust.ParseErasures(body)
		chain := k.chain()
		if err != nil || s.Digest() != digest || checkErasures(chain, s) != nil {
			return errors.New("it shows a statement that no known epoch's trustees signed")
		}
		// Retired trustees' keys may be loose, and could sign for their own epoch today.
		if chain.Current().Config.Approved(s) != nil {
			continue
		}
		if err := k.take(s); err != nil && gate.StatusOf(err) == 0 { // One that is refused is ahead of the log, and comes again.
			return err
		}
	}
	return nil
}
