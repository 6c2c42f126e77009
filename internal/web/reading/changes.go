package reading

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/client/watch"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/incident/dating/snapshots"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/internal/web/bridge"
	"meridian.example/cadastre/state"
)

const (
	// bytesPerEntry is what the log costs on the wire, and baseBytes what a holder's past does, from a base.
	bytesPerEntry, baseBytes = 100, 2 << 20
	// costlyBytes is how much may be read without asking: about ten seconds at 15 Mbit/s.
	costlyBytes = 20 << 20
	// mostPlain is how many everyday entries are listed. No other is ever left out.
	mostPlain = 10_000
	// mostDated is how many entries of each kind, flagged and everyday, the witnesses are asked to date.
	mostDated = 256
	// replicaWait is for what only adds names to a list, and mirrorWait for the first word of any mirror.
	replicaWait, mirrorWait = 5 * time.Second, 15 * time.Second
)

// watches lists what has changed for holders, and remembers up to where each has confirmed.
type watches struct {
	client *client.Client
	// dir has a confirmation for each holder.
	dir string
	// offered has the confirmations that the page may make, by their tokens.
	offered sync.Map
	// baseFailed is the size of a base that was planned on, and could not be used.
	baseFailed atomic.Uint64
	// wasSilent tells a list that no replica answered for its cost, a moment ago.
	wasSilent atomic.Bool
	// latest has the events of the last list.
	latest atomic.Pointer[[]watch.Event]
}

// A confirmation says that a holder has seen all before a position.
type confirmation struct {
	Holder   entry.HolderID `json:"holder"`
	Position string         `json:"position"`
	Time     time.Time      `json:"time"`
}

type ChangesRequest struct {
	Holder     string `json:"holder"`
	Everything bool   `json:"everything,omitempty"`
}

// A plan says where a list starts, and how the log is read.
type plan struct {
	// holder has only an id if it is gone, or no replica answered.
	holder *state.Holder
	isGone bool
	// isSilent means that no replica answered, so that none is waited for again.
	isSilent bool
	// since is zero if all is listed.
	since     watch.Position
	confirmed time.Time
	// base is the size of the base from which the past is taken, or 0 if the log is read from since.
	base, size uint64
}

func (p plan) entriesToRead() uint64 { return p.size - min(p.size, max(p.base, p.since.Next)) }

func (p plan) bytes() uint64 {
	return p.entriesToRead()*bytesPerEntry + min(p.base*bytesPerEntry, baseBytes)
}

func (w *watches) plan(ctx context.Context, request ChangesRequest, isSilent bool) (p plan, _ error) {
	p.isSilent = isSilent
	if err := w.find(ctx, strings.TrimSpace(request.Holder), &p); err != nil {
		return p, blameInput(err)
	}
	last, err := durable.Load(w.path(p.holder.ID), func(file []byte) (*confirmation, error) {
		c := new(confirmation)
		return c, json.Unmarshal(file, c)
	})
	if last != nil && !request.Everything && err == nil {
		p.since, err = watch.ParsePosition(last.Position)
		p.confirmed = last.Time
	}
	if err != nil && !request.Everything {
		return p, fmt.Errorf("this browser's note of what was last confirmed is damaged, so list everything, and confirm that: %w", err)
	}
	p.size = w.client.Head().Tree.Size
	if w.gaveUpSince(p.since) {
		p.since, p.confirmed = watch.Position{}, time.Time{}
	}
	if err := w.awaitMirror(ctx); err != nil {
		return p, err
	}
	if p.since.Next > 0 && p.bytes() <= baseBytes || p.holder.ID == entry.Pool {
		return p, nil
	}
	if base := watch.NewestBase(ctx, w.client, watch.Options{}); base > p.since.Next && base != w.baseFailed.Load() {
		p.base = base
	}
	return p, ctx.Err()
}

// awaitMirror fails unless some mirror answers. A watch would try each of its steps several times first, which takes minutes.
func (w *watches) awaitMirror(ctx context.Context) error {
	asking, cancel := context.WithTimeout(ctx, mirrorWait)
	defer cancel()
	var urls []string
	for _, mirror := range w.client.Chain().Current().Config.Mirrors.Members {
		urls = append(urls, mirror.URL)
	}
	link := direct.New(direct.Options{})
	defer link.CloseIdleConnections()
	for answer := range fetch.AtOnce(asking, urls, func(ctx context.Context, url string) ([]byte, error) {
		return tiles.NewClient(ctx, url+"/log", link).Checkpoint()
	}) {
		if answer.Err == nil {
			return nil
		}
	}
	return cmp.Or(ctx.Err(), bridge.Mark(bridge.Unreachable, errors.New("no mirror answers, and only their copies of the log show that no change is hidden: try again later")))
}

