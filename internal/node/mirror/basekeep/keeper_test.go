package basekeep

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/packing"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/internal/store/basestore/basetest"
	"meridian.example/cadastre/internal/testenv"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// A node is a keeper, and the rest of its mirror.
type node struct {
	*Keeper
	basestore.Remote
	t             *testing.T
	chain         atomic.Pointer[trust.Chain]
	free, oldUpTo atomic.Uint64
	peers         []basestore.Remote
	handler       http.Handler
}

func newNode(t *testing.T, chain *trust.Chain, name string) *node {
	n := &node{t: t}
	n.Remote = basestore.Remote{URL: "http://" + name, Client: &http.Client{Transport: n}}
	n.chain.Store(chain)
	n.free.Store(1 << 40)
	n.open(basestore.Folder(filepath.Join(t.TempDir(), "bases")))
	return n
}

func (n *node) open(folder basestore.Folder) {
	n.Keeper = Open(folder, Mirror{
		Chain: n.chain.Load, LogSize: func() uint64 { return 3*bases.Stride + 5 }, Log: slog.New(slog.DiscardHandler),
		Peers:   func() []basestore.Remote { return n.peers },
		OldUpTo: func(context.Context, *trust.Chain, []uint64) uint64 { return n.oldUpTo.Load() },
		Free:    func() (uint64, error) { return n.free.Load(), nil },
	})
	n.handler = n.Handler()
}

func (n *node) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	r = r.Clone(r.Context())
	if r.Body == nil {
		r.Body = http.NoBody
	}
	n.handler.ServeHTTP(w, r)
	return w.Result(), nil
}

