package ruling

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/incident/dating/snapshots"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// A Draft is a ruling as people write it, in JSON. An audit resolves it against
// the log and the witnesses into the rules.Ruling that trustees sign.
type Draft struct {
	Version int             `json:"version,omitempty"` // 1, or left out
	Stolen  []DraftTheft    `json:"stolen,omitempty"`
	Void    []DraftVoid     `json:"void,omitempty"`
	GiveUp  findings.GiveUp `json:"give_up,omitzero"`
	// Irregular decides on every irregular change that the rest does not name. Keep
	// has the indexes of some that are to stand, and VoidIrregular is as in rules.Ruling.
	Irregular     findings.Decision `json:"irregular,omitempty"`
	Keep          []uint64          `json:"keep,omitempty"`
	VoidIrregular *rules.Stretch    `json:"void_irregular,omitempty"`
	// Revive has the indexes of changes that are forgeries without the ruling, and are to stand under it.
	Revive []uint64 `json:"revive,omitempty"`
	// ReviveUntried lets all stand that only might be: after a lost entry, or if the replay without the ruling is given up.
	ReviveUntried bool `json:"revive_untried,omitempty"`
	// AdoptQuarantine is the root of verdicts to stand for an earlier recovery's lost ones.
	AdoptQuarantine entry.Hash `json:"adopt_quarantine,omitzero"`
}

// A DraftTheft names a stolen key, and either an index or a time.
type DraftTheft struct {
	Key    sig.PublicKey `json:"key"`
	From   *uint64       `json:"from,omitempty"`
	Since  *time.Time    `json:"since,omitempty"`
	Except []uint64      `json:"except,omitempty"`
	// Genuine has the exceptions that lie before the start, which count again if that is moved back.
	Genuine []uint64 `json:"genuine,omitempty"`
	// Disowned has the changes that an accepted dispute left to this theft, which are voided if the start is moved past them.
	Disowned []uint64 `json:"disowned,omitempty"`
	// Postponed says that the trustees moved the start to a later entry, so that no dispute moves it back.
	Postponed bool `json:"postponed,omitempty"`
	// Unused says that the log need not name the key.
	Unused bool `json:"unused,omitempty"`
}

// A DraftVoid names one change. Its ID, if given, guards against a mistyped index.
type DraftVoid struct {
	Index *uint64  `json:"index"`
	ID    entry.ID `json:"id,omitzero"`
}

// checkNoBranches explains the keys by which rulings chose a head up to release 0.7.0.
func checkNoBranches(file []byte) error {
	var old struct {
		GiveUp map[string]json.RawMessage `json:"give_up"`
	}
	_ = json.Unmarshal(bytes.TrimPrefix(file, []byte("\ufeff")), &old) // the strict reading reports any fault
	for _, key := range []string{"branches", "keep_at_least", "keep_root", "in_doubt"} {
		if _, has := old.GiveUp[key]; has {
			return fmt.Errorf(`a ruling no longer chooses the head, so take %q out of "give_up", which keeps only "entries". `+
				"If the recovery is then refused, it lists the cuts that --cut-at takes", key)
		}
	}
	return nil
}

// ParseDraft reads a ruling's file, as a person has written it.
func ParseDraft(file []byte) (Draft, error) {
	d, err := ParseAccepted(file)
	for i, t := range d.Stolen {
		if t.Since != nil && t.Since.After(time.Now()) {
			return Draft{}, fmt.Errorf("bad ruling: stolen key %d is stolen since %s, which is in the future and would void nothing: correct that, or this machine's clock",
				i+1, t.Since.Format(time.RFC3339))
		}
	}
	return d, err
}

// ParseAccepted reads a ruling that ParseDraft has accepted, at another time or on another machine. So it goes by no clock.
func ParseAccepted(file []byte) (Draft, error) {
	var d Draft
	err := codec.StrictJSON(file, &d)
	if e, ok := errors.AsType[*time.ParseError](err); ok {
		err = fmt.Errorf("%.40q is not a time with its zone, such as 2026-03-01T00:00:00Z or 2026-03-01T02:00:00+02:00", e.Value)
	} else if err == nil {
		err = cmp.Or(codec.RefuseNull(file), refuseOpenRanges(file), d.check())
	} else {
		err = cmp.Or(checkNoBranches(file), err)
	}
	if err != nil {
		return Draft{}, fmt.Errorf("bad ruling: %w (docs/ruling.md shows the form)", err)
	}
	return d, nil
}

