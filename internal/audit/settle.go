package audit

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/audit/head"
	"meridian.example/cadastre/internal/audit/stitch"
	"meridian.example/cadastre/internal/witness/gate"
	"meridian.example/cadastre/trust"
)

// Heard is what the cosigners of the newest epoch said, verified, by name.
type Heard struct {
	// Last is the last checkpoint of each.
	Last map[string]checkpoint.Tree
	// Silent is why each of the others did not say.
	Silent map[string]error
	// Fenced is set if these are answers to a fence.
	Fenced bool
}

// A Standing is a head, or a refusal, with the copies that it rests on.
type Standing struct {
	Copies *Copies
	// Head is nil if the copies prove nothing. Beside a Refusal it is only the
	// best that they do prove.
	Head    *head.Head
	Basis   Basis
	Refusal *Refusal

	heard Heard
}

// up lists the members of a group that were heard from just now.
func (h Heard) up(g trust.Group) []trust.Cosigner {
	return slices.DeleteFunc(slices.Clone(g.Members), func(c trust.Cosigner) bool {
		_, answered := h.Last[c.Name]
		return !answered || h.Silent[c.Name] != nil
	})
}

// open opens the sources, with every mirror that is up as the last of them.
// It comes after the cosigners have spoken, so that live copies cover their word.
func (a *Auditor) open(ctx context.Context, heard Heard) *Copies {
	sources := a.Sources
	sources.Locations = slices.Clone(sources.Locations)
	for _, m := range heard.up(a.Chain.Current().Config.Mirrors) {
		if !slices.Contains(sources.SkipMirrors, m.Name) {
			sources.Locations = append(sources.Locations, m.URL)
		}
	}
	copies := sources.Open(ctx, a.Chain)
	copies.Pool.Guide(func() []stitch.Landmark {
		a.Log.Printf("the sources differ in many places: settling them between the checkpoints that the witnesses retain")
		return a.timeline(heard).landmarks(ctx)
	})
	return copies
}

func (a *Auditor) timeline(heard Heard) *timeline {
	return &timeline{client: a.Client, chain: a.Chain, witnesses: heard.up(a.Chain.Current().Config.Witnesses)}
}

func (a *Auditor) evidence(heard Heard, copies *Copies) head.Evidence {
	e := a.Chain.Current()
	ev := head.Evidence{Quorum: e.Config.Witnesses.Quorum, Floor: e.Record.Head}
	for _, c := range e.Config.Cosigners() {
		tree, answered := heard.Last[c.Name]
		if _, role := e.Cosigner(c.Name); answered && role == trust.Witness {
			ev.Witnesses = append(ev.Witnesses, head.Answer{Name: c.Name, Tree: tree})
		} else if answered {
			ev.Mirrors = append(ev.Mirrors, head.Answer{Name: c.Name, Tree: tree})
		}
	}
	for _, note := range copies.notes {
		logSignature, err := e.CheckLog(note)
		if err != nil {
			continue // of an earlier epoch, which the floor covers, or of none
		}
		lines := e.Cosignatures(note)
		c := head.Cosigned{Note: e.Signed(note.Tree, logSignature).With(lines...)}
		for _, line := range lines {
			if _, role := e.Cosigner(line.Name); role == trust.Witness {
				c.Witnesses = append(c.Witnesses, line.Name)
			}
		}
		if c.Full = len(lines)-len(c.Witnesses) >= e.Config.Mirrors.Quorum; len(c.Witnesses) >= ev.Quorum {
			ev.Cosigned = append(ev.Cosigned, c)
		}
	}
	return ev
}

// Settle finds the head. It calls hear first for the answers that come promptly,
// and only if those settle nothing for every answer that there is to be had.
func (a *Auditor) Settle(ctx context.Context, hear func(all bool) Heard) (*Standing, error) {
	s := &Standing{Basis: Live}
	var ev head.Evidence
	var err error
	for _, effort := range []stitch.Effort{stitch.Quick, stitch.Exhaustive} {
		if s.heard = hear(effort == stitch.Exhaustive); s.heard.Fenced {
			s.Basis = Fenced
		}
		s.Copies = a.open(ctx, s.heard)
		ev = a.evidence(s.heard, s.Copies)
		if s.Head, err = head.Find(ev, s.Copies.Pool, effort); err == nil {
			return s, ctx.Err()
		}
	}
	if stuck, ok := errors.AsType[*head.Stuck](err); ok {
		if s.Head = stuck.Settle(ev, a.Draft.GiveUp.Branches); s.Head != nil {
			s.Basis = Ruled
			return s, ctx.Err()
		}
	}
	s.Refusal, s.Basis, s.Head = a.refuse(err, s), Checkpoint, head.Fallback(ev, s.Copies.Pool)
	return s, ctx.Err()
}

// Pin returns the standing of a head that was settled before. It fails if the
// sources no longer prove that head.
func (a *Auditor) Pin(ctx context.Context, heard Heard, record *trust.Record) (*Standing, error) {
	s := &Standing{Basis: Fenced, Copies: a.open(ctx, heard), heard: heard}
	if len(record.Abandoned) > 0 {
		s.Basis = Ruled
	}
	tree := s.Copies.Pool.Prove(record.Head.Size, record.Head.Root, stitch.Exhaustive)
	if tree == nil {
		return nil, errors.Join(ctx.Err(), errors.New("the sources no longer hold the head that the record names: give the same sources as before, or other copies of them"))
	}
	s.Head = head.Describe(a.evidence(heard, s.Copies), tree)
	return s, nil
}

// askLive returns a hear function for Settle that fences nobody.
func (a *Auditor) askLive(ctx context.Context) func(bool) Heard {
	e := a.Chain.Current()
	poll := Ask(ctx, e.Config.Cosigners(), func(ctx context.Context, c trust.Cosigner) (gate.Status, error) {
		return a.Client.Status(ctx, c, a.Chain)
	})
	return func(all bool) Heard {
		if all {
			time.Sleep(Grace) // witnesses may have cosigned a round that is still on its way to the sources
		}
		poll.Wait(func() bool { return !all && Quorum(e, poll.Replies) }, Grace)
		heard := Heard{Last: map[string]checkpoint.Tree{}, Silent: maps.Clone(poll.Errors)}
		for name, status := range poll.Replies {
			switch n := len(status.Recent); {
			case status.Epoch > e.Number:
				heard.Silent[name] = errors.New("it claims an epoch whose record nobody showed")
			case status.Epoch < e.Number || n == 0:
				heard.Last[name] = e.Record.Head
			default:
				heard.Last[name] = status.Recent[n-1]
			}
		}
		return heard
	}
}
