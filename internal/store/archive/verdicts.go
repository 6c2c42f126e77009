package archive

import (
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// A recovery's verdicts are public, and named by the root in its record, so they
// can be taken from anyone. An archive has the latest list at QuarantinePath.
// Mirrors and backups also keep every list at KeptQuarantinePath, since checking
// a certificate takes the list of the recovery before it.

const (
	// A list is at first cut off at quarantineSlack bytes, and verdictBytes for each entry judged.
	// That is room for all the links that a verdict may have, but not for any number of ranges.
	quarantineSlack = 64 << 20
	verdictBytes    = 384
)

var errLongList = errors.New("its list of verdicts is longer than usual, and no second node has one as long: name another node that has it, or a directory")

// KeptQuarantinePath is where the archive in dir keeps the verdicts with this root.
func KeptQuarantinePath(dir string, root entry.Hash) string {
	return filepath.Join(dir, quarantineName+"-"+root.String())
}

// KeepQuarantine durably stores verdicts under their root.
func KeepQuarantine(dir string, list *verdict.Store) error {
	return WriteQuarantine(KeptQuarantinePath(dir, list.Root()), list)
}

// KeepsQuarantine reports whether dir keeps the verdicts with this root, intact.
func KeepsQuarantine(dir string, root entry.Hash) bool {
	return HasRoot(KeptQuarantinePath(dir, root), root)
}

// verdictsOf returns a recovery's verdicts, or nil if the archive lacks them.
func (p publicFiles) verdictsOf(recovery *trust.Record) *verdict.Store {
	list, _ := FindQuarantine(context.Background(), []string{p.dir}, recovery.QuarantineRoot, 0, p.dir)
	return list
}

// serveQuarantine sends the list that was asked for, or else the latest, whose
// root the client checks as it must in any case.
func (p publicFiles) serveQuarantine(w http.ResponseWriter, r *http.Request) {
	root, err := entry.ParseHash(r.PathValue("root"))
	if err != nil {
		http.Error(w, "name the verdicts by the hexadecimal quarantine root in a recovery's record", http.StatusBadRequest)
		return
	}
	for _, path := range []string{KeptQuarantinePath(p.dir, root), QuarantinePath(p.dir)} {
		f, err := OpenQuarantine(path)
		if err != nil {
			continue
		}
		_, _ = io.Copy(stream(w), f) // The client has gone.
		_ = f.Close()                // It was only read.
		return
	}
	http.Error(w, "no verdicts are held here", http.StatusNotFound)
}

// FindQuarantine returns the verdicts with this root, on a log of so many entries,
// from any of the directories and URLs. A long list overflows into the directory
// scratch. If there is none, it says why each node that may have it was not read.
func FindQuarantine(ctx context.Context, locations []string, root entry.Hash, entries uint64, scratch string) (*verdict.Store, map[string]error) {
	if empty := verdict.NewStore(scratch); empty.Root() == root {
		return empty, nil
	}
	unread := map[string]error{}
	var urls []string
	for _, location := range locations {
		if IsURL(location) {
			if !slices.Contains(urls, location) {
				urls = append(urls, location)
			}
			continue
		}
		for _, path := range []string{KeptQuarantinePath(location, root), QuarantinePath(location)} {
			if !HasRoot(path, root) {
				continue
			}
			list, err := copyVerdicts(path, scratch)
			if err != nil {
				unread[location] = err
			} else if list.Root() == root {
				return list, nil
			}
		}
	}
	// The limit keeps one liar from sending for ever. A true list may pass it, and a quorum of mirrors has that.
	const highest = math.MaxInt64 / 8
	for limit := int64(quarantineSlack + min(entries, highest/verdictBytes)*verdictBytes); ; limit *= 4 {
		list, long := askForQuarantine(ctx, urls, root, limit, scratch, unread)
		if list != nil {
			return list, nil
		}
		if long < 2 || limit > highest {
			return nil, unread
		}
	}
}

// askForQuarantine notes in unread why each node was not read, and counts those whose list is over the limit.
func askForQuarantine(ctx context.Context, urls []string, root entry.Hash, limit int64, scratch string, unread map[string]error) (_ *verdict.Store, long int) {
	for r := range fetch.AtOnce(ctx, urls, func(ctx context.Context, url string) (*verdict.Store, error) {
		return NewRemote(url, nil, nil).quarantine(ctx, root, limit, scratch)
	}) {
		if r.Value != nil {
			return r.Value, 0
		}
		delete(unread, r.From)
		if r.Err != nil {
			unread[r.From] = r.Err
		}
		if errors.Is(r.Err, errLongList) {
			long++
		}
	}
	return nil, long
}

// quarantine returns neither a list nor an error if the node answers that it has
// no list, or sends another.
func (r *Remote) quarantine(ctx context.Context, root entry.Hash, limit int64, scratch string) (*verdict.Store, error) {
	// Hashing comes first, so that a false list takes neither memory nor disk.
	var found entry.Hash
	size, err := r.download(ctx, quarantinePath+root.String(), limit, func(body io.Reader) (err error) {
		counted := &io.LimitedReader{R: body, N: limit}
		found, _, err = verdict.ReadRoot(counted)
		if err != nil && counted.N == 0 {
			return errLongList
		}
		return err
	})
	if fetch.IsAbsent(err) {
		return nil, nil
	}
	if err != nil || found != root {
		return nil, err
	}
	var list *verdict.Store
	_, err = r.download(ctx, quarantinePath+root.String(), size, func(body io.Reader) (err error) {
		list, err = verdict.ReadStore(body, scratch)
		return err
	})
	if err != nil || list.Root() != root {
		return nil, err
	}
	return list, nil
}