func (n *node) must(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func (n *node) refuses(what string, status int, err error) {
	n.t.Helper()
	if fetch.StatusOf(err) != status {
		n.t.Errorf("%s: %v, and not status %d", what, err, status)
	}
}

// give sends a base, with a quorum's vouch.
func (n *node) give(size uint64) *bases.Base {
	n.t.Helper()
	from := basestore.Folder(n.t.TempDir())
	b := basetest.Make(n.t, from, size, 0)
	n.must(n.AddVouches(n.t.Context(), basetest.Vouch(n.chain.Load(), b.ID(), 0, 1, 2)))
	n.must(n.PutBase(n.t.Context(), b))
	for _, p := range b.Pieces {
		packed, err := from.Packed(p)
		n.must(errors.Join(err, n.PutPacked(n.t.Context(), p, packed)))
	}
	return b
}

func (n *node) serves(b *bases.Base) bool {
	_, err := n.Base(n.t.Context(), b.ID())
	for _, p := range b.Pieces {
		_, unread := n.Piece(n.t.Context(), p)
		err = errors.Join(err, unread)
	}
	return err == nil
}

// sizesSignedBy lists what the mirror shows of one trustee's.
func (n *node) sizesSignedBy(name string) (sizes []uint64) {
	vouches, err := n.Vouches(n.t.Context())
	n.must(err)
	for _, v := range basestore.Apart(vouches) {
		if v.Signatures[0].Key == tt.Key(name).Public() {
			sizes = append(sizes, v.Base.Size)
		}
	}
	return sizes
}

func founded(t *testing.T) *trust.Chain { return tt.Found(t, tt.Escrowing(4, 3)) }

func TestOnlyPresentTrusteesGoodSignaturesAreKept(t *testing.T) {
	chain := founded(t)
	n, id := newNode(t, chain, "a"), trust.BaseID{Size: 9}
	stranger, spoilt, otherRecord, otherRegistry, farAhead := basetest.Vouch(chain, id), basetest.Vouch(chain, id, 1), basetest.Vouch(chain, id), basetest.Vouch(chain, id), basetest.Vouch(chain, id)
	stranger.Sign(tt.Key("log-1"))
	spoilt.Signatures[0].Signature[0]++
	otherRecord.Record[0]++
	otherRegistry.Registry[0]++
	farAhead.Epoch += 2
	for name, v := range map[string]*trust.Vouch{
		"the log key": stranger, "a bad signature": spoilt, "another record": basetest.Sign(otherRecord, 1),
		"another registry": basetest.Sign(otherRegistry, 1), "a far epoch": basetest.Sign(farAhead, 1),
	} {
		n.refuses(name, http.StatusForbidden, n.AddVouches(t.Context(), v, basetest.Vouch(chain, id, 0)))
	}
	n.open(n.folder)
	if got, err := n.Vouches(t.Context()); err != nil || string(trust.MarshalVouches(got)) != string(basetest.Vouch(chain, id, 0).Marshal()) {
		t.Fatalf("after a restart it has %s, %v", trust.MarshalVouches(got), err)
	}
}

func TestAHostileTrusteeFillsOnlyItsOwnRoom(t *testing.T) {
	chain := founded(t)
	n := newNode(t, chain, "a")
	honest := []uint64{5, bases.Stride, 2 * bases.Stride, 3*bases.Stride + 1}
	for _, size := range honest {
		n.must(n.AddVouches(t.Context(), basetest.Vouch(chain, trust.BaseID{Size: size}, 0)))
	}
	var flood []*trust.Vouch
	for i := range uint64(60) {
		junk := trust.Hash{1, byte(i)}
		next := &trust.Vouch{Registry: chain.ID(), Epoch: 2, Record: junk, Base: trust.BaseID{Size: 1}}
		flood = append(flood, basetest.Sign(next, 3, 4), basetest.Vouch(chain, trust.BaseID{Size: 5, Digest: junk}, 3, 4),
			basetest.Vouch(chain, trust.BaseID{Size: (i + 1) * bases.Stride, Digest: junk}, 3, 4), basetest.Vouch(chain, trust.BaseID{Size: bases.Stride, Digest: junk}, 3, 4))
	}
	n.must(n.AddVouches(t.Context(), flood...))
	if got := n.sizesSignedBy("trustee-0"); !slices.Equal(got, honest) {
		t.Errorf("the honest trustee is left with %v", got)
	}
	const room = 2*5 + 2*3 + 2 // heads, multiples of the stride, drafts
	files, _ := os.ReadDir(filepath.Join(string(n.folder), "vouches"))
	if got := n.sizesSignedBy("trustee-4"); len(got) != room || len(files) != len(honest)+2*room {
		t.Errorf("a hostile key has %d vouches, and there are %d files", len(got), len(files))
	}
}

func TestAnOldVouchSentAgainDisplacesNoNewerOne(t *testing.T) {
	chain := founded(t)
	n := newNode(t, chain, "a")
	n.must(n.AddVouches(t.Context(), basetest.Vouch(chain, trust.BaseID{Size: 1}, 0, 1, 2)))
	for size := uint64(30); size > 1; size-- {
		n.must(n.AddVouches(t.Context(), basetest.Vouch(chain, trust.BaseID{Size: size}, 0)))
	}
	if got := n.sizesSignedBy("trustee-0"); !slices.Equal(got, []uint64{1, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30}) {
		t.Errorf("it keeps %v", got)
	}
}

func TestOnlyTheTruePiecesOfAVouchedBaseAreTaken(t *testing.T) {
	chain, ctx, from := founded(t), t.Context(), basestore.Folder(t.TempDir())
	n, b := newNode(t, chain, "a"), basetest.Make(t, from, 9, 0)
	p := b.Pieces[0]
	packed, err := from.Packed(p)
	n.must(err)
	n.must(n.AddVouches(ctx, basetest.Vouch(chain, b.ID(), 0, 1)))
	n.refuses("a description that two signed", http.StatusForbidden, n.PutBase(ctx, b))
	n.must(n.AddVouches(ctx, basetest.Vouch(chain, b.ID(), 2)))
	n.refuses("a piece before its description", http.StatusForbidden, n.PutPacked(ctx, p, packed))
	n.must(n.PutBase(ctx, b))
	n.refuses("other bytes", http.StatusBadRequest, n.PutPacked(ctx, p, packing.Pack(nil, make([]byte, p.Length))))
	n.refuses("a bomb behind the piece", http.StatusBadRequest, n.PutPacked(ctx, p, append(slices.Clone(packed), packing.Pack(nil, make([]byte, 16<<20))...)))
	n.refuses("a long body", http.StatusRequestEntityTooLarge, n.PutPacked(ctx, p, make([]byte, basestore.MaxPacked+1)))
	n.free.Store(leaveFree)
	n.refuses("with the disk nearly full", http.StatusInsufficientStorage, n.PutPacked(ctx, p, packed))
	if lacking, err := n.Lacks(ctx, b); err != nil || !slices.Equal(lacking, b.Pieces) {
		t.Fatalf("it lacks %v, %v", lacking, err)
	}

	n.free.Store(2 * leaveFree)
	skipped := "\x50\x2a\x4d\x18\x05\x00\x00\x00hello" // a frame that decoders pass over
	n.must(n.PutPacked(ctx, p, append(slices.Clone(packed), skipped...)))
	if stored, _ := os.ReadFile(n.folder.PiecePath(p.Hash)); !slices.Equal(stored, packed) {
		t.Errorf("it stores a stranger's bytes: %q", stored)
	}
	if lacking, err := n.Lacks(ctx, b); err != nil || !slices.Equal(lacking, b.Pieces[1:]) {
		t.Errorf("it lacks %v, %v", lacking, err)
	}
}

func TestAVouchForADraftCountsOnlyOnceThatVeryRecordOpens(t *testing.T) {
	chain, ctx, from := founded(t), t.Context(), basestore.Folder(t.TempDir())
	log := tt.NewLog(20, 20)
	draft, rival := tt.Recovery(chain.Current(), log.Tree(12)), tt.Recovery(chain.Current(), log.Tree(11))
	for opens, want := range map[*trust.Record][]uint64{draft: {12}, rival: nil} {
		n := newNode(t, chain, "a")
		before, head := n.give(9), basetest.Make(t, from, 12, 0)
		n.must(n.AddVouches(ctx, basetest.Sign(chain.Vouch(draft, head.ID()), 0, 1, 2)))
		n.must(n.PutBase(ctx, head))
		n.chain.Store(tt.Extend(t, chain, opens))
		n.must(n.thin(ctx))
		_, err := n.folder.Base(head.ID())
		if got := n.sizesSignedBy("trustee-0"); !slices.Equal(got, want) || (err == nil) != (want != nil) {
			t.Errorf("it has vouches for %v, and not %v; its description: %v", got, want, err)
		}
		if len(n.folder.Lacks(before)) != len(before.Pieces) {
			t.Error("it keeps a base that the new record does not list")
		}
	}
}

func TestMirrorsRefillEachOtherAndThinWithAge(t *testing.T) {
	testenv.Slow(t)
	const shared = "packed outside the bubble, since all tests share the coders' channels"
	if _, err := packing.Unpack(nil, packing.Pack(nil, []byte(shared)), len(shared)); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		chain := founded(t)
		a, b, hung := newNode(t, chain, "a"), newNode(t, chain, "b"), newNode(t, chain, "hung")
		hung.handler = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
		a.peers, b.peers = []basestore.Remote{hung.Remote, b.Remote}, []basestore.Remote{hung.Remote, a.Remote}
		first, second, third, newest := a.give(1024), a.give(1025), a.give(1026), a.give(9000)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go a.Run(ctx)
		go b.Run(ctx)
		allServed := func(when string, wait time.Duration, all ...*bases.Base) {
			t.Helper()
			time.Sleep(wait)
			synctest.Wait()
			for _, base := range all {
				if !a.serves(base) || !b.serves(base) {
					t.Errorf("%s, the base at %d is at a: %v, and at b: %v", when, base.Tree.Size, a.serves(base), b.serves(base))
				}
			}
		}
		allServed("at the start", 5*time.Second, first, second, third, newest)

		a.must(os.RemoveAll(string(b.folder)))
		allServed("once a folder is deleted", 2*time.Minute, first, second, third, newest)
		a.must(os.WriteFile(a.folder.PiecePath(newest.Pieces[0].Hash), []byte("rot"), 0o644))
		allServed("once a piece rots", checkEvery+5*time.Minute, newest)
		if stored, err := b.folder.Vouches(); len(stored) != 12 || err != nil {
			t.Errorf("the deleted folder has %d vouches again, %v", len(stored), err)
		}

		a.oldUpTo.Store(1026)
		allServed("once they are old", 2*thinEvery, first, third, newest)
		_, err := a.Lacks(ctx, second)
		a.refuses("a base that is thinned out", http.StatusGone, err)
		if len(a.folder.Lacks(second)) != len(second.Pieces) {
			t.Error("its pieces stay, or come back from a peer that has them")
		}
	})
}
