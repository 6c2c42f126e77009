// Package board defines what the commander of a recovery or an upkeep and the trustees say to each
// other through the mirrors' mailbox, and what follows from it. It does no I/O and reads no clock.
//
// The commander posts a [Call]: first a [Proposal] with its fence, and later the record. Each trustee posts
// a [Reply], with how far its check has come and what it has signed. [Board.Status] sums them up.
//
// Nothing here is believed. A letter shows only which key sent it, and that key may be stolen.
// People find out whose proposal they have by comparing its words by voice.
package board

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A Proposal is all that can be known of the next epoch's record before the fence.
type Proposal struct {
	Kind trust.Kind `json:"kind"`
	// Registry, Epoch and Record name the epoch that is to be closed, as its fence does.
	Registry string     `json:"registry"`
	Epoch    uint64     `json:"epoch"`
	Record   trust.Hash `json:"record"`
	Reason   string     `json:"reason"`
	// Drafter signs every Call for this proposal, and for any that amends it. It is kept in the commander's directory, and has
	// no other use. So once people have compared a proposal's words, a stolen operator's key cannot speak for its author.
	Drafter sig.PublicKey `json:"drafter"`
	// Config is the next epoch's: its log key, roster, replicas and version of the rules.
	Config trust.Config `json:"config"`
	// DropBases is a baselist.Drop.
	DropBases []string `json:"drop_bases,omitempty"`
	// RecordVersion is the format of the record, if that is to be newer than the last one's.
	RecordVersion int `json:"record_version,omitempty"`

	// The rest is for a recovery.
	Ruling    ruling.Draft    `json:"ruling,omitzero"`
	Pool      entry.Setup     `json:"pool,omitzero"`
	Operators []sig.PublicKey `json:"operators,omitempty"`
	// Members get new keys by the order that travels with the record.
	Members []ceremony.MemberKey `json:"members,omitempty"`
	// CutAt is where the commander means to end the log, as a last resort. No trustee's program takes that on its word.
	CutAt *checkpoint.Tree `json:"cut_at,omitempty"`
	// FenceAnyway asks for the fence before anyone has checked, since an intruder is still writing.
	FenceAnyway bool `json:"fence_anyway,omitempty"`
}

// Propose starts a proposal to close e, with e's config.
func Propose(kind trust.Kind, e *trust.Epoch, reason string) *Proposal {
	return &Proposal{Kind: kind, Registry: e.Record.Registry, Epoch: e.Number, Record: e.Digest, Reason: reason, Config: e.Record.Config.Clone()}
}

// SetVersion says of which version the record after e's is to be.
func (p *Proposal) SetVersion(e *trust.Epoch, version int) {
	if version > e.Record.Version() {
		p.RecordVersion = version
	}
}

// Marshal returns the one form that ParseProposal reads.
func (p *Proposal) Marshal() []byte {
	if draft, _ := json.Marshal(p.Ruling); string(draft) == "{}" { // its lists may be empty, and would come back as none
		p = new(*p)
		p.Ruling = ruling.Draft{}
	}
	file, _ := json.Marshal(p) // only a time after the year 9999 fails, and no ruling has one
	return append(file, '\n')
}

