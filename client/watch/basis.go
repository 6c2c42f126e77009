package watch

import (
	"context"
	"fmt"
	"math"
	"strings"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/client/watch/internal/feed"
	"meridian.example/cadastre/client/watch/internal/filter"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// A Basis says on whose word a watch took a holder's past, where it did not read the whole log.
//
// The trustees who signed a base count the entries that name the holder, and list every invalid change.
// So none of those is left out, whatever the replicas and mirrors do. Later entries are all read.
type Basis struct {
	Holder entry.HolderID `json:"holder"`
	// Size is the base's, and Signers are the trustees of Epoch who vouched for it.
	Size    uint64   `json:"size"`
	Epoch   uint64   `json:"epoch"`
	Signers []string `json:"signers"`
	// Named is how many of its entries name the holder.
	Named uint64 `json:"named"`

	// The rest is what only a replica, or two mirrors, say is complete.

	// Unproven are other holders' valid changes at watched numbers that the holder did not hold, as after a sale, or a theft that nobody has ruled on.
	Unproven []Stretch `json:"unproven,omitempty"`
	// Assignments stands for the statuses that the import gave the holder's assignments, which can mark a change to a country.
	Assignments bool `json:"unproven_assignments,omitempty"`
	// Junk counts the malformed entries under older rules. None has any effect, but one may be a change of an unknown operation.
	Junk uint64 `json:"unproven_junk,omitempty"`
}

// A Stretch is some numbers, in the entries from First to before End.
type Stretch struct {
	Numbers number.Range `json:"numbers"`
	First   uint64       `json:"first"`
	End     uint64       `json:"end"`
}

// IsProven reports whether nothing rests on those nodes' word.
func (b Basis) IsProven() bool { return len(b.Unproven) == 0 && !b.Assignments && b.Junk == 0 }

// stretchesShown is how many String lists.
const stretchesShown = 10

func (b Basis) String() string {
	text := b.Vouched()
	if !b.IsProven() {
		text += "\nNOT PROVEN complete, since only the replicas or mirrors list them, unless you give --whole-log:"
	}
	for _, gap := range b.Gaps() {
		text += "\n  - " + gap
	}
	return text
}

// Vouched says what rests on the trustees' word.
func (b Basis) Vouched() string {
	return fmt.Sprintf("Of the first %d entries, %d name holder %s. The watch has them all, and every invalid change to its numbers, on the word of the trustees %s.",
		b.Size, b.Named, b.Holder.Short(), strings.Join(b.Signers, ", "))
}

// Gaps name what only the replicas or mirrors list.
func (b Basis) Gaps() (gaps []string) {
	add := func(format string, args ...any) { gaps = append(gaps, fmt.Sprintf(format, args...)) }
	for _, s := range b.Unproven[:min(len(b.Unproven), stretchesShown)] {
		add("other holders' valid changes to %s, which it did not hold in entries %d to %d", s.Numbers, s.First, s.End-1)
	}
	if more := len(b.Unproven) - stretchesShown; more > 0 {
		add("the same at %d more ranges, which cadastre watch --json lists", more)
	}
	if b.Assignments {
		add("its imported assignments, whose status can mark a change to a country for you to confirm")
	}
	if b.Junk > 0 {
		add("changes that the rules did not know, and that have no effect, among %d malformed entries", b.Junk)
	}
	return gaps
}

// NewestBase returns how many entries a watch from the first could take from a base, or 0. It goes by the client's newest checkpoint.
func NewestBase(ctx context.Context, c *client.Client, options Options) uint64 {
	source := feed.New(feed.Config{Client: c, Mirrors: options.Mirrors, TLS: options.TLS, Trouble: func(error) {}})
	defer source.Close()
	if vouched := source.Vouched(ctx, math.MaxUint64); len(vouched) > 0 {
		return vouched[0].Size
	}
	return 0
}

// usableBases returns those of at most some size that a feed may use.
func usableBases(ctx context.Context, source *feed.Feed, options *Options, most uint64) []trust.SignedBase {
	if options.WholeLog {
		return nil
	}
	return source.Vouched(ctx, most)
}

// abridge has the feed take what it can from one of those, and returns how many entries that spares.
// If it fails, the feed reads the whole log, which costs only time.
func abridge(ctx context.Context, source *feed.Feed, options *Options, vouched []trust.SignedBase, interests []feed.Interest) (spared uint64) {
	found, err := source.Abridge(ctx, vouched, interests)
	if err != nil && ctx.Err() == nil {
		options.Trouble(fmt.Errorf("the whole log is read, since no vouched base could be used: %w", err))
	}
	for i, f := range found {
		b := Basis{Holder: interests[i].Holder, Size: f.Size, Epoch: f.Epoch, Signers: f.Signers, Named: f.Named, Assignments: f.Assignments, Junk: f.Junk}
		for _, s := range f.Unproven {
			b.Unproven = append(b.Unproven, Stretch(s))
		}
		options.Rests(b)
		spared = b.Size
	}
	return spared
}

// abridge serves the members that start at the first entry. Any other goes on from the log itself, as an unbroken run would have.
// So does the pool, for which every allocation would be a stretch to search.
func (w *watcher) abridge(ctx context.Context) {
	var interests []feed.Interest
	most := uint64(math.MaxUint64)
	for _, m := range w.members {
		// A cut may take it back below the base, where the feed has only the others' entries. At any later cut the feed drops those.
		m.adopt(w.feed.Chain())
		if f := m.filter; m.next > 1 || f.Holder == entry.Pool || len(f.Numbers) > 0 {
			most = min(most, m.next)
			continue
		}
		interests = append(interests, feed.Interest{Holder: m.filter.Holder, End: math.MaxUint64, Assignments: true, Follow: func() func(feed.Entry) filter.Numbers {
			sieve := filter.NewSieve(m.filter)
			describer := sieve.Describer()
			return func(e feed.Entry) filter.Numbers {
				about := describer.Describe(e.Bytes)
				sieve.Keeps(&about)
				return sieve.Numbers()
			}
		}})
	}
	if len(interests) > 0 {
		abridge(ctx, w.feed, w.options, usableBases(ctx, w.feed, w.options, most), interests)
	}
}

// interestsOfPasts asks for others' changes only where a first watch would print them: after the last recovery, at numbers not signed away.
func interestsOfPasts(pasts map[entry.HolderID]*past, setAside map[uint64]*verdict.Verdict) (interests []feed.Interest) {
	for id, p := range pasts {
		in, h := feed.Interest{Holder: id}, p.holdings
		in.Follow = func() func(feed.Entry) filter.Numbers { return func(feed.Entry) filter.Numbers { return nil } }
		if p.isFirst {
			in.First, in.End = h.judged, h.end
			in.Follow = func() func(feed.Entry) filter.Numbers {
				trial := &past{holdings: newHoldingsBeforeWatch(id, h.chain, h.end)}
				only := map[entry.HolderID]*past{id: trial}
				return func(e feed.Entry) filter.Numbers {
					takeEntry(only, e, setAside[e.Index])
					return trial.holdings.numbers
				}
			}
		}
		interests = append(interests, in)
	}
	return interests
}
