package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// A Review is what a party should read before signing a change. All of it is
// worked out from the signed bytes and from proven answers, except where it says so.
type Review struct {
	ID   entry.ID `json:"id"`
	Says string   `json:"says"`
	// Seen is the size of the log that the stamp claims. Of two orders, the one that has seen more prevails.
	Seen      uint64       `json:"seen"`
	Parties   []Party      `json:"parties"`
	Documents []entry.Hash `json:"documents"`
	Signers   []Signer     `json:"signers"`
	// PagedMembers are the members of an AS set that the change names by the hashes of its pages.
	PagedMembers []string `json:"paged_members,omitempty"`
	// Bindings are the keys that an order gives every role.
	Bindings []Binding `json:"bindings,omitempty"`
	// Dated is the day that the statistics will give a transfer, if its stamp has one.
	Dated string `json:"dated,omitempty"`
	// Country is the field of a transfer's receiver that they will give the numbers. Only the registry can tell it.
	Country string `json:"country,omitempty"`
	// Assignments is set for a transfer.
	Assignments *Assignments `json:"assignments,omitempty"`
	// Warnings are reasons why the change would be refused as it stands, or may be
	// a slip. Only the leader's list of the former is complete.
	Warnings []string `json:"warnings"`
	// Losses and Cautions sort those Warnings that are not about missing signatures: what would be destroyed, and the rest.
	Losses, Cautions []string `json:"-"`
	// Awaited says who must still sign. Only a review that asks the registry has them all.
	Awaited []string `json:"-"`
}

// A Party is a holder that a change acts for.
type Party struct {
	ID     entry.HolderID `json:"id"`
	Handle string         `json:"handle,omitempty"`
	// ImportedAs is the name that ID was made from, as the drafter noted it. That name may since have passed to another holder.
	ImportedAs string `json:"imported_as,omitempty"`
	// ProvenAt is set if Handle is from a proof in the change's file.
	ProvenAt time.Time `json:"proven_at,omitzero"`
}

func (p Party) String() string {
	switch {
	case p.Handle == "" && p.ID == entry.Pool:
		return fmt.Sprintf("%s  the pool", p.ID)
	case p.Handle == "" && p.ImportedAs != "":
		return fmt.Sprintf("%s  imported as %q, which may now name another holder", p.ID, p.ImportedAs)
	case p.Handle == "":
		return p.ID.String()
	case p.ID == entry.Pool && !rules.NamesThePool(p.Handle):
		return fmt.Sprintf("%s  the pool, whose handle is %q", p.ID, p.Handle)
	case p.ID != entry.Pool && rules.NamesThePool(p.Handle):
		return fmt.Sprintf("%s  NOT the pool, but a holder that has taken its handle", p.ID)
	case p.ProvenAt.IsZero():
		return fmt.Sprintf("%s  %q", p.ID, p.Handle)
	}
	return fmt.Sprintf("%s  %q, as of %s", p.ID, p.Handle, p.ProvenAt.UTC().Format(time.DateOnly))
}

// A Binding gives a holder a key.
type Binding struct {
	Holder entry.HolderID `json:"holder"`
	Key    sig.PublicKey  `json:"key"`
}

// Assignments are those in the range of a transfer.
type Assignments struct {
	// Count is nil if nobody has counted them.
	Count *int `json:"count"`
	Kept  bool `json:"kept"`
	// Proven is false if Count is only the drafter's word.
	Proven bool `json:"proven"`
}

func (a *Assignments) String() string {
	fate := "DROPPED"
	if a.Kept {
		fate = "kept"
	}
	switch {
	case a.Count == nil:
		return fmt.Sprintf("any in the range will be %s; to count them, run \"change show\" with the trust file", fate)
	case !a.Proven:
		return fmt.Sprintf("%d assignment(s) will be %s, by the drafter's unsigned count; \"change show\" with the trust file proves it", *a.Count, fate)
	}
	return fmt.Sprintf("%d assignment(s) will be %s", *a.Count, fate)
}

// A Signer is a key whose signature is on a change.
type Signer struct {
	Key  sig.PublicKey `json:"key"`
	Good bool          `json:"good"`
	// Is lists whom the key acts for.
	Is []string `json:"is,omitempty"`
}

