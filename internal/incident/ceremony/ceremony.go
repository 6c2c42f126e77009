// Package ceremony is a trustee's side of signing: check a statement against the
// trust file, read it in plain words, and never sign two records for one epoch.
// It needs no network.
package ceremony

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// A Review is a statement that has been checked against a trust file.
type Review struct {
	Statement trust.Statement
	// Config holds the trustees who decide on it.
	Config *trust.Config
	// Changes is how a record's config and registrar's keys differ from those before. It ends with the DroppedBases.
	Changes, DroppedBases []string
	// Weight is what a draft's answers prove about its head. It is nil for anything else.
	Weight *trust.Weight
	// Ending, if not nil, has the last entries of an upkeep's head, which no quorum of
	// mirrors is shown to hold. Whoever signs must keep them.
	Ending *Ending

	// registry is the identity of a later record's registry.
	registry trust.Hash
}

// NewReview checks all of s but its own signatures. Only for a founding record
// may chain be nil.
func NewReview(s trust.Statement, chain *trust.Chain) (*Review, error) {
	if r, ok := s.(*trust.Record); ok && r.Kind == trust.Founding {
		// An approved founding may come from an earlier release, which took more rosters.
		if err := cmp.Or(r.CheckFounding(), r.Config.CheckMirrors()); err != nil && r.Config.Approved(r) != nil {
			return nil, fmt.Errorf("founding record: %w", err)
		}
		return &Review{Statement: s, Config: &r.Config}, nil
	}
	if chain == nil {
		return nil, errors.New("only a founding record can be checked by itself: give the registry's trust file with --trust")
	}
	switch s := s.(type) {
	case *trust.Record:
		return reviewRecord(s, chain)
	case *trust.Fence:
		e, err := epoch(chain, s.Epoch)
		if err != nil {
			return nil, err
		}
		if err := e.CheckFence(s); err != nil && !errors.Is(err, trust.ErrNotApproved) {
			return nil, err
		}
		return &Review{Statement: s, Config: &e.Record.Config}, nil
	}
	return nil, fmt.Errorf("unknown kind of statement %T", s)
}

func reviewRecord(r *trust.Record, chain *trust.Chain) (*Review, error) {
	e, err := epoch(chain, r.Epoch-1)
	if err != nil {
		return nil, err
	}
	if have := chain.Epoch(r.Epoch); have != nil && have.Digest != r.Digest() {
		return nil, fmt.Errorf("record of epoch %d: %w", r.Epoch, trust.ErrOtherRecord)
	}
	if err := e.CheckNext(r); err != nil {
		return nil, err
	}
	review := &Review{Statement: r, Config: &e.Record.Config, Changes: e.Record.Config.Changes(&r.Config), registry: chain.ID()}
	if r.Kind == trust.Recovery {
		review.Changes = append(review.Changes, RegistrarChanges(chain.UpTo(e.Number).Registrars(), r.Pool)...)
	}
	closing := chain.UpTo(e.Number)
	review.DroppedBases = droppedBases(closing, r)
	review.Changes = append(review.Changes, review.DroppedBases...)
	// Only a draft is held to more. An approved record may come from the log, where it
	// has no proofs, or from an earlier release.
	if e.Config.Approved(r) == nil {
		return review, nil
	}
	if err := cmp.Or(review.checkHead(e, r), closing.CheckBases(r)); err != nil {
		return nil, fmt.Errorf("record of epoch %d: %w. Sign only a whole copy, with its #proof and other # lines, of a draft by this release", r.Epoch, err)
	}
	if err := closing.CheckNextConfig(&r.Config, r.Pool, r.Ruling); err != nil {
		return nil, fmt.Errorf("record of epoch %d: %w", r.Epoch, err)
	}
	return review, nil
}

func (r *Review) checkHead(fenced *trust.Epoch, record *trust.Record) error {
	weight, err := fenced.CheckDraft(record)
	if err != nil {
		return err
	}
	r.Weight = &weight
	if record.Kind == trust.Upkeep && LacksMirrors(&fenced.Config, record, weight) {
		r.Ending, err = readEnding(fenced, record, weight.Mirrored)
	}
	return err
}

// LacksMirrors reports whether the answers leave open that nobody holds the head's last entries.
func LacksMirrors(fenced *trust.Config, record *trust.Record, weight trust.Weight) bool {
	return len(fenced.Mirrors.Members) > 0 && weight.Mirrored < record.Head.Size
}

func epoch(chain *trust.Chain, n uint64) (*trust.Epoch, error) {
	if e := chain.Epoch(n); e != nil {
		return e, nil
	}
	return nil, fmt.Errorf("the statement rests on epoch %d, and the trust file ends at epoch %d: add the records between with `cadastre trust add`",
		n, chain.Current().Number)
}

// Signers returns the names of the trustees who have signed.
func (r *Review) Signers() []string {
	names := []string{}
	for _, t := range r.Config.Signers(r.Statement) {
		names = append(names, t.Name)
	}
	return names
}

// Progress says how far the signing has come.
func (r *Review) Progress() string {
	names := r.Signers()
	if len(names) == 0 {
		return fmt.Sprintf("Nobody has signed yet. It needs %d trustees.", r.Config.TrusteeQuorum)
	}
	return fmt.Sprintf("Signed by %s: %d of the %d needed.", strings.Join(names, ", "), len(names), r.Config.TrusteeQuorum)
}