func (d *Draft) check() error {
	if d.Version != 0 && d.Version != 1 {
		return fmt.Errorf("it is of version %d, and this release reads 1", d.Version)
	}
	for i, t := range d.Stolen {
		if t.Key == (sig.PublicKey{}) || (t.From == nil) == (t.Since == nil) {
			return fmt.Errorf(`stolen key %d needs "key", and one of "from" (an index) and "since" (a time)`, i+1)
		}
	}
	if err := d.Irregular.Check(); err != nil {
		return err
	}
	if d.VoidIrregular != nil {
		if err := d.VoidIrregular.Check(checkpoint.MaxSize); err != nil {
			return fmt.Errorf(`"void_irregular": %w`, err)
		}
	}
	if i := slices.IndexFunc(d.Void, func(v DraftVoid) bool { return v.Index == nil }); i >= 0 {
		return fmt.Errorf(`voided change %d needs "index"`, i+1)
	}
	for _, s := range d.GiveUp.Entries {
		if s.First >= s.End {
			return fmt.Errorf(`the range from %d to %d is empty: "end" is the index after its last entry`, s.First, s.End)
		}
	}
	return nil
}

// DraftOf returns a draft that resolves to r.
func DraftOf(r rules.Ruling) Draft {
	d := Draft{VoidIrregular: r.VoidIrregular}
	for _, t := range r.Stolen {
		d.Stolen = append(d.Stolen, DraftTheft{Key: t.Key, From: &t.From, Except: t.Except})
	}
	for _, v := range r.Void {
		d.Void = append(d.Void, DraftVoid{&v.Index, v.ID})
	}
	return d
}

// Resolve turns times into indexes, and looks up the changes to void.
func (d *Draft) Resolve(ctx context.Context, witnesses *snapshots.Set, tree *stitch.Tree) (r rules.Ruling, dates []findings.Date, err error) {
	if dates, err = d.Dates(ctx, witnesses, tree.Size()); err != nil {
		return r, nil, err
	}
	next := dates
	for _, theft := range d.Stolen {
		resolved := rules.Theft{Key: theft.Key, Except: theft.Except}
		if theft.From != nil {
			resolved.From = *theft.From
		} else {
			resolved.From, next = next[0].From, next[1:]
		}
		r.Stolen = append(r.Stolen, resolved)
	}
	r.VoidIrregular = d.VoidIrregular
	var indexes []uint64
	for _, void := range d.Void {
		indexes = append(indexes, *void.Index)
	}
	voided := tree.EntriesAt(indexes)
	if err := ctx.Err(); err != nil { // some may be unread
		return r, nil, err
	}
	for i, void := range d.Void {
		change, err := entry.ParseChange(voided[i])
		if err != nil {
			return r, nil, fmt.Errorf("the ruling voids entry %d, and the head has no change there: check the index against the findings", *void.Index)
		}
		if !void.ID.IsZero() && void.ID != change.ID() {
			return r, nil, fmt.Errorf("the ruling voids change %s at entry %d, but that entry is change %s (%s)",
				void.ID, *void.Index, change.ID(), change.Op)
		}
		r.Void = append(r.Void, rules.Void{Index: *void.Index, ID: change.ID()})
	}
	return r, dates, nil
}

// Digest is zero for an empty draft, which progress that names none is taken to have had.
func (d *Draft) Digest() entry.Hash {
	b, _ := json.Marshal(d) // a time that does not encode only makes two drafts look alike
	if string(b) == "{}" {
		return entry.Hash{}
	}
	return sha256.Sum256(b)
}

// KnownReach is the lowest index that the draft names. One of its dates may reach further.
func (d *Draft) KnownReach() uint64 {
	reach := uint64(math.MaxUint64)
	for _, theft := range d.Stolen {
		if theft.From != nil {
			reach = min(reach, *theft.From)
		}
	}
	for _, void := range d.Void {
		reach = min(reach, *void.Index)
	}
	return reach
}

// ReachBesidesRuling is the first entry that the draft affects in a way that no rules.Ruling shows, as trust.Chain.Reach has it.
func (d *Draft) ReachBesidesRuling() uint64 {
	if !d.AdoptQuarantine.IsZero() {
		return 0
	}
	reach := uint64(math.MaxUint64)
	for _, s := range d.GiveUp.Entries {
		reach = min(reach, s.First)
	}
	return reach
}

// NamedReach is the lowest index that any item of the draft names.
func (d *Draft) NamedReach() uint64 {
	reach := min(d.KnownReach(), d.ReachBesidesRuling())
	if d.VoidIrregular != nil {
		return min(reach, d.VoidIrregular.First)
	}
	return reach
}

// ReachesLike reports whether two drafts are sure to reach back to the same entry.
func (d *Draft) ReachesLike(other *Draft) bool {
	type reach struct {
		index uint64
		since int64
	}
	of := func(d *Draft) reach {
		r := reach{d.NamedReach(), math.MaxInt64}
		for _, theft := range d.Stolen {
			if theft.From == nil {
				r.since = min(r.since, theft.Since.Unix())
			}
		}
		return r
	}
	return of(d) == of(other)
}

// RulesOnChanges reports whether the draft says of any change that it falls or stands. Its other items only let a recovery go on.
func (d *Draft) RulesOnChanges() bool {
	return len(d.Stolen)+len(d.Void)+len(d.Keep) > 0 || d.VoidIrregular != nil
}
