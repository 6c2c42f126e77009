package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/store/archive/excerpt"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/trust"
)

func TestAMirrorGivesExcerptsOfItsSavedTreeAndOfNoOther(t *testing.T) {
	f := setUp(t)
	holder := entry.HolderID{1}
	sale := (&entry.Change{Op: &entry.Transfer{From: holder, To: entry.Pool, Range: number.Single(number.ASN, number.From64(64496))}}).Bytes()
	f.save([]byte("junk"), sale)
	saved := f.tree(f.leader.Log.Size())
	f.save([]byte("the mirror has yet to hear that this is saved"))

	ask := func(tree checkpoint.Tree, query string) (excerpt.Part, error) {
		all := excerpt.Span{End: tree.Size}
		q := excerpt.Request{Size: tree.Size, Left: excerpt.Left{all}, Wants: []excerpt.Want{{Subject: history.Subject{Holder: holder}, Span: all}}}
		reply, err := fetch.Post(t.Context(), http.DefaultClient, fmt.Sprintf("%s%s?root=%s%s", f.url, api.PathExcerpt, entry.Hash(tree.Root), query), bytes.NewReader(q.Bytes()))
		if err != nil {
			return excerpt.Part{}, err
		}
		defer reply.Close()
		return excerpt.ReadPart(reply, tree)
	}
	for query, want := range map[string]excerpt.Entry{"": {Index: saved.Size - 1, Bytes: sale}, "&indexes": {Index: saved.Size - 1}} {
		if part, err := ask(saved, query); err != nil || !reflect.DeepEqual(part.Entries, []excerpt.Entry{want}) {
			t.Errorf("with %q it gives %v, %v", query, part, err)
		}
	}
	for _, tree := range []checkpoint.Tree{{Size: saved.Size}, f.tree(saved.Size + 1), {Size: 1 << 40}} {
		if _, err := ask(tree, ""); fetch.StatusOf(err) != http.StatusUnprocessableEntity {
			t.Errorf("for the tree %v: %v", tree, err)
		}
	}
}

// An idleRider takes none of its excerpt, until it is let go.
type idleRider struct {
	*httptest.ResponseRecorder
	answered chan<- int
	letGo    <-chan struct{}
}

func (w idleRider) SetWriteDeadline(time.Time) error { return nil }

func (w idleRider) Write([]byte) (int, error) {
	if w.answered <- w.Code; w.Code == http.StatusOK {
		<-w.letGo
	}
	return 0, io.ErrClosedPipe
}

// idleRiders returns a function that asks for an excerpt, from a socket and through any hops, and takes none of it until ctx ends.
func idleRiders(t *testing.T) (ask func(ctx context.Context, from string, hops ...string) (int, http.Header), riders *sync.WaitGroup) {
	f := setUp(t)
	f.save(logtest.Tiny(0, 0, 10)...)
	tree := f.tree(f.leader.Log.Size())
	f.save([]byte("that is saved"))
	body := (&excerpt.Request{Size: tree.Size}).Bytes() // for nothing, so that the reply comes at once
	riders = new(sync.WaitGroup)
	t.Cleanup(riders.Wait)
	return func(ctx context.Context, from string, hops ...string) (int, http.Header) {
		answered := make(chan int, 1)
		w := idleRider{httptest.NewRecorder(), answered, ctx.Done()}
		r := httptest.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprintf("%s?root=%s", api.PathExcerpt, entry.Hash(tree.Root)), bytes.NewReader(body))
		r.RemoteAddr, r.Header["X-Forwarded-For"] = from, hops
		riders.Go(func() { (*f.handler.Load()).ServeHTTP(w, r) })
		return await(t, answered), w.Header()
	}, riders
}

