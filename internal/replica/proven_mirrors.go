package replica

import (
	"context"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/fetch"
	"meridian.example/cadastre/internal/recipient"
	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/trust"
)

// unproven returns the mirrors whose addresses nobody has signed or vouched for, and that have not proved their keys there.
func (c *copyList) unproven(chain *trust.Chain) []trust.Cosigner {
	epoch := chain.Current()
	return slices.DeleteFunc(slices.Clone(epoch.Config.Mirrors.Members), func(m trust.Cosigner) bool {
		_, proven := c.proven.Load(m)
		return proven || c.dial[m.URL] != "" || slices.Contains(epoch.Record.Config.Mirrors.Members, m)
	})
}

// checkProven fails unless a quorum of mirrors may be sent documents.
func (c *copyList) checkProven(chain *trust.Chain) error {
	mirrors, unproven := chain.Current().Config.Mirrors, c.unproven(chain)
	if len(mirrors.Members)-len(unproven) >= mirrors.Quorum {
		return nil
	}
	return fmt.Errorf("no document is taken for now, since too few mirrors have proved their keys at their new addresses: "+
		"the operators must start or upgrade %s, with its address in its own trust file", unproven[0].Name)
}

// seekProofs asks the unproven mirrors for as long as they are too many.
func (c *copyList) seekProofs(ctx context.Context) {
	for pause := time.Duration(0); sleep.For(ctx, pause); pause = retryPause {
		if chain := c.line.Load().tip().chain; c.checkProven(chain) != nil {
			c.askForProofs(ctx, chain)
		}
	}
}

func (c *copyList) askForProofs(ctx context.Context, chain *trust.Chain) {
	ctx, cancel := context.WithTimeout(ctx, longestLimit)
	defer cancel()
	ask := func(ctx context.Context, m trust.Cosigner) (any, error) {
		return nil, new(recipient.Pass).Check(ctx, &chain.Current().Record.Config, m.URL, func(ctx context.Context, path string) ([]byte, error) {
			return archive.NewRemote(m.URL, nil, c.web).Get(ctx, path, recipient.MaxProof)
		})
	}
	for answer := range fetch.AtOnce(ctx, c.unproven(chain), ask) {
		if answer.Err == nil {
			c.proven.Store(answer.From, true)
		}
	}
}
