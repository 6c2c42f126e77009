package trust

import (
	"fmt"
	"slices"
	"strings"
)

// Describe implements Statement.
func (f *Fence) Describe() string {
	var t text
	t.line("FENCE ORDER for %s, epoch %d", f.Registry, f.Epoch)
	t.line("Signing this stops all writes. Witnesses and mirrors will never again cosign for this epoch.")
	t.line("It cannot be undone: writes resume only when the trustees sign the record of epoch %d.", f.Epoch+1)
	t.line("Reads go on meanwhile.\n")
	t.line("Reason given:   %q", f.Reason)
	t.line("Epoch's record: %s", f.Record)
	return t.String()
}

// Describe implements Statement.
func (r *Record) Describe() string {
	var t text
	t.line("%s RECORD for %s, epoch %d", strings.ToUpper(string(r.Kind)), r.Registry, r.Epoch)
	switch r.Kind {
	case Founding:
		t.line("Signing this founds the registry, and approves everything in its import as the starting state.")
	case Recovery:
		t.line("Signing this declares the state below to be the legitimate one, after the log's first %d entries.", r.Head.Size)
		t.line("Changes that were signed before this recovery and are not in the log can no longer be sent.")
	case Upkeep:
		t.line("Signing this hands the log, after its first %d entries, to the keys below. It says nothing about the state.", r.Head.Size)
	}
	if release, known := map[int]string{2: "0.8.0", 3: "0.16.0"}[r.Version()]; known {
		t.line("The record is of version %d: only programs of release %s or later can follow the registry from here.", r.Version(), release)
	}
	t.line("Never sign two different records for one epoch.\n")
	for _, theft := range r.Ruling.Stolen {
		t.line("RULES that key %s was stolen. It is removed, and its signatures count for nothing from entry %d on.", theft.Key, theft.From)
		if len(theft.Except) > 0 {
			t.line("  They still count in entries %v.", theft.Except)
		}
	}
	for _, void := range r.Ruling.Void {
		t.line("VOIDS change %s, at entry %d.", void.ID, void.Index)
	}
	if s := r.Ruling.VoidIrregular; s != nil {
		t.line("VOIDS every irregular change in entries %d to %d, with %d exceptions.", s.First, s.End-1, len(s.Except))
		if len(s.Except) > 0 {
			t.line("  The exceptions are entries %v.", s.Except)
		}
	}
	if r.KeptIrregular > 0 {
		t.line("KEEPS %d irregular changes: they are valid, but the leader should have refused them. The findings list them.", r.KeptIrregular)
	}
	for _, h := range r.Lost {
		t.line("GIVES UP entries %d to %d. They were witnessed, and may have been saved updates. Their hash is %s.", h.First, h.End-1, h.Hash)
	}
	for _, b := range r.Abandoned {
		t.line("GIVES UP the branch of size %d with root %s. It may hold saved updates.", b.Size, b.Root)
	}
	for _, b := range r.Unsaved {
		t.line("LEAVES OUT the branch of size %d with root %s. The answers prove that nothing on it was saved.", b.Size, b.Root)
	}
	if r.Fence != nil {
		t.line("Head:            %d entries, root %s", r.Head.Size, r.Head.Root)
		t.line("Fence:           %d answers; reason given: %q", len(r.Answers), r.Fence.Reason)
	}
	hash := func(label string, h Hash) {
		if h != (Hash{}) {
			t.line("%-16s %s", label, h)
		}
	}
	hash("Import:", r.Import)
	hash("State root:", r.StateRoot)
	hash("Quarantine root:", r.QuarantineRoot)
	hash("Verdict index:", r.VerdictIndex)
	if r.Adopted != (Hash{}) {
		t.line("ADOPTS:          verdicts with root %s, in place of the lost ones of the recovery before; an old forgery may stand again", r.Adopted)
	}
	if len(r.Pool.Contacts) > 0 {
		t.line("Registrar keys:  %d must sign a transfer from the pool, and %d a change of keys", r.Pool.TransferThreshold, r.Pool.ManageThreshold)
		for _, c := range r.Pool.Contacts {
			t.line("  %s  %v", c.Key, c.Roles)
			if !c.Details.IsZero() {
				t.line("    with the details %s", c.Details)
			}
		}
	}
	for _, key := range r.Operators {
		t.line("Operator's key:  %s", key)
	}
	if len(r.Bases) > 0 {
		t.line("Bases:           later checks may start from these %d", len(r.Bases))
	}
	for _, b := range r.Bases {
		t.line("  %s  at entry %d, vouched in epoch %d by %s", b.Digest, b.Size, b.Epoch, strings.Join(b.Signers, ", "))
	}
	r.Config.describe(&t)
	return t.String()
}

// Describe lists who holds which key.
func (c *Config) Describe() string {
	var t text
	c.describe(&t)
	return t.String()
}

func (c *Config) describe(t *text) {
	t.line("Rules:           version %d", c.Rules)
	t.line("Log key:         %s", c.LogKey)
	t.line("Replicas:        %s", strings.Join(c.Replicas, " "))
	t.line("Trustees:        any %d of these %d", c.TrusteeQuorum, len(c.Trustees))
	for _, trustee := range c.Trustees {
		t.line("  %s  %s", trustee.Key, trustee.Name)
	}
	t.line("Witnesses:       any %d of these %d; up to %d may lie", c.Witnesses.Quorum, len(c.Witnesses.Members), c.Witnesses.Liars())
	if stock := c.Witnesses.stock(); stock > 0 {
		spare := len(c.Witnesses.Members) - c.Witnesses.Quorum
		t.line("                 %d may be offline for writes, but only %d that are not stock for an audit, an upkeep or a recovery", spare, spare-stock)
	}
	c.Witnesses.describe(t)
	if len(c.Mirrors.Members) == 0 {
		t.line("Mirrors:         NONE, so whoever controls the replicas can destroy saved updates")
		return
	}
	t.line("Mirrors:         any %d of these %d", c.Mirrors.Quorum, len(c.Mirrors.Members))
	c.Mirrors.describe(t)
}

func (g Group) stock() (count int) {
	for _, m := range g.Members {
		if m.Stock {
			count++
		}
	}
	return count
}

func (g Group) describe(t *text) {
	for _, m := range g.Members {
		note := ""
		if m.Stock {
			note = " (stock: cannot answer a fence)"
		}
		t.line("  %s  %s %s%s", m.Key, m.Name, m.URL, note)
	}
}

// Changes lists how next differs from c, as lines that start with - or +. One
// swapped key among a thousand is not something that a reader would spot.
func (c *Config) Changes(next *Config) []string {
	before, after := c.linesWithRoles(), next.linesWithRoles()
	var changes []string
	for _, l := range before {
		if !slices.Contains(after, l) {
			changes = append(changes, "- "+l)
		}
	}
	for _, l := range after {
		if !slices.Contains(before, l) {
			changes = append(changes, "+ "+l)
		}
	}
	return changes
}

// linesWithRoles are those of Describe, with its role before each member. Away from its heading, a mirror's line would pass for a witness's.
func (c *Config) linesWithRoles() []string {
	roles := map[string]string{"Trustees": "Trustee:", "Witnesses": "Witness:", "Mirrors": "Mirror:"}
	lines, role := strings.Split(c.Describe(), "\n"), ""
	for i, l := range lines {
		if member, isIndented := strings.CutPrefix(l, "  "); !isIndented {
			heading, _, _ := strings.Cut(l, ":")
			role = roles[heading]
		} else if !strings.HasPrefix(member, " ") {
			lines[i] = fmt.Sprintf("%-16s %s", role, member)
		}
	}
	return lines
}
