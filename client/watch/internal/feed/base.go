package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/client/watch/internal/filter"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

const (
	// vouchesWithin is how long the mirrors get to show their vouches. One that is silent must not hold up an alarm.
	vouchesWithin = 5 * time.Second
	// nextMirrorAfter lets a piece cross a slow link before another mirror is asked for it too.
	nextMirrorAfter = 5 * time.Second
	// mostBases is how many are tried, since each failure may have waited for every mirror.
	mostBases = 4
)

var errUnsupplied = errors.New("no mirror supplied it")

// A base is one that a quorum of trustees vouched for, and that is proven to begin the feed's log.
type base struct {
	*bases.Base
	signed  trust.SignedBase
	counts  bases.Counts
	mirrors *baseMirrors
}

// Vouched returns the bases of at most some size that no later record reaches, the newest first. It is for a new feed.
func (f *Feed) Vouched(ctx context.Context, most uint64) (usable []trust.SignedBase) {
	head := f.required
	if head == nil {
		return nil
	}
	chain, vouches := f.askForVouches(ctx)
	records := bases.RecordsOf(chain, nil)
	for _, known := range slices.Backward(chain.Bases(vouches, trust.NewestByCheckpoint(head, time.Now()), rules.Ruling{})) {
		if known.Vouched && known.Size <= min(most, head.Tree.Size) && records.LastTakenIn(known.Size) <= known.Epoch {
			usable = append(usable, known.SignedBase)
		}
	}
	return usable[:min(len(usable), mostBases)]
}

// askForVouches also returns the longest chain that any mirror has. The feed's own is a replica's choice, and a mirror shows a closed
// epoch's checkpoint until the next has a leader. The next record may have retired those who vouch, or dropped their base.
func (f *Feed) askForVouches(ctx context.Context) (longest *trust.Chain, vouches []*trust.Vouch) {
	asking, cancel := context.WithTimeout(ctx, vouchesWithin)
	defer cancel()
	type shown struct {
		chain   *trust.Chain
		vouches []*trust.Vouch
	}
	known, client := f.Chain(), cosign.NewClientOver(f.reader.http)
	longest = known
	mirrors, heard := f.Mirrors(), 0
	for answer := range fetch.AtOnce(asking, mirrors, func(ctx context.Context, url string) (s shown, err error) {
		if statements, err := client.Statements(ctx, trust.Cosigner{Name: url, URL: url}, known); err == nil {
			s.chain, _ = known.Salvage(statements.Records...) // a bad record costs only its source
		}
		s.vouches, err = basestore.Remote{URL: url, Client: f.reader.http}.Vouches(ctx)
		return s, err
	}) {
		vouches = append(vouches, answer.Value.vouches...) // One that fails has none.
		if chain := answer.Value.chain; chain != nil {
			if heard++; chain.Current().Number > longest.Current().Number {
				longest = chain
			}
		}
	}
	if heard == len(mirrors) || len(vouches) == 0 {
		return longest, vouches
	}
	// An epoch can open on the silent mirror and a liar. It cannot open without the witnesses.
	asking, cancel = context.WithTimeout(ctx, vouchesWithin)
	defer cancel()
	longest, _, err := cosigners.LearnPromptly(asking, client, longest, nil)
	if err != nil {
		return longest, nil
	}
	return longest, vouches
}

// openBase returns a vouched base with its counts.
func (f *Feed) openBase(ctx context.Context, signed trust.SignedBase, head *trust.Verified) (b *base, err error) {
	b = &base{signed: signed, mirrors: new(baseMirrors)}
	for _, url := range f.Mirrors() {
		b.mirrors.remotes = append(b.mirrors.remotes, basestore.Remote{URL: url, Client: f.reader.http})
	}
	b.Base, err = fromAny(ctx, b.mirrors, func(ctx context.Context, r basestore.Remote) (*bases.Base, error) { return r.Base(ctx, signed.BaseID) })
	if err != nil {
		return nil, err
	}
	if err := bases.RecordsOf(f.Chain(), nil).Check(b.Base); err != nil {
		return nil, err
	}
	if _, _, err := f.Read(ctx, filter.Sieve{}, b.Tree.Size, b.Tree.Size, head); err != nil {
		return nil, err
	}
	if edge := f.reader.edge; edge.Size() != b.Tree.Size || edge.Root() != b.Tree.Root {
		return nil, errors.New("it is of a history that the cosigned checkpoint does not contain")
	}
	if b.counts, err = b.ReadCounts(ctx, b.mirrors.piece); err != nil {
		return nil, err
	}
	return b, nil
}

// baseMirrors may have a base's description and pieces.
type baseMirrors struct {
	remotes []basestore.Remote
	turns   fetch.Turns
	// one lets a single piece at a time cross the member's link, so that an honest mirror does not seem slow.
	one sync.Mutex
}

// piece implements bases.Fetch.
func (m *baseMirrors) piece(ctx context.Context, p bases.Piece) ([]byte, error) {
	m.one.Lock()
	defer m.one.Unlock()
	return fromAny(ctx, m, func(ctx context.Context, r basestore.Remote) ([]byte, error) { return r.Piece(ctx, p) })
}

func fromAny[T any](ctx context.Context, m *baseMirrors, get func(context.Context, basestore.Remote) (T, error)) (none T, failures error) {
	type answer struct {
		value T
		url   string
		err   error
	}
	for a := range fetch.InTurn(ctx, &m.turns, nextMirrorAfter, m.remotes, func(ctx context.Context, r basestore.Remote) answer {
		value, err := get(ctx, r)
		return answer{value, r.URL, err}
	}) {
		if a.err == nil {
			return a.value, nil
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", a.url, a.err))
	}
	return none, errors.Join(errUnsupplied, failures, ctx.Err())
}
