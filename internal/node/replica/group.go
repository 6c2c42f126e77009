package replica

import (
	"errors"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/rules"
)

// A sale ends what only a later change can write again, and a hold that began between the two would
// refuse that change. So a sender may put them in a group, which is held whole or not at all.

var errWithGroup = &rules.Refusal{Code: "group", Reason: api.ReasonGroup}

// A group is a run of one batch's changes with the same api.Submission.Group. It is guarded by the leader's mu.
type group struct {
	// changes, prepared and decisions are its part of the batch's.
	changes   []logged
	prepared  []submission
	decisions []decision
	// held has the refusals of those that a hold covers. It is nil until the holds are read.
	held map[entry.ID]error
	// refusal is that of the changes which are yet to come, once one is refused.
	refusal error
}

// formGroups gives each of a batch's grouped submissions its group.
func (b *pendingBatch) formGroups(batch []server.Submission) {
	for i, first := 1, 0; i < len(batch); i++ {
		if !batch[i].Continues(batch[i-1]) {
			first = i
			continue
		}
		if i == first+1 {
			b.prepared[first].group = new(group)
			b.groups = append(b.groups, b.prepared[first].group)
		}
		g := b.prepared[first].group
		g.changes, g.prepared, g.decisions, b.prepared[i].group = b.changes[first:i+1], b.prepared[first:i+1], b.decisions[first:i+1], g
	}
}

// isInsideGroup reports whether the next change continues the group of the one before it.
func (b *pendingBatch) isInsideGroup() bool {
	if b.next == 0 || b.next == len(b.changes) {
		return false
	}
	g := b.prepared[b.next].group
	return g != nil && g == b.prepared[b.next-1].group
}

// refuseRest turns away what follows a refused change. That stands when the first refusal does, and is as temporary.
func (g *group) refuseRest(why error) {
	if g == nil || g.refusal != nil || why == nil {
		return
	}
	g.refusal = why
	if f, ok := errors.AsType[*fault](why); ok {
		g.refusal = &fault{errWithGroup, f.run, f.size}
	} else if _, ok := errors.AsType[*rules.Refusal](why); ok {
		g.refusal = errWithGroup
	}
}

// refusalInGroup takes the place of heldBack. It reads the holds for all of g, before any of it is admitted. The caller holds m.mu.
func (m *admitter) refusalInGroup(c logged, g *group) error {
	if g.held == nil && g.refusal == nil {
		g.held = map[entry.ID]error{}
		for i, member := range g.changes {
			err := m.heldBack(member.Change, member.act())
			if err == nil || g.decisions[i].Outcome != "" {
				continue
			}
			// One that was admitted before the hold stops no other, and meets its refusal only if it loses its place.
			g.held[member.id] = &fault{err, m.run, 1}
			if _, placed := m.placeOf(member); !placed {
				g.refuseRest(g.held[member.id])
			}
		}
		if m.awaitsNextRound(g) {
			g.refuseRest(errOverloaded)
		}
		if g.refusal == nil {
			m.cleared[g] = true
		}
	}
	if err := g.held[c.id]; err != nil {
		return err
	}
	return g.refusal
}

// awaitsNextRound reports whether the draft would take only a part of g, and an empty one all of it. The caller holds m.mu.
func (m *admitter) awaitsNextRound(g *group) bool {
	var sizes []int
	for i, member := range g.changes {
		if _, placed := m.placeOf(member); !placed && g.decisions[i].Outcome == "" {
			sizes = append(sizes, g.prepared[i].size)
		}
	}
	return !m.next.takesAll(sizes) && new(draft).takesAll(sizes)
}

// endGroups lets a hold be confirmed, once no more of these groups can be admitted.
func (m *admitter) endGroups(groups []*group) {
	if len(groups) == 0 {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, g := range groups {
		delete(m.cleared, g)
	}
}
