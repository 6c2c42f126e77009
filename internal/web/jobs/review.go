package jobs

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/registry/custody"
	"meridian.example/cadastre/internal/registry/headline"
	"meridian.example/cadastre/internal/registry/precheck"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

type ReviewRequest struct {
	DraftRequest
	Signer string `json:"signer,omitempty"`
}

// A Review is worked out from the bytes that are signed and from proven answers. It shows no word of the drafter's that is not signed.
type Review struct {
	Kind       string     `json:"kind"`
	Title      string     `json:"title"`
	Effects    []Effect   `json:"effects"`
	Signed     []SignedBy `json:"signed"`
	Missing    []string   `json:"missing"`
	CanSign    bool       `json:"canSign"`
	SignerNote string     `json:"signerNote"`
	Unsettled  bool       `json:"unsettled"`
	Logged     string     `json:"logged,omitempty"`
	Link       string     `json:"link,omitempty"`
}

type SignedBy struct {
	Key string `json:"key"`
	Is  string `json:"is"`
}

func (d *Desk) review(ctx context.Context, of *draft, request ReviewRequest) (Review, error) {
	var signer *sig.PublicKey
	if request.Signer != "" {
		key, err := sig.ParsePublicKey(request.Signer)
		if err != nil {
			return Review{}, err
		}
		signer = &key
	}
	if !of.isSigned() {
		if err := of.checkForm(ctx); err != nil {
			return Review{}, err
		}
	}
	r, err := d.describe(ctx, of, signer)
	if err != nil {
		return r, err
	}
	of.shown = r.Effects
	if len(of.changes) == 1 && of.isSigned() {
		// A failure is passed over, since the leader logs no change twice.
		if item, _ := precheck.FindLogged(ctx, d.client, of.changes[0]); item != nil {
			r.CanSign, r.Logged = false, fmt.Sprintf("It is entry %d, and needs no more signatures.", item.Index)
			// Its link may still call it sent, but only this browser's own note is left to settle.
			if r.Unsettled, err = d.client.Pending().Has(of.changes[0].ID()); item.Standing == history.SetAside {
				r.Logged = fmt.Sprintf("It is entry %d, but a recovery has undone it.", item.Index)
			}
		}
	}
	return r, err
}

type SignRequest struct {
	DraftRequest
	Secret Secret `json:"secret"`
}

func (d *Desk) sign(ctx context.Context, of *draft, request SignRequest) (Review, error) {
	if of.shown == nil {
		return Review{}, errors.New("nothing is signed before it has been reviewed")
	}
	key, err := request.Secret.key()
	if err != nil {
		return Review{}, err
	}
	// A signature can lift a warning. The signed draft is read first, so that the checks below cover what it shows too.
	signed := of.copied()
	if err := signed.sign(key); err != nil {
		return Review{}, err
	}
	after, err := d.describe(ctx, signed, new(key.Public()))
	if err != nil {
		return Review{}, err
	}
	if !of.isSigned() {
		if err := of.checkForm(ctx); err != nil {
			return Review{}, fmt.Errorf("nothing was signed, since %w", err)
		}
	}
	// A review can stay on the screen for hours, and the same bytes may by then destroy more.
	now, err := d.describe(ctx, of, new(key.Public()))
	switch {
	case err != nil:
		return Review{}, err
	case !now.CanSign:
		return Review{}, errors.New("nothing was signed. " + now.SignerNote)
	case !reflect.DeepEqual(now.Effects, of.shown):
		return Review{}, errors.New("nothing was signed, since the registry has changed what this would do: read it again")
	}
	of.changes, of.dispute, of.shown = signed.changes, signed.dispute, after.Effects
	return after, nil
}

// copied returns a draft that can be signed while this one stays as it is.
func (of *draft) copied() *draft {
	other := &draft{isClaim: of.isClaim, disputed: of.disputed, isFromMirrors: of.isFromMirrors, withdrawn: of.withdrawn}
	if of.dispute != nil {
		other.dispute = new(*of.dispute)
		other.dispute.Signatures = slices.Clone(of.dispute.Signatures)
	}
	for _, change := range of.changes {
		copied := *change
		copied.Change = new(*change.Change)
		copied.Signatures = slices.Clone(change.Signatures)
		other.changes = append(other.changes, &copied)
	}
	return other
}