// ParseProposal reads a proposal. Whatever this release would write otherwise is refused, so that
// no part of a proposal goes unshown, and one meaning has one digest. Call Check before showing it.
func ParseProposal(file []byte) (*Proposal, error) {
	p := new(Proposal)
	file = bytes.TrimSpace(bytes.TrimPrefix(file, []byte("\ufeff")))
	if err := json.Unmarshal(file, p); err != nil {
		return nil, fmt.Errorf("bad proposal: %w", err)
	}
	if !bytes.Equal(bytes.TrimSpace(p.Marshal()), file) {
		return nil, errors.New("the proposal has been edited, or is of a later release: ask for another copy, or upgrade")
	}
	if p.Kind != trust.Recovery && p.Kind != trust.Upkeep {
		return nil, fmt.Errorf("bad proposal: it is of the kind %.40q", p.Kind)
	}
	draft, _ := json.Marshal(p.Ruling) // it has just been written
	if _, err := ruling.ParseAccepted(draft); err != nil {
		return nil, fmt.Errorf("bad proposal: %w", err)
	}
	forUpkeep := Proposal{Kind: p.Kind, Registry: p.Registry, Epoch: p.Epoch, Record: p.Record, Reason: p.Reason, Drafter: p.Drafter, Config: p.Config, DropBases: p.DropBases, RecordVersion: p.RecordVersion}
	if p.Kind == trust.Upkeep && forUpkeep.Digest() != p.Digest() {
		return nil, errors.New("bad proposal: it is for an upkeep, and has parts of a recovery")
	}
	return p, nil
}

// CheckReadable is for the commander, whom no trustee could tell that ParseProposal refuses the proposal.
func (p *Proposal) CheckReadable() error {
	texts := []string{p.Reason}
	for _, m := range p.Members {
		texts = append(texts, m.Holder)
	}
	if i := slices.IndexFunc(texts, func(text string) bool { return !utf8.ValidString(text) }); i >= 0 {
		return fmt.Errorf("%+.200q is not UTF-8, so the trustees could not read it: type it again in a terminal that uses UTF-8, or in ASCII", texts[i])
	}
	if _, err := ParseProposal(p.Marshal()); err != nil {
		return fmt.Errorf("no trustee could read the proposal that these options make: %w", err)
	}
	return nil
}

// Digest covers all of the proposal.
func (p *Proposal) Digest() trust.Hash { return entry.Sum("cadastre/proposal/v1\n", p.Marshal()) }

// Fence returns the unsigned order that goes with the proposal. Its reason names the proposal, so a signature
// on it says what the trustee was shown, and counts for no other. Its file carries the proposal: see ProposalIn.
func (p *Proposal) Fence() *trust.Fence {
	return &trust.Fence{Registry: p.Registry, Epoch: p.Epoch, Record: p.Record, Reason: ceremony.ReasonNaming(p.Reason, p.Digest()), Briefing: p.Marshal()}
}

// ProposalIn returns the proposal that travels with a fence, or nil if the fence names none. Call Check before showing it.
func ProposalIn(f *trust.Fence) (*Proposal, error) {
	if ceremony.ReasonOf(f) == f.Reason {
		return nil, nil
	}
	if len(f.Briefing) == 0 {
		return nil, errors.New("this copy of the fence lacks the proposal that it names: ask for a whole copy, with its #brief lines")
	}
	p, err := ParseProposal(f.Briefing)
	if err == nil && !p.IsNamedBy(f) {
		return nil, errors.New("this copy of the fence has another proposal than it names: ask for another copy")
	}
	return p, err
}

// IsNamedBy reports whether f is the proposal's own fence.
func (p *Proposal) IsNamedBy(f *trust.Fence) bool {
	return f != nil && f.Digest() == p.Fence().Digest()
}

// Words are read aloud before the fence. They are those of the fence, so a trustee who has only that file hears the same.
func (p *Proposal) Words() string { return ceremony.Words(p.Fence().Digest()) }

// Check refuses a proposal that is not for the chain's newest epoch, or whose record no trustee could sign.
func (p *Proposal) Check(chain *trust.Chain) error {
	e := chain.Current()
	if p.Registry != e.Record.Registry || p.Epoch != e.Number || p.Record != e.Digest {
		return fmt.Errorf("the proposal is for epoch %d of %.80q (record %s), not for %s", p.Epoch, p.Registry, p.Record, e.Origin)
	}
	var stolen rules.Ruling
	for _, theft := range p.Ruling.Stolen {
		stolen.Stolen = append(stolen.Stolen, rules.Theft{Key: theft.Key})
	}
	err := cmp.Or(p.Config.Check(), p.Config.CheckRulesAfter(&e.Record.Config))
	if err == nil && p.Kind == trust.Recovery {
		err = p.Pool.Check()
	}
	if err == nil {
		err = chain.CheckNextConfig(&p.Config, p.Pool, stolen)
	}
	if err != nil {
		return fmt.Errorf("the proposal's next epoch: %w", err)
	}
	return nil
}