// find makes do with an id. The list is the mirrors', and matters most when the replicas are stopped, or a recovery has removed the holder.
func (w *watches) find(ctx context.Context, name string, p *plan) (err error) {
	id, notAnID := entry.ParseHash(state.HolderName(name))
	if notAnID != nil {
		p.isSilent = false
		p.holder, err = w.client.Holder(ctx, name)
		return err
	}
	if p.holder = (&state.Holder{ID: id}); p.isSilent {
		return nil
	}
	if w.client.Head() != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, replicaWait)
		defer cancel()
	}
	answer, err := w.client.Lookup(ctx, state.Query{Kind: state.QueryHolder, Holder: id})
	switch {
	case err == nil:
		p.holder, p.isGone = cmp.Or(answer.Holder, p.holder), answer.Holder == nil
	case bridge.KindOf(err) == bridge.Unreachable && w.client.Head() != nil:
		p.isSilent, err = true, nil
	}
	return err
}

// gaveUpSince reports whether a recovery has given up entries on which a position may rest. It could then
// lack numbers that a lost sale had taken, and other entries could stand at the indexes that were confirmed.
func (w *watches) gaveUpSince(p watch.Position) bool {
	chain := w.client.Chain()
	return p.Next > 0 && chain.GaveUpBetween(p.Epoch, chain.Current().Number)
}

func (w *watches) path(holder entry.HolderID) string { return filepath.Join(w.dir, holder.String()) }

type ChangesCost struct {
	Holder    Party     `json:"holder"`
	Confirmed time.Time `json:"confirmed,omitzero"`
	Says      string    `json:"says"`
	Bytes     uint64    `json:"bytes"`
	Costly    bool      `json:"costly,omitempty"`
}

func (w *watches) cost(ctx context.Context, request ChangesRequest) (ChangesCost, error) {
	p, err := w.plan(ctx, request, false)
	if w.wasSilent.Store(p.isSilent); err != nil {
		return ChangesCost{}, err
	}
	return p.cost(), nil
}

func (p plan) cost() ChangesCost {
	c := ChangesCost{Holder: partyOf(p.holder), Confirmed: p.confirmed, Bytes: p.bytes(), Costly: p.bytes() > costlyBytes}
	entries, amount := explain.Plural(int(p.entriesToRead()), "entry"), humanize.Bytes(c.Bytes)
	switch {
	case p.base > 0:
		c.Says = fmt.Sprintf("The trustees have vouched for the first %s entries of the log, so of those the page reads only this holder's. It reads the rest whole, which is %s: about %s in all.",
			explain.Commas(p.base), entries, amount)
	case p.since.Next > 0:
		c.Says = fmt.Sprintf("The page reads the %s logged since you last confirmed: about %s.", entries, amount)
	default:
		c.Says = fmt.Sprintf("No base that the trustees have vouched for can be used. To be sure that nothing is hidden, the page must read the whole log, which has %s: about %s.", entries, amount)
	}
	if c.Costly {
		c.Says += " Keep this tab open meanwhile, or use `cadastre watch`, which can go on where it stopped."
	}
	return c
}

type Changes struct {
	Holder    Party     `json:"holder"`
	Entries   []Entry   `json:"entries"`
	Omitted   int       `json:"omitted,omitempty"`
	Epoch     uint64    `json:"epoch"`
	Complete  bool      `json:"complete"`
	Summary   string    `json:"summary"`
	Proven    []string  `json:"proven"`
	NotProven []string  `json:"notProven"`
	Confirm   string    `json:"confirm,omitempty"`
	Warnings  []Warning `json:"warnings"`
}

