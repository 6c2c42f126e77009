// Package baselist decides which vouched bases an upkeep's or a recovery's record carries on, and with that its version.
//
// Vouches count only in their own epoch, so a base that the next record does not list is lost. But earlier releases
// cannot read a record that lists any. So a registry moves to version 3 only once it has a base to carry on, or its
// operator asks, and only if its cosigners have said that they can follow. See journal/record-v3.md.
//
// All that needs the network is settled before the fence, in a [Plan], so that stopped writes never wait for it.
package baselist

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"time"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/publishing"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// File is the plan's name in an upkeep's or a recovery's directory.
const File = "bases-plan.json"

// A Plan is what the runs so far have been told, and have learnt. The zero Plan carries on the list of the record before.
type Plan struct {
	Drop Drop `json:"drop,omitempty"`
	// NewestRecord asks for version 3 even with no base to list.
	NewestRecord bool `json:"newest_record,omitempty"`
	// Vouches are those of the closing epoch that have a quorum.
	Vouches []*trust.Vouch `json:"vouches,omitempty"`
	// Readers is the digest of the cosigners who were found to read version 3, or zero.
	Readers trust.Hash `json:"readers,omitzero"`
	// Proven are the bases that this run's audit has found true, if it has had one.
	Proven []trust.BaseID `json:"-"`
}

// gatherPatience is the longest that a fence waits for the mirrors' vouches.
const gatherPatience = 10 * time.Second

// Gather adds the vouches that the mirrors have, and asks them as m says.
func (p *Plan) Gather(ctx context.Context, m publishing.Mirrors, log *progress.Log) {
	chain := m.Chain
	if len(chain.Current().Config.Mirrors.Members) == 0 {
		return
	}
	asking, cancel := context.WithTimeout(ctx, gatherPatience)
	defer cancel()
	offered, err := m.Vouches(asking)
	if err != nil && ctx.Err() == nil {
		log.Printf("if the trustees have vouched for bases in this epoch, the next record may lack them: %v", err)
	}
	p.Vouches = chain.ApprovedVouches(slices.Concat(p.Vouches, offered))
}

func (p *Plan) vouched(chain *trust.Chain) (ids []trust.BaseID) {
	for _, b := range chain.Bases(p.Vouches, trust.NewestToSigners(chain.Current()), rules.Ruling{}) {
		if b.Vouched {
			ids = append(ids, b.BaseID)
		}
	}
	return ids
}

// CheckDrop refuses to drop a base that is not vouched.
func (p *Plan) CheckDrop(chain *trust.Chain) error { return p.Drop.check(p.vouched(chain)) }

// dropped returns what picks the bases that Drop names, and every longer one that is not Proven.
// A vouch does not say where its signers started, so honest trustees may have carried what is false into those.
func (p *Plan) dropped(chain *trust.Chain) func(trust.BaseID) bool {
	shortest := uint64(math.MaxUint64)
	for _, b := range p.vouched(chain) {
		if p.Drop.names(b) {
			shortest = min(shortest, b.Size)
		}
	}
	return func(b trust.BaseID) bool {
		return p.Drop.names(b) || b.Size > shortest && !slices.Contains(p.Proven, b)
	}
}

// DropsAny reports whether the operator has named any vouched base.
func (p *Plan) DropsAny(chain *trust.Chain) bool {
	return slices.ContainsFunc(p.vouched(chain), p.Drop.names)
}

// WantsChangeover reports whether the record after the chain's newest would gain by being its first of version 3.
func (p *Plan) WantsChangeover(chain *trust.Chain) bool {
	isDropped := p.dropped(chain)
	isKept := func(b trust.BaseID) bool { return !isDropped(b) }
	return chain.Current().Record.Version() < 3 && (p.NewestRecord || slices.ContainsFunc(p.vouched(chain), isKept))
}

// Version is that of the record which the plan leads to, as far as is known before the fence. No base after reach can be listed.
func (p *Plan) Version(chain *trust.Chain, next *trust.Config, reach uint64) int {
	isDropped := p.dropped(chain)
	isListed := func(b trust.BaseID) bool { return !isDropped(b) && b.Size <= reach }
	if p.HasReaders(next) && (p.NewestRecord || slices.ContainsFunc(p.vouched(chain), isListed)) {
		return 3
	}
	return max(chain.Current().Record.Version(), 2)
}

