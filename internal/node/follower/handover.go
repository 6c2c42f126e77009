package follower

import (
	"context"
	"errors"
	"fmt"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/certificates"
	"meridian.example/cadastre/internal/store/statesync"
	"meridian.example/cadastre/state"
)

// A new follower can start from another's state, and so serve before it has read the log. The cosigners
// vouch only that the state was sealed. That no forgery is in it rests on the other follower's word.

// offeredState is what a statesync.Server hands to other followers.
func (b *backend) offeredState() (*state.State, []byte) {
	if v := b.View(); v != nil {
		return v.State, v.Checkpoint
	}
	return nil, nil
}

// handoverTries bounds how often the other follower may move on to a newer state during the transfer.
const handoverTries = 5

// startFrom takes the state of the follower at url. If that fails, the checker has none, and checks the whole log.
func (c *checker) startFrom(ctx context.Context, url string) {
	fetcher := state.NewFetcher(state.Empty())
	p, err := c.fetchState(ctx, url, fetcher)
	for try := 1; errors.Is(err, statesync.ErrMovedOn) && try < handoverTries; try++ {
		p, err = c.fetchState(ctx, url, fetcher)
	}
	if err != nil {
		c.log.Warn("cannot start from that follower's state", "follower", url, "cause", err)
		return
	}
	c.checked = api.Checked{ChangesFrom: p.number.Size, SealsFrom: p.number.Size}
	c.fetchVerdicts(ctx, p.chain)
	c.reach(p, nil)
}

func (c *checker) fetchState(ctx context.Context, url string, fetcher *state.Fetcher) (p position, _ error) {
	source := statesync.Source{URL: url, Client: c.upstreams.web}
	file, err := source.Offer(ctx)
	if err != nil {
		return p, err
	}
	note, err := checkpoint.Parse(file)
	if err != nil {
		return p, err
	}
	if p.cosigned, err = verified(certificates.Follow(ctx, c.archive.Chain(), url), note); err != nil {
		return p, err
	}
	if _, err := c.extendLog(ctx, &offer{cosigned: p.cosigned}); err != nil {
		return p, err
	}
	last, err := c.archive.Log.Entry(note.Size - 1)
	root, isSeal := entry.ParseSeal(last)
	if !isSeal {
		return p, errors.Join(fmt.Errorf("checkpoint %s does not end in a seal", p.number), err)
	}
	p.state, err = source.Fetch(ctx, fetcher, root)
	return p, err
}
