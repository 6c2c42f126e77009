package archive

import (
	"cmp"
	"context"
	"slices"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// documentTurn is how long a peer has to send a document before the next is asked too.
const documentTurn = time.Second

// ownDocument returns a document from this disk.
func (a *Archive) ownDocument(k document.Key) ([]byte, error) {
	data, err := a.Documents.Get(k)
	if err != nil {
		a.reportLack(k)
	}
	return data, err
}

// reportLack has Maintain fetch a document that is not here, if it should be. The log
// decides that, since damage can leave no trace of the document in its pack.
func (a *Archive) reportLack(k document.Key) (reported bool) {
	if a.Documents.Erased(k) {
		return false
	}
	entries, err := a.Log.Local().Read(k.Index, 1, new(segment.Buffer))
	if err != nil || !slices.Contains(document.Needed(nil, k.Index, entries[0]), k) || a.excused(k) {
		return false
	}
	a.reportDamage(k.Index / segment.Size)
	return true
}

// excused reports whether the archive is whole without a document that no copy gives it.
func (a *Archive) excused(k document.Key) bool { return a.erasures != nil && a.erasures.Excuses(k) }

// Document is DocumentUntil the archive is closed.
func (a *Archive) Document(k document.Key) ([]byte, error) { return a.DocumentUntil(a.ctx, k) }

// DocumentUntil returns a document from here or, unless it was erased, from another
// copy. If no copy has given it when ctx ends, the error wraps document.ErrNotHeld.
func (a *Archive) DocumentUntil(ctx context.Context, k document.Key) ([]byte, error) {
	data, err := a.ownDocument(k)
	if err == nil || a.Documents.Erased(k) {
		return data, err
	}
	directories, peers := a.others.list()
	for _, c := range directories {
		if data, err := c.documents.Get(k); err == nil {
			return data, nil
		}
	}
	if a.soughtInVain(k) { // A copy that was away may have it, but a silent one is not worth waiting out.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(len(peers)+1)*documentTurn)
		defer cancel()
	}
	type reply struct {
		data []byte
		err  error
	}
	transfer := fetch.Transfer{Look: documentTurn, Worth: entry.MaxDocument, Turns: &a.documentTurns}
	for r := range fetch.OneWay(ctx, transfer, peers, func(ctx context.Context, p *Remote) reply {
		data, err := remoteDocuments{ctx, p}.Get(k)
		return reply{data, err}
	}) {
		if r.err == nil {
			return r.data, nil
		}
	}
	return nil, err
}

// GatherDocuments is Document for all those of some entries, with one request to a
// copy for them all. It shows visit those that it finds, and may reorder keys.
func (a *Archive) GatherDocuments(ctx context.Context, keys []document.Key, visit func(document.Key, []byte)) error {
	keys = document.Sorted(keys)
	found, err := a.heldDocuments(keys, visit)
	for i, k := range keys {
		if !found[i] && a.reportLack(k) {
			break // the check finds the others
		}
	}
	if err == nil {
		a.findDocuments(ctx, keys, found, visit)
	}
	return cmp.Or(err, ctx.Err())
}

// LookUpDocuments is GatherDocuments for entries that may be few, and not worth a scan of their pack.
// Each copy sends all that it has of a stretch, however slow its link, so only the stretches that are lacking are asked for.
func (a *Archive) LookUpDocuments(ctx context.Context, keys []document.Key, visit func(document.Key, []byte)) error {
	const widestGap = 8 << 10 // more bytes between two stretches cost more than another request
	type stretch struct{ first, end int }
	var lacking []stretch
	keys = document.Sorted(keys)
	found := make([]bool, len(keys))
	for i, gap := 0, 0; i < len(keys) && ctx.Err() == nil; i++ {
		data, err := a.ownDocument(keys[i])
		if err == nil {
			visit(keys[i], data)
		}
		if found[i] = err == nil || a.Documents.Erased(keys[i]) || a.soughtInVain(keys[i]); found[i] {
			gap += document.FrameHead + len(data)
			continue
		}
		if len(lacking) == 0 || gap > widestGap {
			lacking = append(lacking, stretch{first: i})
		}
		lacking[len(lacking)-1].end, gap = i+1, 0
	}
	for _, s := range lacking {
		if ctx.Err() == nil {
			a.findDocuments(ctx, keys[s.first:s.end], found[s.first:s.end], visit)
		}
	}
	return ctx.Err()
}

// soughtInVain reports whether Maintain has asked the copies for a document that is not here, and does without it.
// That may have been before the last start.
func (a *Archive) soughtInVain(k document.Key) bool { return a.excused(k) && k.Index < a.vouchesFor() }

// heldDocuments marks those of the Sorted keys that are here or were erased.
func (a *Archive) heldDocuments(keys []document.Key, visit func(document.Key, []byte)) ([]bool, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	found := make([]bool, len(keys))
	matcher := document.Matcher{Keys: keys}
	for i, k := range keys {
		found[i] = a.Documents.Erased(k)
	}
	return found, a.Documents.Scan(keys[0].Index, keys[len(keys)-1].Index+1, func(k document.Key, data []byte) {
		if i, ok := matcher.Find(k); ok && !found[i] {
			found[i] = true
			visit(k, data)
		}
	})
}

// findDocuments looks in the other copies for those that are not found. It reports whether the copies are heard out on the rest.
func (a *Archive) findDocuments(ctx context.Context, keys []document.Key, found []bool, visit func(document.Key, []byte)) (heardOut bool) {
	copies := a.others.documents()
	answers := copies.Find(ctx, keys, found, visit)
	for _, answer := range answers {
		if answer.Err != nil && ctx.Err() == nil {
			a.opts.Logger.Warn("a copy did not give its documents", "segment", keys[0].Index/segment.Size, "error", answer.Err)
			if a.opts.Unread != nil {
				a.opts.Unread(answer.Err)
			}
		}
	}
	fillingFrom := a.filling.from()
	for i, k := range keys {
		if !found[i] && !a.heardOut(copies, answers, k.Index, k.Index >= fillingFrom) {
			return false
		}
	}
	return true
}
