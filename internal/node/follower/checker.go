package follower

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/node/follower/chronicle"
	"meridian.example/cadastre/internal/node/follower/holderfeed"
	"meridian.example/cadastre/internal/node/server/logindex"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/state"
)

// A position is the legitimate state at a checkpoint. The zero value is none.
type position struct {
	cosigned
	state *state.State
}

func (p position) start() replay.Start {
	return replay.Start{State: p.state, Size: p.number.Size, Opened: int(p.number.Epoch)}
}

// A standing is all that a follower has found.
type standing struct {
	// legitimate is at the newest checkpoint that was replayed. After an alarm, no seal need hold its state.
	legitimate position
	// sealed is what readers are shown: the newest position before any alarm whose checkpoint seals its state.
	sealed  position
	alarm   *findings.Alarm
	checked api.Checked
}

// A checker advances a standing. Only one goroutine uses that, and others get copies through readers.
type checker struct {
	standing
	archive   *archive.Archive
	upstreams *upstreams
	disk      *store
	index     *logindex.Index
	readers   *backend
	chronicle *chronicle.Chronicle
	log       *slog.Logger

	// shown is the newest checkpoint that readers may have seen, in this run or an earlier one.
	shown floor
	// told is when the checkpoint was cosigned that the chronicle was last told of.
	told time.Time
	// peers are the upstreams that the archive knows.
	peers []string
	// seekAt, unless zero, is when to look for a later true seal before the alarm.
	seekAt time.Time
}

// resume goes on from the directory, as far as that is of use.
func (c *checker) resume(ctx context.Context) {
	c.sealed, c.checked = c.disk.load()
	if c.legitimate = c.sealed; c.sealed.note == nil {
		return
	}
	c.tellChronicle()
	// The stored state may be older than a recovery that was served. It is then only where the replay begins, and reach raises any later alarm.
	if !c.shown.verifiedBy(c.archive.Chain()).recoveredSince(c.sealed.cosigned) {
		c.raise(c.disk.storedAlarm(c.sealed.chain))
	}
	if stored := c.disk.lastSealed(); stored.newer(c.sealed.cosigned) && c.holds(stored.note.Tree) {
		_ = c.take(ctx, &offer{cosigned: stored}) // the next offer leads over the same entries
	}
	c.publish()
}

// take replays the log up to an offer, which is newer than the legitimate position.
func (c *checker) take(ctx context.Context, o *offer) error {
	ctx, cancel := context.WithCancel(ctx) // which closes what the replay has opened
	defer cancel()
	entries, err := c.extendLog(ctx, o)
	if errors.Is(err, errFork) {
		c.raise(findings.NewAlarm(findings.AlarmFork, c.legitimate.number.Size, err.Error()))
		c.publish()
	}
	if err != nil {
		return err
	}
	s, alarm, err := c.replayTo(ctx, o.cosigned, entries)
	if err != nil {
		c.archive.Recheck() // the likeliest cause is damage, which that repairs
		return err
	}
	c.reach(position{o.cosigned, s}, alarm)
	return nil
}

// reach makes p the legitimate position. The alarm, which may be nil, is the first on the way there.
func (c *checker) reach(p position, alarm *findings.Alarm) {
	if c.legitimate.note == nil || p.recoveredSince(c.legitimate.cosigned) {
		c.log.Info("following", "checkpoint", p.number, "changes_checked_from", c.checked.ChangesFrom, "seals_checked_from", c.checked.SealsFrom)
		c.sealed, c.alarm = position{}, nil
		alarm = earlier(alarm, c.disk.storedAlarm(p.chain))
	}
	c.legitimate = p
	c.raise(alarm)
	c.showIfSealed(p)
	c.publish()
}

