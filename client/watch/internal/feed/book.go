package feed

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/setaside"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
	"meridian.example/cadastre/verdict/verdictindex"
)

const (
	// maxProofBytes is room for a proof of setaside.MaxMatches rows, each in a leaf of its own.
	maxProofBytes = 128 << 20
	// answerWithin keeps one node that never answers from hiding that the others cannot.
	answerWithin = time.Minute
)

var errBusy = errors.New("it is still preparing the recovery's verdicts")

// A book answers questions about one recovery, with proofs against its record. It asks the
// nodes. If they cannot answer, as for a record with no index, it takes the whole
// list of verdicts, and works the same answers out for itself.
type book struct {
	feed   *Feed
	record *trust.Record
	// verdicts and index are nil until the nodes have failed.
	verdicts *verdict.Store
	index    *verdictindex.Index
	// unshown is set once no node has shown some entries.
	unshown bool
}

func (f *Feed) bookOf(record *trust.Record) *book {
	if f.books[record.Epoch] == nil {
		f.books[record.Epoch] = &book{feed: f, record: record}
	}
	return f.books[record.Epoch]
}

// nodes are the mirrors and then the replicas, for a mirror may be a plain copy of the log.
func (b *book) nodes() []string {
	return tidy(slices.Concat(b.feed.Mirrors(), b.feed.Chain().Current().Config.Replicas))
}

func (b *book) what() string { return fmt.Sprintf("the verdicts of epoch %d", b.record.Epoch) }

// worthWaiting reports whether the nodes failed only since they are not ready. One alone could be lying.
func (b *book) worthWaiting(ctx context.Context, failure error) bool {
	each, ok := failure.(interface{ Unwrap() []error })
	if !ok || ctx.Err() != nil { // it is no fault of theirs
		return true
	}
	busy := slices.DeleteFunc(slices.Clone(each.Unwrap()), func(err error) bool { return !errors.Is(err, errBusy) })
	return len(busy) >= min(2, len(each.Unwrap()))
}

type matches struct {
	indexes []uint64
	more    bool
}

// find returns the entries that were set aside, of those that a question is about.
func (b *book) find(ctx context.Context, q setaside.Question) (found matches, err error) {
	client, record := b.feed.reader.http, b.record
	if b.index == nil && !record.VerdictIndex.IsZero() {
		found, err = race(ctx, b.feed, b.nodes(), b.what(), answerBytes, func(ctx context.Context, node string) (m matches, err error) {
			proof, err := get(ctx, client, node+q.Target(record.Epoch), maxProofBytes)
			if err == nil {
				m.indexes, m.more, err = verdictindex.Verify(record.VerdictIndex, q.Query(), proof)
			}
			return m, err
		})
		if err == nil || b.worthWaiting(ctx, err) {
			return found, err
		}
	}
	if err := b.makeIndex(ctx); err != nil {
		return found, err
	}
	found.indexes, found.more, err = verdictindex.Verify(b.index.Root(), q.Query(), b.index.Prove(q.Query()))
	return found, err
}

func (b *book) download(ctx context.Context) (err error) {
	if b.verdicts != nil {
		return nil
	}
	root, entries := b.record.QuarantineRoot, b.record.Head.Size
	b.verdicts, err = race(ctx, b.feed, b.nodes(), b.what(), answerBytes, func(ctx context.Context, node string) (*verdict.Store, error) {
		list, unread := archive.FindQuarantine(ctx, []string{node}, root, entries, "")
		if list == nil {
			return nil, errors.Join(errors.New("it does not show the recovery's verdicts"), unread[node])
		}
		return list, nil
	})
	return err
}

func (b *book) makeIndex(ctx context.Context) (err error) {
	if b.index != nil {
		return nil
	}
	if err := b.download(ctx); err != nil {
		return err
	}
	from, whole := b.feed.reader, setaside.Book{Record: b.record, Verdicts: b.verdicts}
	b.index, err = race(ctx, b.feed, b.feed.Mirrors(), b.what(), answerBytes, func(ctx context.Context, mirror string) (*verdictindex.Index, error) {
		log, err := from.dial(ctx, mirror)
		if err != nil {
			return nil, err
		}
		return whole.Index(ctx, from.chain, log, "")
	})
	return err
}

// items returns the first of some entries, and perhaps more, with what the recovery made of each.
func (b *book) items(ctx context.Context, indexes []uint64) (items []history.Item, err error) {
	indexes = indexes[:min(len(indexes), setaside.MaxEntries)]
	from, chain := b.feed.reader, b.feed.Chain().UpTo(b.record.Epoch)
	if !b.unshown {
		items, err = race(ctx, b.feed, b.nodes(), b.what(), answerBytes, func(ctx context.Context, node string) ([]history.Item, error) {
			reply, err := get(ctx, from.http, node+setaside.EntriesTarget(chain.Current().Number, indexes), history.MaxReplyBytes)
			if err != nil {
				return nil, err
			}
			var shown []history.Logged
			if err := json.Unmarshal(reply, &shown); err != nil {
				return nil, err
			}
			return checkItems(chain, indexes, shown)
		})
		if err == nil || b.verdicts == nil && b.worthWaiting(ctx, err) {
			return items, err
		}
	}
	if err := b.download(ctx); err != nil {
		return nil, err
	}
	b.unshown = true
	whole := setaside.Book{Record: b.record, Verdicts: b.verdicts}
	return race(ctx, b.feed, b.feed.Mirrors(), b.what(), answerBytes, func(ctx context.Context, mirror string) ([]history.Item, error) {
		log, err := from.dial(ctx, mirror)
		if err != nil {
			return nil, err
		}
		shown, err := whole.Entries(log, indexes)
		if err != nil {
			return nil, err
		}
		return checkItems(chain, indexes, shown)
	})
}

// checkItems proves entries against the recovery that ends the chain.
func checkItems(chain *trust.Chain, indexes []uint64, shown []history.Logged) (items []history.Item, err error) {
	if len(shown) == 0 || len(shown) > len(indexes) {
		return nil, errors.New("it did not show the entries that were asked for")
	}
	for i, logged := range shown {
		if logged.Index != indexes[i] || logged.Quarantine == nil {
			return nil, fmt.Errorf("it did not show the verdict on entry %d", indexes[i])
		}
		item, err := logged.Check(chain, chain.Current().Number, chain.Current().Record.Head, history.Subject{})
		if err != nil {
			return nil, err
		}
		items = append(items, item)
	}
	return items, nil
}

func get(ctx context.Context, client *http.Client, url string, limit int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	inflating := *client
	inflating.Transport = gzhttp.Transport(client.Transport)
	body, err := fetch.Open(ctx, &inflating, url)
	if err == nil {
		defer body.Close()
		return io.ReadAll(io.LimitReader(body, limit)) // one that is cut short proves nothing
	}
	status := fetch.StatusOf(err)
	switch status {
	case 0:
		return nil, err
	case http.StatusServiceUnavailable, http.StatusTooManyRequests:
		return nil, errBusy
	}
	return nil, fmt.Errorf("it answered with status %d", status)
}
