package mailbox

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

var (
	// ErrTooLarge means that a letter is over its role's limit, so that its files must go by hand.
	ErrTooLarge = errors.New("it is too large for the mailbox")
	// ErrNoMirrors means that the trust file has no mirror's address.
	ErrNoMirrors = errors.New("the registry has no mirrors, and so no mailbox")
	// ErrReplaced means that a later Post, or Close, came before a quorum had the letter.
	ErrReplaced = errors.New("the letter was withdrawn")
)

// A Box is one pass's use of the mailbox, at all of its epoch's mirrors. It is safe for concurrent use.
type Box struct {
	chain   *trust.Chain
	pass    Pass
	deputy  *sig.PrivateKey
	client  *http.Client
	mirrors []*remote

	mu       sync.Mutex
	lastSent int64
	withdraw context.CancelFunc
}

// Open signs a pass for a new deputy, and returns its Box for the chain's newest epoch. It makes no call.
func Open(chain *trust.Chain, role Role, key *sig.PrivateKey) (*Box, error) {
	deputy := sig.GenerateKey()
	pass := NewPass(chain, role, key.Public(), deputy.Public())
	if err := pass.Sign(key); err != nil {
		return nil, err
	}
	return OpenWith(chain, pass, deputy)
}

// OpenWith is Open for a pass that was signed elsewhere.
func OpenWith(chain *trust.Chain, pass Pass, deputy *sig.PrivateKey) (*Box, error) {
	return openOn(direct.New(direct.Options{Connect: direct.SlowestConnect, IdlePerHost: 4, UseProxy: true}), chain, pass, deputy)
}

func openOn(client *http.Client, chain *trust.Chain, pass Pass, deputy *sig.PrivateKey) (*Box, error) {
	e := chain.Current()
	switch {
	case pass.Epoch != e.Origin:
		return nil, fmt.Errorf("the mailbox pass is not for epoch %d of this registry", e.Number)
	case !pass.Signed() || pass.Deputy != deputy.Public():
		return nil, errors.New("the mailbox pass is not signed, or was made for another directory")
	case pass.Role == Trustee && !pass.slot().isNamed(chain):
		return nil, fmt.Errorf("the key %s is no trustee's in epoch %d", pass.From, e.Number)
	}
	b := &Box{chain: chain, pass: pass, deputy: deputy, client: client, withdraw: func() {}}
	for _, m := range e.Config.Mirrors.Members {
		if m.URL != "" {
			b.mirrors = append(b.mirrors, &remote{m, client, &b.pass, deputy})
		}
	}
	if len(b.mirrors) == 0 {
		return nil, ErrNoMirrors
	}
	return b, nil
}

func (b *Box) quorum() int { return b.chain.Current().Config.Mirrors.Quorum }

// Post replaces the letter in the pass's slot. It returns once a quorum of mirrors has it, or once too many have failed, with
// the reason of each. Either way the others are tried until the next Post or Close, even after ctx has ended.
func (b *Box) Post(ctx context.Context, body []byte) error {
	if limit := b.pass.Role.MaxBody(); len(body) > limit {
		return fmt.Errorf("%w: %d bytes, and the limit is %d", ErrTooLarge, len(body), limit)
	}
	sending, withdraw := context.WithCancel(context.WithoutCancel(ctx))
	b.mu.Lock()
	b.withdraw()
	b.lastSent, b.withdraw = max(b.lastSent+1, time.Now().UnixNano()), withdraw
	letter := &item{seal(b.pass, b.deputy, b.lastSent, body), slices.Clone(body)}
	b.mu.Unlock()

	firstTries := make(chan error, len(b.mirrors))
	for _, m := range b.mirrors {
		go func() {
			err := m.post(sending, letter)
			firstTries <- err
			for pauses := retry.Doubling(250*time.Millisecond, 15*time.Second); err != nil && pauses.Wait(sending); {
				err = m.post(sending, letter)
			}
		}()
	}
	var failures []error
	for stored := 0; stored < b.quorum(); {
		if len(b.mirrors)-len(failures) < b.quorum() {
			return fmt.Errorf("a letter needs %d mirrors, and too few took it: %w", b.quorum(), errors.Join(failures...))
		}
		select {
		case err := <-firstTries:
			switch {
			case err == nil:
				stored++
			case sending.Err() != nil:
				return ErrReplaced
			default:
				failures = append(failures, err)
			}
		case <-ctx.Done():
			return errors.Join(append(failures, context.Cause(ctx))...)
		}
	}
	return nil
}

// Close ends the tries to post the last letter. That stays in its slot.
func (b *Box) Close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.withdraw()
	b.client.CloseIdleConnections()
}
