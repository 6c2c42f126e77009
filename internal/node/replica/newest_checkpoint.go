package replica

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
)

const (
	newestPath    = "/replica/newest"
	newestTimeout = 500 * time.Millisecond
)

// A claim is a peer's newest checkpoint, with those of the records that lead to it which the asker may lack.
type claim struct {
	Note    *checkpoint.Signed `json:"note"`
	Records []*trust.Record    `json:"records"`
	// Later are the records beyond the checkpoint's epoch that the peer has heard of. They may retire keys.
	Later []*trust.Record `json:"later,omitempty"`
	// Serving means that the peer has made sure that it is not behind the witnesses.
	Serving bool `json:"serving,omitempty"`
	// Alone means that the peer answers no RDAP or WHOIS from this checkpoint, since its disk may be old.
	Alone bool `json:"alone,omitempty"`
}

// An offer is a verified claim, and the peer that made it, or 0.
type offer struct {
	cosigned
	from uint64
	// served is the size of the newest checkpoint that a serving peer showed, this or an older one, or else 0.
	served uint64
	// informed means that a peer which is not alone showed this checkpoint or an older one.
	informed bool
}

func (c *cosigned) number() checkpoint.Number {
	if c.note == nil {
		return checkpoint.Number{}
	}
	return trust.NumberOf(c.note.Checkpoint)
}

func (c *cosigned) claim() claim { return claim{Note: c.note, Records: c.chain.Records(1)} }

func (v *surveyor) verify(c claim, from uint64) (*offer, error) {
	if len(c.Later) > 0 { // first, since an informed offer lets the replica serve documents
		longer, _ := v.knownChain().Salvage(slices.Concat(c.Records, c.Later)...) // a bad record costs only its source
		v.heardOf.Hear(longer)
	}
	if c.Note == nil {
		return nil, errors.New("it has no checkpoint")
	}
	chain, _, err := v.known.Load().chain.Follow(c.Note, c.Records...)
	o := &offer{cosigned: cosigned{c.Note, chain}, from: from, informed: from != 0 && !c.Alone}
	if c.Serving {
		o.served = c.Note.Size
	}
	return o, err
}

// serveNewest takes the digests of the latest records that the asker has followed and has heard of, or fewer.
// Peers ask every second, and a record can have megabytes.
func (r *readiness) serveNewest(w http.ResponseWriter, req *http.Request) {
	var held, heard trust.Hash
	_, _ = io.ReadFull(req.Body, held[:]) // a short one is no record's
	_, _ = io.ReadFull(req.Body, heard[:])
	// These go before the checkpoint is read, so that they are of one no older.
	vouches, alone := r.health().Vouches, r.isAlone() || !r.serving.Load()
	known := r.known.Load()
	c := known.claim()
	c.Serving, c.Alone = vouches, alone
	for _, e := range known.chain.Epochs() {
		if e.Digest == held {
			c.Records = known.chain.Records(e.Number)
		}
	}
	if newest := r.newestChain(); newest.Current().Digest != heard {
		c.Later = newest.Records(known.chain.Current().Number)
	}
	writeJSON(w, c)
}

// newest returns the newest checkpoint that a peer shows, or hint if that is
// newer still. It is nil if there is neither.
func (v *surveyor) newest(ctx context.Context, hint *checkpoint.Signed) *offer {
	ctx, cancel := context.WithTimeout(ctx, v.group.Patience(newestTimeout))
	defer cancel()
	var mu sync.Mutex
	var best *offer
	var served uint64
	var informed bool
	consider := func(c claim, from uint64) {
		o, err := v.verify(c, from)
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			return
		}
		served, informed = max(served, o.served), informed || o.informed
		if best == nil || best.number().Less(o.number()) {
			best = o
		}
		best.served, best.informed = served, informed
	}
	var wg sync.WaitGroup
	held, heard := v.knownChain().Current().Digest, v.newestChain().Current().Digest
	for _, id := range v.group.Others() {
		wg.Go(func() {
			var c claim
			if reply, err := v.group.Client(id).Call(ctx, newestPath, slices.Concat(held[:], heard[:])); err == nil && bounded.JSON(reply, &c, nil) == nil {
				consider(c, id)
			}
		})
	}
	wg.Wait()
	consider(claim{Note: hint}, 0)
	return best
}

// newestAtMirrors returns the newest checkpoint that chain's mirrors show. If
// most replicas' disks have gone back in time, they still hold what was saved. A quorum of
// them may be behind too, so it waits for the others until one has reached the size saved.
func (v *surveyor) newestAtMirrors(ctx context.Context, chain *trust.Chain, saved uint64) *offer {
	ctx, done := v.limits.try(ctx, &v.limits.mirrors, newestTimeout)
	defer done(true)
	var mirrors []trust.Cosigner
	for _, url := range v.copies.sourceMirrors(chain) {
		mirrors = append(mirrors, trust.Cosigner{Name: url, URL: url})
	}
	poll := cosigners.Ask(ctx, mirrors, func(ctx context.Context, m trust.Cosigner) (*offer, error) {
		b, err := archive.NewRemote(m.URL, nil, v.web).Get(ctx, "/log/checkpoint", checkpoint.MaxNoteBytes)
		if err != nil {
			return nil, err
		}
		note, err := checkpoint.Parse(b)
		if err != nil {
			return nil, err
		}
		return v.verify(claim{Note: note, Records: chain.Records(1)}, 0)
	})
	newest := func() (best *offer) {
		for _, o := range poll.Replies {
			if best == nil || best.number().Less(o.number()) {
				best = o
			}
		}
		return best
	}
	poll.Wait(func() bool {
		o := newest()
		present := slices.DeleteFunc(v.copies.mirrorURLs(chain), func(url string) bool { return poll.Replies[url] == nil })
		return len(present) >= chain.Current().Config.Mirrors.Quorum && o != nil && o.note.Size >= saved
	}, cosigners.Grace)
	for url, err := range poll.Errors {
		v.log.Debug("a mirror showed no checkpoint", "mirror", url, "cause", err)
	}
	return newest()
}

func (v *surveyor) majorityAnswers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, v.group.Patience(surveyTimeout))
	defer cancel()
	answers := 1 // this replica's own
	enough := func() bool { return answers > v.group.Size()/2 }
	askOthers(ctx, v.group, newestPath, func(claim) bool {
		answers++
		return enough()
	})
	return enough()
}