// String is what a trustee reads before signing.
func (r *Review) String() string {
	record, ok := r.Statement.(*trust.Record)
	if !ok || record.Kind != trust.Recovery {
		return r.describe(r.Statement.Describe(), r.doubts())
	}
	effect, err := describeBriefing(record)
	if err != nil {
		effect = fmt.Sprintf("WARNING: what this copy says about the changes set aside is false or damaged (%v). Ask for another copy.\n", err)
	}
	if r.Weight != nil && LacksMirrors(r.Config, record, *r.Weight) {
		effect += fmt.Sprintf("WARNING: no quorum of mirrors answered with entries %d to %d. If nobody holds them, no epoch can follow this record. "+
			"Sign only after `cadastre trustee check` has read them.\n", r.Weight.Mirrored, record.Head.Size-1)
	}
	if len(record.Abandoned) > 0 {
		effect += "WARNING: it CUTS the log. Saved updates outside its head may be lost: `cadastre trustee check` says which entries.\n"
	}
	return r.describe(record.Describe(), r.doubts()+effect+"The state root is the drafter's word, until `cadastre trustee check` has recomputed it.\n")
}

func (r *Review) doubts() string {
	if r.Weight == nil {
		return ""
	}
	return DescribeDoubts(*r.Weight, r.Statement.(*trust.Record).Head)
}

// DescribeDoubts tells a trustee which of a head's entries are not proven witnessed.
func DescribeDoubts(weight trust.Weight, head checkpoint.Tree) string {
	doubts := weight.Doubts(head)
	if len(doubts) == 0 {
		return ""
	}
	return "UNPROVEN: " + strings.Join(doubts, " ") + "\n"
}

// DescribeChecked is String for a recovery's record, with a check's account of its ruling and its roots.
// Of the roster it shows only what changes.
func (r *Review) DescribeChecked(account string) string {
	rest := *r.Statement.(*trust.Record)
	rest.Ruling.Stolen, rest.Ruling.Void = nil, nil
	return r.describe(account+"\n"+strings.TrimSuffix(rest.Describe(), rest.Config.Describe()), "")
}

// describe adds to a text on the statement what it changes, its effect, and how far the signing has come.
func (r *Review) describe(text, effect string) string {
	if len(r.Changes) > 0 {
		text += "\nChanged since the epoch before:\n" + strings.Join(r.Changes, "\n") + "\n"
	}
	order, err := describeOrder(r.Statement)
	if err != nil {
		order = fmt.Sprintf("WARNING: this copy has an order on members' keys that is false or damaged (%v). Ask for another copy.\n", err)
	}
	for _, part := range []string{effect, order} {
		if part != "" {
			text += "\n" + part
		}
	}
	digest := Digest(r.Statement)
	return fmt.Sprintf("%s\nDigest: %s\nWords:  %s\nCompare it with the other trustees, by a channel that the registry does not run.\n%s\n",
		text, digest, Words(digest), r.Progress())
}

// RegistrarChanges lists how a recovery's registrar keys differ from those that
// the trustees last named, as Config.Changes does.
func RegistrarChanges(before, after entry.Setup) (lines []string) {
	only := func(sign string, in, other entry.Setup) {
		for _, c := range in.Contacts {
			if slices.Contains(other.Contacts, c) {
				continue
			}
			line := fmt.Sprintf("%s Registrar key:   %s  %v", sign, c.Key, c.Roles)
			if !c.Details.IsZero() {
				line += fmt.Sprintf(", with the details %s", c.Details)
			}
			lines = append(lines, line)
		}
	}
	only("-", before, after)
	only("+", after, before)
	if before.TransferThreshold != after.TransferThreshold || before.ManageThreshold != after.ManageThreshold {
		const quorum = "%s Registrar keys:  %d must sign a transfer from the pool, and %d a change of keys"
		lines = append(lines,
			fmt.Sprintf(quorum, "-", before.TransferThreshold, before.ManageThreshold),
			fmt.Sprintf(quorum, "+", after.TransferThreshold, after.ManageThreshold))
	}
	return lines
}

// droppedBases lists the vouched bases that a record does not carry on, as Config.Changes does. Dropping one costs only time.
func droppedBases(closing *trust.Chain, r *trust.Record) (lines []string) {
	may := closing.BasesFor(r)
	for _, b := range closing.Bases(r.Vouches, trust.NewestToSigners(closing.Current()), rules.Ruling{}) {
		same := func(other trust.SignedBase) bool { return other.BaseID == b.BaseID }
		if !b.Vouched || slices.ContainsFunc(r.Bases, same) {
			continue
		}
		why := "thinned out, or left out by the drafter"
		if !slices.ContainsFunc(may, same) {
			why = "the record reaches it, ends before it, or rules a signer's key stolen"
		} else if r.Version() < 3 {
			why = "a record of version 2 lists none"
		}
		lines = append(lines, fmt.Sprintf("- Base:            %s  at entry %d: %s", b.Digest, b.Size, why))
	}
	return lines
}