func TestOneCallerBehindAProxyLeavesPlacesForTheOthers(t *testing.T) {
	ask, _ := idleRiders(t)
	const proxy = "127.0.0.1:1"
	places := 0
	for i := range witness.MaxLongCalls {
		if status, _ := ask(t.Context(), proxy, fmt.Sprintf("10.0.%d.%d, 192.0.2.1", i/256, i%256)); status == http.StatusOK { // it makes the first hop up
			places++
		}
	}
	if status, _ := ask(t.Context(), proxy, "192.0.2.2"); status != http.StatusOK || places != witness.MaxProxiedCalls {
		t.Errorf("a stranger has %d places, and a member behind the same proxy gets %d", places, status)
	}
}

func TestIdleReadersBehindAProxyTakeNeitherTheLeadersConnectionsNorTheProxysDisk(t *testing.T) {
	ask, riders := idleRiders(t)
	const proxy = "192.0.2.1:1"
	ctx, letGo := context.WithCancel(t.Context())
	defer letGo()
	for range witness.MaxLongCalls {
		if status, _ := ask(ctx, proxy); status != http.StatusOK {
			t.Fatalf("a reader got %d", status)
		}
	}
	if status, header := ask(ctx, proxy); status != http.StatusTooManyRequests || header.Get("Connection") != "close" {
		t.Errorf("one reader too many got %d, with %v", status, header)
	}
	if status, header := ask(ctx, "192.0.2.2:1"); status != http.StatusOK || header.Get("X-Accel-Buffering") != "no" {
		t.Errorf("a reader at another address got %d, with %v", status, header)
	}
	letGo()
	riders.Wait()
	if status, _ := ask(ctx, proxy); status != http.StatusOK {
		t.Errorf("once the others have gone, a reader gets %d", status)
	}
}

func TestAMirrorGivesExcerptsAroundAHoleAndNoneOfABranchThatItLeft(t *testing.T) {
	t.Parallel()
	holder := entry.HolderID{1}
	sale := (&entry.Change{Op: &entry.Transfer{From: holder, To: entry.Pool, Range: number.Single(number.ASN, number.From64(64496))}}).Bytes()
	entries := slices.Repeat([][]byte{sale}, 600)
	f := setUp(t)
	ask := func(tree checkpoint.Tree) (found []uint64, _ error) {
		all := excerpt.Span{End: tree.Size}
		q := excerpt.Request{Size: tree.Size, Left: excerpt.Left{all}, Wants: []excerpt.Want{{Subject: history.Subject{Holder: holder}, Span: all}}}
		reply, err := fetch.Post(t.Context(), http.DefaultClient, fmt.Sprintf("%s%s?root=%s", f.url, api.PathExcerpt, entry.Hash(tree.Root)), bytes.NewReader(q.Bytes()))
		if err != nil {
			return nil, err
		}
		defer reply.Close()
		for len(q.Left) > 0 {
			part, err := excerpt.ReadPart(reply, tree)
			if err != nil || !q.Left.Remove(part.Span) {
				return found, errors.Join(err, fmt.Errorf("%v is left", q.Left))
			}
			for _, e := range part.Entries {
				found = append(found, e.Index)
			}
		}
		return found, nil
	}
	f.save(entries[:1]...)
	must(t, f.leader.Log.Append(entries[1:]))
	f.recoverAt(600, trust.Hole{First: 8, End: 16, Hash: logtest.Root(entries[8:16])}, trust.Hole{First: 256, End: 512, Hash: logtest.Root(entries[256:512])})
	f.save([]byte("the record"))
	f.save([]byte("more"))
	if found, err := ask(f.tree(600)); err != nil || len(found) != 600-8-256 {
		t.Errorf("around the holes it gives %d entries: %v", len(found), err)
	}

	f = setUp(t)
	f.save(entries[:20]...)
	f.save()
	left := f.tree(20)
	f.recoverAt(10)
	f.save(slices.Repeat([][]byte{[]byte("the new epoch")}, 20)...)
	f.save([]byte("more"))
	if _, err := ask(left); fetch.StatusOf(err) != http.StatusUnprocessableEntity {
		t.Errorf("for the branch that was given up: %v", err)
	}
	if found, err := ask(f.tree(20)); err != nil || len(found) != 10 {
		t.Errorf("of the new branch it gives %v: %v", found, err)
	}
}
