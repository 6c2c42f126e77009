package mirror

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// Feed returns a cosign.Options.Push that keeps a Pusher for each mirror. It
// calls supply for each push, and fills in Checkpoint, Term and Votes itself. Dial is
// as for cosign.NewClient.
func Feed(logKey *sig.PrivateKey, dial map[string]string, supply func() Round) func(context.Context, trust.Cosigner, gate.Term, *cosign.Round) ([]byte, error) {
	var pushers sync.Map
	return func(ctx context.Context, to trust.Cosigner, term gate.Term, round *cosign.Round) ([]byte, error) {
		stored, _ := pushers.LoadOrStore(to, newFeeder(to, logKey, dial))
		p, r := stored.(*feeder), supply()
		p.follow(r.Records)
		r.Checkpoint = round.Signed.Bytes()
		r.Term = term
		r.Votes, r.Earlier = round.Votes, round.EarlierNote
		r.Uploaded, r.AwaitsCopy, r.Followed = func() { round.Fed(to.Name) }, round.AwaitsCopy, round.Followed()
		return p.Push(ctx, r)
	}
}

// A feeder is a Pusher for a mirror whose URL is from a trust file, and so may be an address that nobody signed.
type feeder struct {
	*Pusher
	epochs int
	signed atomic.Pointer[trust.Config] // of the last of so many epochs
}

func newFeeder(to trust.Cosigner, logKey *sig.PrivateKey, dial map[string]string) *feeder {
	f := &feeder{Pusher: NewPusher(cmp.Or(dial[to.URL], to.URL), logKey, nil)}
	f.remote.For(to.Key) // or a lying mirror could pass our signed calls on to an honest one
	if challenge, ok := warmChallenges.Load(f.remote.URL); ok && logKey != nil {
		_ = f.remote.TakeChallenge(challenge.(string)) // A wrong or old one only costs the trip that it would have spared.
	}
	if dial[to.URL] == "" {
		f.remote.Under(f.signed.Load)
	}
	return f
}

func (f *feeder) follow(records [][]byte) {
	if len(records) <= f.epochs {
		return
	}
	if newest, err := trust.ParseRecord(records[len(records)-1]); err == nil {
		f.epochs = len(records)
		f.signed.Store(&newest.Config)
	}
}

// warmChallenges has each mirror's last challenge, by URL. Like patientClient's connections, they outlast a leadership.
var warmChallenges sync.Map

func warmChallenge(ctx context.Context, url string) {
	remote := archive.NewRemote(url, nil, patientClient)
	if challenge := remote.AskChallenge(ctx, addDocumentsPath); challenge != "" {
		warmChallenges.Store(remote.URL, challenge)
	}
}

// A Glimpse is what a mirror has of the open rounds.
type Glimpse struct {
	// Cosigned is the last checkpoint that it cosigned, unverified.
	Cosigned *checkpoint.Signed
	// Stores says that its log has the leaf that was asked about.
	Stores bool
}

// Look asks a mirror how far an epoch's log has got there, in one trip on the connections of [Warm]. It only reads, so it needs no leader.
func Look(ctx context.Context, dial map[string]string, m trust.Cosigner, origin string, index uint64, leaf checkpoint.Hash) (g Glimpse, _ error) {
	url := cmp.Or(dial[m.URL], m.URL) + "/" + witness.OriginHash(origin)
	var beside sync.WaitGroup
	beside.Go(func() { warmChallenge(ctx, cmp.Or(dial[m.URL], m.URL)) }) // A mirror that has restarted refuses the last.
	beside.Go(func() {
		theirs, err := tiles.NewClient(ctx, url, patientClient).Hashes(0, index, 1)
		g.Stores = err == nil && theirs[0] == leaf
	})
	note, err := tiles.NewClient(ctx, url, patientClient).Get("checkpoint", checkpoint.MaxNoteBytes)
	if err == nil {
		g.Cosigned, err = checkpoint.Parse(note)
	}
	beside.Wait()
	return g, err
}

// callsAtOnce is how many calls a leader may have open at a mirror: the four of an upload, and the two with the last round's votes.
const callsAtOnce = 6

// Warm opens as many connections to each mirror as a push uses at once, or keeps them open, and fetches a challenge. It does not wait.
func Warm(ctx context.Context, dial map[string]string, mirrors trust.Group) {
	const patience = 20 * time.Second
	for _, m := range mirrors.Members {
		for call := range callsAtOnce {
			go func() {
				ctx, cancel := context.WithTimeout(ctx, patience)
				defer cancel()
				if url := cmp.Or(dial[m.URL], m.URL); call == 0 {
					warmChallenge(ctx, url)
				} else {
					_, _ = archive.NewRemote(url, nil, patientClient).Get(ctx, "/healthz", 1<<10) // a push reports failures
				}
			}()
		}
	}
}