// WarnOfChangeover says that the record after the chain's newest will be the first of its version, which is 2 or 3.
// An earlier release signs the fence without a word, so this must be said before that.
func WarnOfChangeover(log *progress.Log, chain *trust.Chain, version int) {
	release := "0.8.0"
	if version == 3 {
		release = "0.16.0"
	}
	log.Printf("epoch %d: its record is of version %d, which programs of releases before %s cannot read. "+
		"Trustees must upgrade BEFORE they sign the fence, and members' programs STOP until they are upgraded", chain.Current().Number+1, version, release)
}

// NoteReaders records whether the cosigners of the next epoch, which has this config, read version 3.
func (p *Plan) NoteReaders(next *trust.Config, readV3 bool) {
	if p.Readers = (trust.Hash{}); readV3 {
		p.Readers = digestOfCosigners(next)
	}
}

// HasReaders reports whether these very cosigners were found to read version 3.
func (p *Plan) HasReaders(next *trust.Config) bool { return p.Readers == digestOfCosigners(next) }

func digestOfCosigners(c *trust.Config) trust.Hash {
	text := fmt.Appendln(nil, c.Witnesses.Quorum, len(c.Witnesses.Members), c.Mirrors.Quorum)
	for _, m := range c.Cosigners() {
		text = fmt.Appendln(text, m.Key, m.Stock)
	}
	return sha256.Sum256(text)
}

// Fill gives a draft of the record after the chain's newest its list, its vouches and its edge, or leaves it of
// version 2. The draft has its head, config, ruling and holes. unfit, unless nil, picks bases that must not be listed.
func (p *Plan) Fill(chain *trust.Chain, r *trust.Record, head trust.Hashes, unfit func(trust.BaseID) bool) error {
	r.V2, r.Edge, r.Vouches = true, nil, chain.GoodVouches(p.Vouches)
	isDropped := p.dropped(chain)
	isRejected := func(b trust.BaseID) bool { return isDropped(b) || unfit != nil && unfit(b) }
	r.Bases = thin(slices.DeleteFunc(chain.BasesFor(r), func(b trust.SignedBase) bool { return isRejected(b.BaseID) }))
	changesOver := p.HasReaders(&r.Config) && (p.NewestRecord || len(r.Bases) > 0)
	if changesOver || chain.Current().Record.Version() >= 3 {
		return r.SetEdge(head)
	}
	// The other vouches stay, so that trustees see which bases are lost only for want of version 3.
	r.Bases, r.Vouches = nil, slices.DeleteFunc(r.Vouches, func(v *trust.Vouch) bool { return isRejected(v.Base) })
	return nil
}

// StandsBy reports whether the drafter of a record accepts a base. It may have found any other to be false.
func StandsBy(r *trust.Record, id trust.BaseID) bool {
	if r.Version() < 3 {
		return slices.ContainsFunc(r.Vouches, func(v *trust.Vouch) bool { return v.Base == id })
	}
	return slices.ContainsFunc(r.Bases, func(b trust.SignedBase) bool { return b.BaseID == id })
}

func thin(all []trust.SignedBase) (kept []trust.SignedBase) {
	sizes := make([]uint64, len(all))
	for i, b := range all {
		sizes[i] = b.Size
	}
	for i, isWorthKeeping := range trust.WorthKeeping(sizes) {
		if isWorthKeeping {
			kept = append(kept, all[i])
		}
	}
	return kept[max(0, len(kept)-trust.MaxBases):]
}

// Open reads the plan in a directory. Without one, it is the zero Plan. A drop that is given
// replaces the plan's, and is saved before anything can refuse the run that gave it.
func Open(dir string, given Drop) (p Plan, _ error) {
	if err := workdir.ReadJSON(dir, File, &p); err != nil && !errors.Is(err, workdir.ErrOtherLogic) {
		return Plan{}, fmt.Errorf("%w: delete %s, and give any --drop-base again", err, filepath.Join(dir, File))
	}
	if len(given) == 0 {
		return p, nil
	}
	p.Drop = given
	return p, p.Save(dir)
}

// Save keeps the plan in a directory. A registry that has had no sitting gets no file.
func (p *Plan) Save(dir string) error {
	if len(p.Drop) == 0 && len(p.Vouches) == 0 && !p.NewestRecord && p.Readers.IsZero() {
		return durable.Remove(filepath.Join(dir, File))
	}
	return workdir.WriteJSON(dir, File, p, 0o644)
}