// Review describes the change without asking the registry.
func (c *Change) Review() *Review {
	r := &Review{ID: c.ID(), Says: c.Op.String(), Seen: c.Stamp.Seen}
	handles := map[entry.HolderID]string{}
	for _, handle := range c.Handles {
		handles[entry.ImportedHolder(handle)] = handle
		handles[entry.ImportedOrganisation(handle)] = handle
	}
	for _, id := range c.Parties() {
		r.Parties = append(r.Parties, Party{ID: id, ImportedAs: handles[id]})
	}
	switch op := c.Op.(type) {
	case *entry.Transfer:
		r.Assignments = &Assignments{Count: c.Assignments, Kept: op.KeepAssignments}
		if drafted, ok := fields.Drafted(c.Stamp); ok {
			r.Dated = drafted.Format(time.DateOnly)
		}
	case *entry.BindKeys:
		r.listBindings(op)
	}
	if err := c.checkPages(); err != nil {
		r.warn("%v", err)
	} else if len(c.Pages) > 0 {
		r.PagedMembers, _ = c.SetMembers()
	}
	if err := rules.CheckNewKeys(c.Op); err != nil {
		r.warn("%v", err)
	}
	for _, d := range c.Change.Documents() {
		r.Documents = append(r.Documents, d.Hash)
	}
	for _, s := range c.Signatures {
		signer := Signer{Key: s.Key, Good: sig.Verify(s.Key, r.ID, s.Value)}
		r.Signers = append(r.Signers, signer)
		if !signer.Good {
			r.warn("the signature of %s is bad, so the change was altered after signing", s.Key)
		}
	}
	return r
}

func (r *Review) listBindings(op *entry.BindKeys) {
	holders := map[sig.PublicKey]entry.HolderID{}
	for _, binding := range op.Bindings {
		if binding.Replaces() {
			continue
		}
		r.Bindings = append(r.Bindings, Binding(binding))
		if other, shared := holders[binding.Key]; shared && other != binding.Holder {
			r.warn("%s would act for both %s and %s", binding.Key, other.Short(), binding.Holder.Short())
		}
		holders[binding.Key] = binding.Holder
	}
}

// Review describes a change, with who its parties and signers are today, and what it would destroy.
func (c *Client) Review(ctx context.Context, change *Change) (*Review, error) {
	reviews, err := c.Reviews(ctx, Bundle{change})
	if err != nil {
		return nil, err
	}
	return reviews[0], nil
}

// Reviews is Review for each change of a bundle, with the losses that it causes after those before it.
func (c *Client) Reviews(ctx context.Context, b Bundle) ([]*Review, error) {
	losses, err := c.Losses(ctx, b)
	if err != nil {
		return nil, err
	}
	reviews := make([]*Review, len(b))
	return reviews, b.eachAtOnce(ctx, func(i int) (err error) {
		if reviews[i], err = c.reviewParties(ctx, b[i]); err == nil {
			reviews[i].AddLoss(losses[i])
		}
		return err
	})
}

// AddLoss adds what the registry proves that the change would destroy.
func (r *Review) AddLoss(loss Loss) {
	if r.Assignments != nil {
		r.Assignments.Count, r.Assignments.Proven = &loss.Assignments, true
	}
	r.Warnings = append(r.Warnings, loss.Warnings()...)
	r.Losses = append(r.Losses, loss.Warnings()...)
	if loss.Lockout != "" {
		r.await("the managers who stay, to show that their keys work")
	}
}

// AddNotedLoss is AddLoss for a signer who cannot ask the registry, and has only the drafter's word.
func (r *Review) AddNotedLoss(change *Change) {
	if op, ok := change.Op.(*entry.Transfer); ok && op.From != entry.Pool {
		r.warn("any route or delegation that overlaps the numbers ends, also for those that the seller keeps; \"change show\" with a replica proves which")
	}
	for _, harm := range change.Harms {
		r.warn("by the drafter's unsigned note, %.300q", harm)
	}
}

