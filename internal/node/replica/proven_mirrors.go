package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/recipient"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
)

// unproven returns the mirrors whose addresses nobody has signed or vouched for, and that have not proved their keys there.
func (c *copyList) unproven(chain *trust.Chain) []trust.Cosigner {
	epoch := chain.Current()
	return slices.DeleteFunc(slices.Clone(epoch.Config.Mirrors.Members), func(m trust.Cosigner) bool {
		proven, _ := c.proven.Load(m)
		return proven == true || c.dial[m.URL] != "" || slices.Contains(epoch.Record.Config.Mirrors.Members, m)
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

// markUnproven corrects the status of mirrors that give no proof. They cosign rounds without documents, and so look well.
func (c *copyList) markUnproven(mirrors []api.Cosigner) {
	for _, m := range c.unproven(c.line.Load().tip().chain) {
		i := slices.IndexFunc(mirrors, func(shown api.Cosigner) bool { return shown.Name == m.Name && shown.Signing })
		if _, answered := c.proven.Load(m); answered && i >= 0 {
			mirrors[i].Signing, mirrors[i].Error = false, "it can be sent no documents: upgrade it, and restart it with its new URL in its own trust file"
		}
	}
}

// seekProofs asks the unproven mirrors until each has given its proof.
func (c *copyList) seekProofs(ctx context.Context) {
	for pause := time.Duration(0); sleep.For(ctx, pause); pause = retryPause {
		if chain := c.line.Load().tip().chain; len(c.unproven(chain)) > 0 {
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
		if answer.Err == nil || errors.Is(answer.Err, recipient.ErrUnproven) || fetch.IsAbsent(answer.Err) {
			c.proven.Store(answer.From, answer.Err == nil)
		}
	}
}