func (of *draft) sign(key *sig.PrivateKey) error {
	if of.dispute != nil {
		of.dispute.Sign(key)
		return nil
	}
	if slices.ContainsFunc(of.changes, func(c *client.Change) bool { return len(c.Signatures) >= entry.MaxSignatures }) {
		return fmt.Errorf("the draft has %d signatures, and takes no more", entry.MaxSignatures)
	}
	if !of.isClaim || key.Public() == of.claimant() {
		of.changes.Sign(key)
		return nil
	}
	claim, err := custody.NewFile(of.changes)
	if err == nil {
		claim.Sign(key)
	}
	return err
}

func (of *draft) claimant() sig.PublicKey { return of.changes[0].Op.(*entry.AddContact).Contact.Key }

func (d *Desk) describe(ctx context.Context, of *draft, signer *sig.PublicKey) (r Review, err error) {
	if !of.isFromMirrors {
		if _, err := d.client.Recent(ctx); err != nil {
			return r, err
		}
	}
	if of.dispute != nil {
		r, err = d.reviewDispute(ctx, of, signer)
	} else {
		r, err = d.reviewChanges(ctx, of, signer)
	}
	if of.isSigned() {
		r.Link = of.link()
	}
	if signer != nil && d.isTrustee(*signer) {
		r.CanSign, r.SignerNote = false, sentence(errTrustee.Error())
	}
	return r, err
}

func (d *Desk) reviewChanges(ctx context.Context, of *draft, signer *sig.PublicKey) (Review, error) {
	sent, err := d.client.Pending().Sent()
	if err != nil {
		return Review{}, err
	}
	reviews, err := d.client.Reviews(ctx, of.changes)
	if err != nil {
		return Review{}, err
	}
	known := d.holders(ctx)
	r := Review{Signed: []SignedBy{}, Missing: []string{}}
	r.Kind, r.Title = titleOf(known, of)
	for i, change := range of.changes {
		if sent[change.ID()] { // It is past signing, and to draft it again, as a caution may advise, could make it twice.
			reviews[i].Cautions = nil
		}
		r.Effects = append(r.Effects, effectOf(known, change, reviews[i]))
		if i == 0 || !of.isClaim { // the rest of a claim is signed by a key that only its first change makes a contact
			r.addSigners(of, reviews[i], known.get(entry.Pool))
		}
	}
	if of.withdrawn != nil {
		r.Effects[0].add("The sale", known.headline(of.withdrawn))
	}
	if of.isClaim && !slices.ContainsFunc(r.Signed, func(s SignedBy) bool { return s.Key == of.claimant().String() }) {
		r.Missing = slices.Insert(r.Missing, 0, "The key that claims it")
	}
	// Anyone can write in a file that it was sent, and that must not keep a draft from being signed.
	r.Unsettled = slices.ContainsFunc(of.changes, func(c *client.Change) bool { return sent[c.ID()] || c.InDoubt && len(r.Missing) == 0 })
	if signer != nil {
		note, err := d.mayBeSigned(ctx, known, of, *signer)
		if r.CanSign = err == nil; err != nil {
			if isFailure(err) {
				return Review{}, err
			}
			note = err.Error()
		}
		r.SignerNote = sentence(note)
	}
	return r, known.err
}

func (r *Review) addSigners(of *draft, review *client.Review, pool *state.Holder) {
	for _, s := range review.Signers {
		signer := SignedBy{s.Key.String(), visible(strings.Join(s.Is, "; "))}
		if len(s.Is) == 1 && pool.Contact(s.Key).Roles&entry.RoleTransfer != 0 {
			signer.Is = "the registrar"
		} else if slices.Contains(rules.NewKeys(of.changes[0].Op), s.Key) && signer.Is == "" {
			signer.Is = "the key that this adds"
		} else if signer.Is == "" {
			signer.Is = "no contact of any party"
		}
		if s.Good && !slices.Contains(r.Signed, signer) {
			r.Signed = append(r.Signed, signer)
		}
	}
	for _, who := range each(review.Awaited, capital) {
		if !slices.Contains(r.Missing, who) {
			r.Missing = append(r.Missing, who)
		}
	}
}