// Describe puts in plain words all of a proposal that has passed Check, but what its ruling undoes: only a replay can tell that.
func (p *Proposal) Describe(chain *trust.Chain) string {
	lines := []string{
		fmt.Sprintf("%s of %s: it closes epoch %d, and opens epoch %d.", strings.ToUpper(string(p.Kind)), p.Registry, p.Epoch, p.Epoch+1),
		fmt.Sprintf("Reason given: %q", p.Reason),
		"", "It changes:",
	}
	now := chain.Current().Record
	lines = append(lines, now.Config.Changes(&p.Config)...)
	if p.Kind == trust.Recovery {
		lines = append(lines, ceremony.RegistrarChanges(chain.Registrars(), p.Pool)...)
	}
	for _, key := range p.Operators {
		lines = append(lines, fmt.Sprintf("+ Operator's key:  %s", key))
	}
	for _, m := range p.Members {
		lines = append(lines, fmt.Sprintf("+ Member's key:    %s  for %.100q, in place of all its others", m.Key, m.Holder))
	}
	for _, base := range p.DropBases {
		lines = append(lines, fmt.Sprintf("- Base:            %.100q", base))
	}
	if p.RecordVersion != 0 {
		lines = append(lines, fmt.Sprintf("+ Record:          version %d, which stops the programs that read only version %d", p.RecordVersion, now.Version()))
	}
	if p.CutAt != nil {
		lines = append(lines, "", fmt.Sprintf("WARNING: it CUTS the log at %d entries. Saved updates after those may be lost.", p.CutAt.Size))
	}
	lines = append(lines, DescribeLosses(p.Ruling)...)
	if p.FenceAnyway {
		lines = append(lines, "", "WARNING: it asks for the fence at once. Writes then stay stopped for as long as the checks take.")
	}
	return strings.Join(lines, "\n") + "\n"
}

// DescribeLosses says what a ruling lets a record go without. No replay shows that: more may be lost by the time of the record.
func DescribeLosses(d ruling.Draft) (lines []string) {
	if spans := stitch.Join(d.GiveUp.Entries); len(spans) > 0 {
		lines = append(lines, "", fmt.Sprintf("WARNING: it GIVES UP whatever no copy has of %s, which may have been saved updates.", findings.FirstFewSpans(spans)))
	}
	if !d.AdoptQuarantine.IsZero() {
		lines = append(lines, "", fmt.Sprintf("WARNING: it ADOPTS the verdicts with root %s for the lost ones of the recovery before. An old forgery may stand again.", d.AdoptQuarantine))
	}
	return lines
}

// Departures lists how a record's kind, keys and roster differ from what was proposed, as trust.Config.Changes does.
// The ruling and the members' order need a replay, and are for the trustee's check to compare.
func (p *Proposal) Departures(r *trust.Record) (lines []string) {
	if r.Kind != p.Kind {
		lines = append(lines, "- Kind:            "+string(p.Kind), "+ Kind:            "+string(r.Kind))
	}
	lines = slices.Concat(lines, p.Config.Changes(&r.Config), ceremony.RegistrarChanges(p.Pool, r.Pool))
	only := func(sign string, in, other []sig.PublicKey) {
		for _, key := range in {
			if !slices.Contains(other, key) {
				lines = append(lines, fmt.Sprintf("%s Operator's key:  %s", sign, key))
			}
		}
	}
	only("-", p.Operators, r.Operators)
	only("+", r.Operators, p.Operators)
	return lines
}
