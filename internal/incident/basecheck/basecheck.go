// Package basecheck compares the vouched bases with a replay from the first entry, and names any that is false.
//
// Making a base costs as much as building a state, and far more once a replay has passed it. So a directory notes what its replays gave.
package basecheck

import (
	"context"
	"errors"
	"slices"
	"time"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/coldstart"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// A Head is the log that is replayed.
type Head interface {
	Size() uint64
	RootAt(size uint64) (checkpoint.Hash, bool)
}

// A Check is that of one replay, which must rest on no base. One goroutine uses it at a time.
type Check struct {
	Chain *trust.Chain
	Head  Head
	// End is the size of the longest base that the replay can give. A draft ruling, a cut or a missing entry brings it forward.
	End uint64
	// Finder knows the vouches so far, and gives descriptions.
	Finder *coldstart.Finder
	// InUse, if set, leaves out all but the base at which trustees would start under this ruling, unless that is false.
	InUse *rules.Ruling
	// Dir keeps the notes, unless it is "".
	Dir string
	Log *progress.Log

	notes []note
	// asked is closed once gathered is set, and is nil once those are heard.
	asked    chan struct{}
	gathered []*trust.Vouch
	since    time.Time
}

// NewFinder returns one that has looked in the sources' folders. Whether the chain's last epoch is the newest does not matter
// here: no vouch is believed, and whoever signed a false one did so at whatever time.
func NewFinder(chain *trust.Chain, dir string, sources provenlog.Sources) *coldstart.Finder {
	finder := new(coldstart.Finder)
	finder.Learn(chain, true)
	finder.Look(dir, sources)
	return finder
}

// Ask starts to gather more vouches. The caller must stop that.
func (c *Check) Ask(ctx context.Context, gather func(context.Context) []*trust.Vouch) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	asked := make(chan struct{})
	c.asked, c.since = asked, time.Now()
	go func() {
		defer close(asked)
		c.gathered = gather(ctx)
	}()
	return func() {
		cancel()
		<-asked
	}
}

// Hear takes what Ask has gathered, and waits for it until so long after it was called.
func (c *Check) Hear(patience time.Duration) {
	if c.asked == nil {
		return
	}
	select {
	case <-c.asked:
	case <-time.After(time.Until(c.since.Add(patience))):
	}
	select { // again, since both may have been ready
	case <-c.asked:
		c.Finder.Add(c.gathered)
		c.asked = nil
	default:
	}
}

// vouched returns those up to a size that no later record has overtaken, shortest first.
func (c *Check) vouched(draft rules.Ruling, end uint64) []trust.SignedBase {
	records := bases.RecordsOf(c.Chain, nil)
	return slices.DeleteFunc(c.Finder.Word().Vouched(draft), func(b trust.SignedBase) bool {
		return b.Size > min(end, c.Head.Size()) || records.LastTakenIn(b.Size) > b.Epoch
	})
}

// due returns the sizes that are wanted, and of which the notes do not tell.
func (c *Check) due() (sizes []uint64) {
	wanted := c.vouched(rules.Ruling{}, c.End)
	if c.InUse != nil && !slices.ContainsFunc(wanted, c.isUnlike) {
		wanted = c.vouched(*c.InUse, c.End)
		for len(wanted) > 0 && !c.hasRoot(wanted[len(wanted)-1]) {
			wanted = wanted[:len(wanted)-1]
		}
		wanted = wanted[max(0, len(wanted)-1):]
	}
	for _, b := range wanted {
		if c.noteOn(b.BaseID) == nil && c.hasRoot(b) {
			sizes = append(sizes, b.Size)
		}
	}
	return slices.Compact(sizes)
}

// hasRoot is false for a base among lost entries. No replay can make that, and no trustee can start from it.
func (c *Check) hasRoot(b trust.SignedBase) bool {
	_, known := c.Head.RootAt(b.Size)
	return known
}

// Uncompared returns the vouched bases that no replay has been compared with.
func (c *Check) Uncompared() []trust.SignedBase {
	return slices.DeleteFunc(c.Finder.Word().Vouched(rules.Ruling{}), func(b trust.SignedBase) bool { return c.noteOn(b.BaseID) != nil })
}

func (c *Check) isUnlike(b trust.SignedBase) bool {
	n := c.noteOn(b.BaseID)
	return n != nil && n.ID != b.BaseID
}

// OnTheWay returns the bases for the replay to make if it passes them, or nil.
func (c *Check) OnTheWay() *replay.Bases {
	making := c.making()
	if making != nil {
		making.IfPassed = true
	}
	return making
}

func (c *Check) making() *replay.Bases {
	sizes := c.due()
	if len(sizes) == 0 {
		return nil
	}
	rootAt := func(size uint64) (checkpoint.Hash, error) {
		root, known := c.Head.RootAt(size)
		if !known {
			return root, replay.ErrGap
		}
		return root, nil
	}
	return &replay.Bases{Records: bases.RecordsOf(c.Chain, nil), Sizes: sizes, RootAt: rootAt, Made: c.note}
}

// MakeRest makes those that the replay did not pass. options are as for replay.MakeBases.
func (c *Check) MakeRest(ctx context.Context, log replay.Log, options replay.Options) error {
	// A false one makes the others due.
	for options.Bases = c.making(); options.Bases != nil; options.Bases = c.making() {
		c.Log.Printf("comparing %d vouched bases with the log", len(options.Bases.Sizes))
		before := len(c.notes)
		if err := replay.MakeBases(ctx, log, options); errors.Is(err, replay.ErrGap) {
			return nil // Outcome counts them, and the audit tells of the entries.
		} else if err != nil || len(c.notes) == before {
			return err
		}
	}
	return nil
}

// Outcome returns the bases that are false, and counts the true ones and those that were not compared.
func (c *Check) Outcome(ctx context.Context) (outcome findings.Bases) {
	outcome.Uncompared = len(c.Finder.Word().Vouched(rules.Ruling{}))
	for _, b := range c.vouched(rules.Ruling{}, c.Head.Size()) {
		n := c.noteOn(b.BaseID)
		if n == nil {
			continue
		}
		if n.ID == b.BaseID {
			outcome.True++
			outcome.Proven = append(outcome.Proven, b.BaseID)
		} else if why := c.faultOf(ctx, b.BaseID, n); why != "" {
			outcome.False = append(outcome.False, findings.FalseBase{SignedBase: b, Want: n.ID.Digest, Why: why, After: outcome.FalseBefore(b.Size)})
		}
	}
	outcome.Uncompared -= outcome.True + len(outcome.False)
	return outcome
}

// faultOf says what is wrong with a base that has another digest than the replay's, or "" if another release may have made it truly.
func (c *Check) faultOf(ctx context.Context, id trust.BaseID, want *note) string {
	const patience = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	got, err := c.Finder.Describe(ctx, id)
	switch {
	case errors.Is(err, bases.ErrVersion):
		c.Log.Printf("WARNING: this release cannot judge the base at entry %d, which is of a later version: upgrade, and audit again", id.Size)
		return ""
	case err != nil:
		return "the log gives another digest"
	}
	return want.faultOf(got)
}