// mayBeSigned says whom key would sign for, or why it must not sign.
func (d *Desk) mayBeSigned(ctx context.Context, known *holders, of *draft, key sig.PublicKey) (string, error) {
	if err := d.client.CheckStamp(ctx, of.changes.Newest()); err != nil {
		return "", err
	}
	if d.client.Chain().Current().Context != of.changes[0].Context {
		return "", errVoided
	}
	if d.client.Fence() != nil {
		return "", errors.New("the trustees have stopped writes, and a recovery would void this draft: sign it once they have ended that")
	}
	var acts, idle []string
	if known.get(entry.Pool).Contact(key).Live {
		acts = append(acts, "for the registrar")
	}
	for _, change := range of.changes {
		if op, ok := change.Op.(*entry.Transfer); ok && rules.HasLapsed(op, time.Now().Add(rules.LapseMargin)) {
			return "", errors.New("the transfer has lapsed, or is about to: have it drafted again")
		}
		if slices.Contains(rules.NewKeys(change.Op), key) {
			acts = append(acts, "as the key that this adds")
		}
		for _, id := range change.Op.Parties() {
			if contact := known.get(id).Contact(key); contact.Live && id != entry.Pool {
				as := fmt.Sprintf("for %s (%s)", known.name(id), headline.Roles(contact.Roles.Within(contact.Range)))
				// An earlier change of a bundle may give the key more, and a new manager signs to show that its key works.
				role, _ := change.Op.(*entry.SetRole)
				if len(of.changes) > 1 || role != nil && role.Grant && role.Key == key && role.Role == entry.RoleManage || client.CountsFor(known.get(id), change.Op, key) {
					acts = append(acts, as)
				} else {
					idle = append(idle, as)
				}
			}
		}
	}
	if len(acts) == 0 && len(idle) > 0 {
		return "", fmt.Errorf("this key signs %s, which does not cover this change, so its signature would count for nothing", strings.Join(idle, ", and "))
	}
	if len(acts) == 0 {
		return "", errors.New("this key is neither the registrar's nor a contact of any party, so its signature would count for nothing")
	}
	if of.isClaim && key != of.claimant() {
		if _, err := d.checkClaim(ctx, of.changes); err != nil {
			return "", err
		}
	}
	slices.Sort(acts)
	return "this key signs " + strings.Join(slices.Compact(acts), ", and "), nil
}

var errVoided = errors.New("it was drafted before a recovery, which voids every draft: have it drafted again")

// checkClaim is what `cadastre custodian` checks. The file that it returns has the proofs for a signer who is offline.
func (d *Desk) checkClaim(ctx context.Context, changes client.Bundle) (*custody.File, error) {
	file, err := custody.NewFile(changes)
	if err != nil {
		return nil, err
	}
	proven, err := file.LookUp(ctx, d.client)
	if err != nil {
		return nil, err
	}
	return file, file.Check(proven, &d.client.Chain().Current().Config)
}

func titleOf(known *holders, of *draft) (kind, title string) {
	first := of.changes[0]
	if of.isClaim {
		return "claim", "Claim " + known.name(first.Parties()[0]) + ", for good"
	}
	if len(of.changes) > 1 {
		title = fmt.Sprintf("A bundle of %d changes", len(of.changes))
		if slices.ContainsFunc(of.changes, func(c *client.Change) bool { return c.Op.Code() == entry.CodeTransfer }) {
			title += ", which transfers numbers"
		}
		return "bundle", title
	}
	if title = known.headline(first.Change); first.Op.Code() == entry.CodeTransfer {
		return "sale", title
	}
	return "change", title
}