func (c *checker) replayTo(ctx context.Context, to cosigned, last [][]byte) (*state.State, *findings.Alarm, error) {
	r, at := replayer{c.archive}, c.legitimate
	switch {
	case at.number == to.number:
		return at.state, nil, nil
	case at.note != nil && !to.recoveredSince(at.cosigned):
		return r.extend(ctx, at.start(), to, last)
	}
	c.fetchVerdicts(ctx, to.chain)
	if at.note != nil {
		if start, ok := r.acrossRecovery(ctx, at.start(), to); ok {
			return r.extend(ctx, start, to, nil)
		}
	}
	c.log.Info("checking the whole log", "entries", to.number.Size)
	s, alarm, err := r.whole(ctx, to)
	if err == nil {
		c.checked = api.Checked{SealsFrom: to.number.Size - 1}
	}
	return s, alarm, err
}

// showIfSealed makes p the sealed position, if it is one. The replay may trail one that seekTrueSeal found.
func (c *checker) showIfSealed(p position) bool {
	if c.alarm != nil && c.alarm.Index < p.number.Size || p.number.Less(c.sealed.number) {
		return false
	}
	last, _ := c.archive.Log.Entry(p.number.Size - 1) // what cannot be read seals nothing
	if !bytes.Equal(last, entry.Seal(p.state.Root())) {
		return false
	}
	c.sealed = p
	c.tellChronicle()
	return true
}

func (c *checker) tellChronicle() {
	p := c.sealed
	c.chronicle.Reach(chronicle.Position{Number: p.number, Seen: holderfeed.SeenAt(p.time, c.told, time.Now()), Chain: p.chain, State: p.state})
	c.told = p.time
}

// raise holds the answers at an alarm, which may be nil, unless they are held at an earlier one.
func (c *checker) raise(alarm *findings.Alarm) {
	if earlier(c.alarm, alarm) == c.alarm {
		return
	}
	c.log.Error("ALARM: answers stay before this entry until a recovery; run cadastre audit, and see docs/recovery.md",
		"entry", alarm.Index, "reason", alarm.Reason)
	if err := alarm.Record(c.archive.Dir, c.legitimate.chain); err != nil {
		c.log.Warn("cannot store the alarm; a restart will find it again in the log", "cause", err)
	}
	c.alarm, c.seekAt = alarm, time.Now()
}

// seekEvery separates the searches for a true seal, while the follower has none to answer from.
const seekEvery = 30 * time.Second

// seekTrueSeal brings the sealed position as near to the alarm as it can. A follower that
// was away, or is new, has passed over the checkpoints before the alarm without seeing them.
func (c *checker) seekTrueSeal(ctx context.Context) {
	if c.alarm == nil || c.seekAt.IsZero() || time.Now().Before(c.seekAt) {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer c.publish()
	c.seekAt = time.Time{}
	chain := c.legitimate.chain
	low, high := max(c.sealed.number.Size, findings.LatestRecoverySize(chain))+1, c.alarm.Index
	p := position{cosigned: c.upstreams.lastRetained(ctx, chain, low, high)}
	// The cosigners keep only some checkpoints, and an earlier run may have served a later one.
	if served := c.disk.lastSealed(); served.newer(p.cosigned) && low <= served.number.Size && served.number.Size <= high {
		p.cosigned = served
	}
	var alarm *findings.Alarm
	var err error
	switch r := (replayer{c.archive}); {
	case p.note == nil || c.legitimate.recoveredSince(p.cosigned) || !c.holds(p.note.Tree):
		err = errors.New("the cosigners show no full checkpoint from before it")
	case c.sealed.note != nil:
		p.state, alarm, err = r.extend(ctx, c.sealed.start(), p.cosigned, nil)
	default:
		p.state, alarm, err = r.whole(ctx, p.cosigned)
	}
	if err == nil && alarm != nil {
		c.raise(alarm) // an earlier one, so the search begins again
	} else if (err != nil || !c.showIfSealed(p)) && c.sealed.note == nil {
		c.log.Warn("not serving, for want of a true seal before the alarm", "cause", err)
		c.seekAt = time.Now().Add(seekEvery)
	}
}

func (c *checker) publish() {
	if c.legitimate.note != nil {
		c.noteShown()
		c.readers.publish(c.standing, c.alarm != nil && !c.seekAt.IsZero())
	}
}