func (c *Client) reviewParties(ctx context.Context, change *Change) (*Review, error) {
	r := change.Review()
	pool, err := c.Holder(ctx, entry.Pool.String())
	if err != nil {
		return nil, err
	}
	epoch := c.Chain().Current()
	if epoch.Context != change.Context {
		r.warn("%v", errOtherContext)
	} else if err := c.CheckStamp(ctx, change); errors.Is(err, ErrPostdated) {
		r.warn("%v", err)
	} else if err != nil {
		return nil, err
	}
	trustees := 0
	for _, trustee := range epoch.Config.Trustees {
		trustees += r.label(trustee.Key, "trustee "+trustee.Name)
	}
	order := trustees >= epoch.Config.TrusteeQuorum
	if trustees > 0 && !order {
		r.warn("an order needs %d trustees, and %d have signed", epoch.Config.TrusteeQuorum, trustees)
	}
	transfer, isTransfer := change.Op.(*entry.Transfer)
	approvals, approvalsNeeded := r.labelContacts(pool), 0
	if approvals == 0 && !order {
		if needed, err := c.needsRegistrar(ctx, change.Op); err != nil {
			return nil, err
		} else if needed {
			r.Warnings, approvalsNeeded = append(r.Warnings, "the registrar has not signed"), 1
		}
	}
	if enrol, ok := change.Op.(*entry.Enrol); ok {
		r.awaitParty(enrolled(r.ID, enrol), enrol)
		r.awaitRegistrar(approvalsNeeded - approvals)
		return r, nil
	}
	for i := range r.Parties {
		party, err := c.Holder(ctx, r.Parties[i].ID.String())
		if err != nil {
			return nil, err
		}
		r.Parties[i].Handle = party.Handle
		if isTransfer && party.ID == transfer.To {
			r.Country = party.Fields["country"]
		}
		if signed := r.labelContacts(party); isTransfer && signed < party.TransferThreshold && (!order || !party.LastResort) {
			r.Warnings = append(r.Warnings, fmt.Sprintf("%q needs %d signature(s) for a transfer, and has %d", party.Handle, party.TransferThreshold, signed))
		}
		if !order && (isTransfer || party.Custodial && change.Op.Code().AddsContact()) {
			approvalsNeeded = pool.TransferThreshold
		}
		if isRegistrar := isTransfer && party.ID == entry.Pool; !isRegistrar && (!order || !party.LastResort) {
			r.awaitParty(party, change.Op)
		}
	}
	r.awaitRegistrar(approvalsNeeded - approvals)
	if isTransfer {
		id, err := c.HolderOf(ctx, transfer.Range)
		if err != nil && !errors.Is(err, errNoOneHolder) {
			return nil, err
		}
		if err != nil || id != transfer.From {
			r.warn("%q does not hold all of %s", r.Parties[0].Handle, transfer.Range)
		}
	}
	return r, nil
}

func (r *Review) warn(format string, args ...any) {
	warning := fmt.Sprintf(format, args...)
	r.Warnings, r.Cautions = append(r.Warnings, warning), append(r.Cautions, warning)
}

// label notes who key is, and returns 1 if it has signed.
func (r *Review) label(key sig.PublicKey, is string) int {
	i := slices.IndexFunc(r.Signers, func(s Signer) bool { return s.Key == key && s.Good })
	if i < 0 {
		return 0
	}
	if !slices.Contains(r.Signers[i].Is, is) {
		r.Signers[i].Is = append(r.Signers[i].Is, is)
	}
	return 1
}

// labelContacts returns how many of the holder's signers have the transfer role.
func (r *Review) labelContacts(holder *state.Holder) (transferors int) {
	for _, contact := range holder.Contacts {
		signed := r.label(contact.Key, fmt.Sprintf("contact of %q (%s)", holder.Handle, contact.Roles.Within(contact.Range)))
		if contact.Roles&entry.RoleTransfer != 0 {
			transferors += signed
		}
	}
	return transferors
}

func (r *Review) String() string {
	var s strings.Builder
	for some := range slices.Chunk(r.PagedMembers, 8) { // first, so that the rest stays on the screen
		fmt.Fprintf(&s, "members   %+q\n", strings.Join(some, " "))
	}
	fmt.Fprintf(&s, "change    %s\nsays      %s\nstamp     after %d entries of the log\n", r.ID, r.Says, r.Seen)
	if len(r.PagedMembers) > 0 {
		fmt.Fprintf(&s, "pages     have the %d members above\n", len(r.PagedMembers))
	}
	keys := map[entry.HolderID][]sig.PublicKey{}
	for _, binding := range r.Bindings {
		keys[binding.Holder] = append(keys[binding.Holder], binding.Key)
	}
	if len(keys) > 0 {
		fmt.Fprintf(&s, "binds     %d key(s) to %d holder(s)\n", len(r.Bindings), len(keys))
	}
	for _, party := range r.Parties {
		fmt.Fprintf(&s, "party     %s\n", party)
		for _, key := range keys[party.ID] {
			fmt.Fprintf(&s, "  gets    %s\n", key)
		}
		delete(keys, party.ID)
	}
	if r.Dated != "" {
		fmt.Fprintf(&s, "dated     %s, which becomes the date of these numbers\n", r.Dated)
	}
	if r.Country != "" {
		fmt.Fprintf(&s, "country   %.40q, the receiver's, which becomes that of these numbers\n", r.Country)
	}
	if r.Assignments != nil {
		fmt.Fprintf(&s, "records   %s\n", r.Assignments)
	}
	for _, hash := range r.Documents {
		fmt.Fprintf(&s, "document  %s\n", hash)
	}
	for _, signer := range r.Signers {
		if signer.Good {
			fmt.Fprintln(&s, strings.TrimSpace(fmt.Sprintf("signed by %s  %s", signer.Key, strings.Join(signer.Is, "; "))))
		}
	}
	for _, warning := range r.Warnings {
		fmt.Fprintf(&s, "warning   %s\n", warning)
	}
	return s.String()
}