func (w *watches) changes(ctx context.Context, request ChangesRequest) (Changes, error) {
	p, err := w.plan(ctx, request, w.wasSilent.Swap(false))
	if err != nil {
		return Changes{}, err
	}
	found, err := w.read(ctx, p)
	if err != nil {
		return Changes{}, err
	}
	holders := []entry.HolderID{p.holder.ID}
	for _, e := range found.events {
		holders = append(holders, e.Parties...)
	}
	naming := ctx
	if p.isSilent {
		var cancel context.CancelFunc
		naming, cancel = context.WithTimeout(ctx, replicaWait)
		defer cancel()
	}
	called, err := nameAll(naming, w.client, holders)
	if kind := bridge.KindOf(err); err != nil && kind != bridge.Unreachable { // as in find
		return Changes{}, err
	}
	shown := found.show(p, called)
	shown.Epoch = found.reached.Epoch
	w.latest.Store(&found.events)
	w.date(ctx, shown.Entries)
	if err != nil {
		shown.Warnings = append(shown.Warnings, Warning{Kind: "hold", Title: "No replica answered", Text: "This list is from the mirrors' copies of the log, so it has ids in place of names."})
	}
	if found.unfinished == nil {
		shown.Confirm = rand.Text()
		w.offered.Store(shown.Confirm, confirmation{p.holder.ID, found.reached.String(), time.Now().UTC()})
	}
	return shown, nil
}

// date says when the newest entries were logged, as far as the witnesses tell.
func (w *watches) date(ctx context.Context, entries []Entry) {
	var indexes []uint64
	var dated []*Entry
	counts := map[bool]int{}
	for i, e := range entries {
		if counts[e.Level == plain]++; counts[e.Level == plain] <= mostDated {
			indexes, dated = append(indexes, e.Index), append(dated, &entries[i])
		}
	}
	dates := snapshots.NewReader()
	defer dates.Close()
	for i, period := range dates.Periods(ctx, w.client.Chain(), indexes) {
		dated[i].When = explain.During(period)
	}
}

// errNoBase stops a watch that is about to read far more than the person agreed to.
var errNoBase = errors.New("the mirrors did not give the base that the trustees vouched for, so the whole log would have to be read: try again, and the page says what that costs")

// read runs the watch. It fails only if there is nothing to show.
func (w *watches) read(caller context.Context, p plan) (*findings, error) {
	ctx, stop := context.WithCancelCause(caller)
	defer stop(nil)
	found := new(findings)
	// Entry 0 is the founding record. With the holder's id, the position rests on no earlier watch.
	from := watch.Position{Next: 1, Holder: p.holder.ID.String()}
	switch {
	case p.base > 0:
		found.skipBelow = p.since.Next
	case p.since.Next > 0:
		from = p.since
	}
	options := watch.Options{Once: true, WholeLog: p.base == 0, ReplicasAreSilent: p.isSilent, Rests: found.restOn, Trouble: found.doubt}
	options.Progress = func(next, size uint64) {
		if p.base > 0 && found.basis() == nil && size*bytesPerEntry > costlyBytes {
			w.baseFailed.Store(p.base)
			stop(errNoBase)
		}
		first := min(max(p.base, p.since.Next), next)
		bridge.Report(ctx, bridge.Progress{
			Says:     fmt.Sprintf("Checked %s of %s entries", explain.Commas(next), explain.Commas(size)),
			Fraction: float64(next-first) / float64(max(1, size-first)),
		})
	}
	bridge.Report(ctx, bridge.Progress{Says: "Asking the mirrors"})
	positions, err := watch.FollowAll(ctx, w.client, []watch.Target{{Holder: p.holder.ID.String(), From: from}}, options, found.take)
	switch {
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	case bridge.KindOf(err) == bridge.Alarm:
		return nil, err
	case w.gaveUpSince(p.since):
		return nil, errors.New("the registry was recovered while the list was read: ask again")
	}
	found.reached, found.unfinished = positions[0], err
	return found, nil
}

type ConfirmRequest struct {
	Confirm string `json:"confirm"`
}

// confirm may replace a later confirmation from another tab, which only has some changes listed again.
func (w *watches) confirm(_ context.Context, request ConfirmRequest) (bridge.Nothing, error) {
	offer, ok := w.offered.Load(request.Confirm)
	if !ok {
		return bridge.Nothing{}, bridge.BadInput(errors.New("that list was not read in this tab: read it again, and then confirm"))
	}
	file, err := json.Marshal(offer)
	if err != nil {
		return bridge.Nothing{}, err
	}
	return bridge.Nothing{}, write(w.path(offer.(confirmation).Holder), file)
}
