// Package publishing gets vouches and the pieces of vouched bases to the mirrors, and says what those have.
// A mirror's word decides only what is sent to it. Any of them may hang, so none is waited for long once a quorum has answered.
package publishing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/mirror/basekeep"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/trust"
)

// grace is how long the other mirrors get once a quorum is done.
const grace = 2 * time.Second

// Mirrors are those of a chain's newest epoch.
type Mirrors struct {
	Chain *trust.Chain
	// Skip names those to leave out.
	Skip []string
	// Grace, unless 0, replaces the time that the others get once a quorum is done.
	Grace time.Duration
	// Unheard names those that have just let another question's grace run out. They are asked, and get none again.
	Unheard []string
}

func (m Mirrors) members() []trust.Cosigner {
	return slices.DeleteFunc(slices.Clone(m.Chain.Current().Config.Mirrors.Members), func(c trust.Cosigner) bool {
		return c.URL == "" || slices.Contains(m.Skip, c.Name)
	})
}

// quorum is the mirrors' own, or all that are not left out.
func (m Mirrors) quorum() int {
	return max(1, min(m.Chain.Current().Config.Mirrors.Quorum, len(m.members())))
}

// ask returns the replies of the mirrors that gave one, by name, and an error unless those are a quorum.
func ask[T any](ctx context.Context, m Mirrors, call func(context.Context, basestore.Remote) (T, error)) (map[string]T, error) {
	if len(m.members()) == 0 {
		return nil, errors.New("the registry has no mirror to keep bases: add one by an upkeep")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	poll := cosigners.Ask(ctx, m.members(), func(ctx context.Context, c trust.Cosigner) (T, error) {
		return call(ctx, basestore.Remote{URL: c.URL})
	})
	isQuorum := func() bool { return len(poll.Replies) >= m.quorum() }
	isAwaited := func(c trust.Cosigner) bool { return !poll.HasEnded(c.Name) && !slices.Contains(m.Unheard, c.Name) }
	poll.WaitUnless(func() bool { return isQuorum() && !slices.ContainsFunc(m.members(), isAwaited) }, isQuorum, cmp.Or(m.Grace, grace))
	if isQuorum() {
		return poll.Replies, nil
	}
	err := fmt.Errorf("only %d of the mirrors did, and it takes %d", len(poll.Replies), m.quorum())
	for _, name := range slices.Sorted(maps.Keys(poll.Errors)) {
		err = fmt.Errorf("%w; %s: %w", err, name, poll.Errors[name])
	}
	return poll.Replies, err
}

// Vouches returns the good signatures that the mirrors have. With an error, too few answered to be sure of all.
func (m Mirrors) Vouches(ctx context.Context) ([]*trust.Vouch, error) {
	replies, err := ask(ctx, m, func(ctx context.Context, r basestore.Remote) ([]*trust.Vouch, error) { return r.Vouches(ctx) })
	if err != nil {
		err = fmt.Errorf("asking the mirrors to show their vouches: %w", err)
	}
	return basekeep.Keepable(m.Chain, slices.Concat(slices.Collect(maps.Values(replies))...)), err
}

// Send gives vouches to the mirrors, and fails unless a quorum takes them. With none, it shows whether they would.
func (m Mirrors) Send(ctx context.Context, vouches []*trust.Vouch) error {
	_, err := ask(ctx, m, func(ctx context.Context, r basestore.Remote) (struct{}, error) {
		err := r.AddVouches(ctx, vouches...)
		if fetch.IsAbsent(err) {
			err = errors.New("it runs a release that keeps no bases: upgrade it")
		}
		return struct{}{}, err
	})
	if err != nil {
		return fmt.Errorf("asking the mirrors to take the vouches: %w", err)
	}
	return nil
}

// Supply is what the mirrors say that they have of one vouched base.
type Supply struct {
	// Mirrors names those that have every piece.
	Mirrors []string `json:"mirrors"`
	// Wanted says that too few have, though it is among the bases that they keep.
	Wanted bool `json:"wanted"`
}

// Supplies asks the mirrors about some vouched bases.
func (m Mirrors) Supplies(ctx context.Context, ids []trust.BaseID) (map[trust.BaseID]Supply, error) {
	type answer struct{ whole, thinned bool }
	replies, err := ask(ctx, m, func(ctx context.Context, r basestore.Remote) (answers []answer, _ error) {
		for _, id := range ids {
			whole, err := r.Holds(ctx, id)
			thinned := fetch.StatusOf(err) == http.StatusGone
			if err != nil && !thinned && !fetch.IsAbsent(err) {
				return nil, err
			}
			answers = append(answers, answer{whole, thinned})
		}
		return answers, nil
	})
	if err != nil {
		err = fmt.Errorf("asking the mirrors to say which pieces they have: %w", err)
	}
	supplies := map[trust.BaseID]Supply{}
	for i, id := range ids {
		s, content := Supply{Mirrors: []string{}}, 0
		for _, name := range slices.Sorted(maps.Keys(replies)) {
			a := replies[name][i]
			if a.whole {
				s.Mirrors = append(s.Mirrors, name)
			}
			if a.whole || a.thinned {
				content++
			}
		}
		s.Wanted = content < m.quorum()
		supplies[id] = s
	}
	return supplies, err
}
