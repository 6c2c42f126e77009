package jobs

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/drafter"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/headline"
	"meridian.example/cadastre/internal/registry/names"
	"meridian.example/cadastre/internal/registry/precheck"
	"meridian.example/cadastre/internal/web/bridge"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// Asked is what every drafting call takes.
type Asked struct {
	Signer  string  `json:"signer"`
	Answers answers `json:"answers,omitempty"`
	// Shown is what the form showed of the thing that it edits.
	Shown []drafter.Field `json:"shown,omitempty"`
}

func (a *Asked) asked() *Asked { return a }

// Drafted has a draft, or a question.
type Drafted struct {
	Draft    string    `json:"draft,omitempty"`
	Question *Question `json:"question,omitempty"`
}

// drafting makes a call that drafts the operation which build returns. If the same request
// has sent a change whose outcome is unknown, the draft is that change, so that it is not made twice.
func drafting[Request any, P interface {
	*Request
	asked() *Asked
}](d *Desk, build func(*drafter.Drafter, Request) entry.Op) bridge.Call {
	return call(func(ctx context.Context, r Request) (Drafted, error) {
		asked := *P(&r).asked()
		if _, err := d.signer(asked.Signer); err != nil {
			return Drafted{}, err
		}
		afresh := func(ctx context.Context) (change *client.Change, _ error) {
			dr, err := d.drafter(ctx, asked)
			if err == nil {
				change, _, err = dr.Change(build(dr, r))
			}
			return change, err
		}
		bare := r
		*P(&bare).asked() = Asked{Signer: asked.Signer}
		text, _ := json.Marshal(bare) // it came from JSON
		request := entry.Sum("cadastre/page-request/v1\n", fmt.Appendf(nil, "%T %s", r, text))
		made := &draft{request: request}
		change, err := d.sentFor(request)
		if change == nil && err == nil {
			made.redraft = afresh
			change, err = afresh(ctx)
		}
		if q := asked.Answers.question(err); q != nil {
			return Drafted{Question: q}, nil
		} else if err != nil {
			return Drafted{}, err
		}
		made.changes = client.Bundle{change}
		if op, ok := change.Op.(*entry.Withdraw); ok {
			made.withdrawn = d.saleWith(op.Transfer)
		}
		return d.put(made), nil
	})
}

func (d *Desk) drafter(ctx context.Context, asked Asked) (*drafter.Drafter, error) {
	key, err := d.signer(asked.Signer)
	// Any draft can be shared, since only the review tells who else must sign.
	return &drafter.Drafter{Ctx: ctx, Client: d.client, Signers: []sig.PublicKey{key}, Travels: true}, err
}

// sentFor returns the unsettled change of a request, unless a later one may have written over it. The request may then be new.
func (d *Desk) sentFor(request entry.Hash) (*client.Change, error) {
	earlier, err := d.client.Pending().Find(request)
	if earlier == nil {
		return nil, err
	}
	if overtaken, err := d.client.Pending().MayBeOvertaken(earlier); overtaken || err != nil {
		return nil, err
	}
	return earlier, nil
}

func publicKey(d *drafter.Drafter, text string) sig.PublicKey {
	key, err := sig.ParsePublicKey(strings.TrimSpace(text))
	d.Fail(err)
	return key
}

// details attaches a contact's personal data, if there is any.
func details(d *drafter.Drafter, text string) entry.Hash {
	if text == "" {
		return entry.Hash{}
	}
	return d.Attach(entry.NewDocument([]byte(text)))
}

// count reads a whole number of so many bits. No text gives the default.
func count(d *drafter.Drafter, what, text string, bits int, byDefault uint64) uint64 {
	if text == "" {
		return byDefault
	}
	n, err := strconv.ParseUint(text, 10, bits)
	if err != nil {
		d.Fail(fmt.Errorf("%.40q is not %s", text, what))
	}
	return n
}

type EnrolmentRequest struct {
	Asked
	Handle       string          `json:"handle"`
	Fields       []drafter.Field `json:"fields"`
	Details      string          `json:"details,omitempty"`
	NoLastResort bool            `json:"noLastResort,omitempty"`
}

func enrolment(d *drafter.Drafter, r EnrolmentRequest) entry.Op {
	if r.Handle == "" {
		d.Fail(errors.New("a holder needs a handle"))
	}
	checkHandle(d, entry.HolderID{1}, r.Handle) // which is no holder's id
	first := entry.Contact{Key: d.Signers[0], Roles: entry.AllRoles, Details: details(d, r.Details)}
	return &entry.Enrol{
		Fields:     d.Fields(fields.Self, append(r.Fields, drafter.Field{Name: entry.FieldHandle, Value: r.Handle}), r.Answers.published()),
		Setup:      entry.Setup{Contacts: []entry.Contact{first}, TransferThreshold: 1, ManageThreshold: 1},
		LastResort: !r.NoLastResort,
	}
}

// checkHandle refuses at once what the leader would refuse after everyone has signed.
func checkHandle(d *drafter.Drafter, id entry.HolderID, handle string) {
	holdersOf := func(handle string) []entry.HolderID {
		answer, err := d.Client.Lookup(d.Ctx, state.Query{Kind: state.QueryHolder, Handle: handle})
		if d.Fail(err); err != nil {
			return nil
		}
		return names.Answered(answer.Answer)
	}
	if d.Ready() {
		d.Fail(rules.CheckHandle(holdersOf, id, handle))
	}
}

type ClaimRequest struct {
	Asked
	Holder string `json:"holder"`
}

func (d *Desk) draftClaim(ctx context.Context, r ClaimRequest) (Drafted, error) {
	dr, err := d.drafter(ctx, r.Asked)
	if err != nil {
		return Drafted{}, err
	}
	changes, err := dr.Claim(r.Holder)
	if err != nil {
		return Drafted{}, err
	}
	// If the key is the holder's already, what is left is a bundle that it signs alone.
	return d.put(&draft{changes: changes, isClaim: changes[0].Op.Code().AddsContact()}), nil
}

type ContactRequest struct {
	Asked
	Holder  string   `json:"holder"`
	Key     string   `json:"key"`
	Roles   []string `json:"roles"`
	Range   string   `json:"range,omitempty"`
	Details string   `json:"details,omitempty"`
}

func contact(d *drafter.Drafter, r ContactRequest) entry.Op {
	if len(r.Roles) == 0 {
		d.Fail(errors.New("give the contact at least one role"))
	}
	added := entry.Contact{Key: publicKey(d, r.Key), Roles: d.Roles(strings.Join(r.Roles, ",")), Details: details(d, r.Details)}
	if len(r.Shown) > 0 {
		present := d.FindHolder(r.Holder).Contact(added.Key)
		if !present.Live {
			d.Fail(errors.New("this contact has been removed since this form was opened"))
		}
		if now := headline.Roles(present.Roles.Within(present.Range)); now != r.shown("roles") {
			d.Fail(fmt.Errorf("this contact has changed since this form was opened, and now has %s: open the form again", now))
		}
	}
	limit := &r.Range
	if r.Range == "" {
		limit = nil
	}
	return d.AddContact(r.Holder, added, limit, r.Answers.give(precheck.Replace))
}

type RoleRequest struct {
	Asked
	Holder string `json:"holder"`
	Key    string `json:"key"`
	Role   string `json:"role"`
	Grant  bool   `json:"grant"`
}

func role(d *drafter.Drafter, r RoleRequest) entry.Op {
	return d.SetRole(r.Holder, publicKey(d, r.Key), r.Role, r.Grant)
}

type ContactRemovalRequest struct {
	Asked
	Holder string `json:"holder"`
	Key    string `json:"key"`
}

func contactRemoval(d *drafter.Drafter, r ContactRemovalRequest) entry.Op {
	holder, removed := d.Contact(r.Holder, publicKey(d, r.Key))
	return &entry.RemoveContact{Holder: holder, Key: removed.Key}
}

type ThresholdRequest struct {
	Asked
	Holder string `json:"holder"`
	Role   string `json:"role"`
	Count  string `json:"count"`
}

func threshold(d *drafter.Drafter, r ThresholdRequest) entry.Op {
	return d.SetThreshold(r.Holder, r.Role, r.Count)
}

type HolderFieldsRequest struct {
	Asked
	Holder string          `json:"holder"`
	Fields []drafter.Field `json:"fields"`
}

var errNoFields = errors.New("no field is changed")

func holderFields(d *drafter.Drafter, r HolderFieldsRequest) entry.Op {
	if len(r.Fields) == 0 {
		d.Fail(errNoFields)
	}
	written, holder := d.Fields(fields.Self, r.Fields, r.Answers.published()), d.FindHolder(r.Holder)
	r.checkShown(d, written, holder.Fields)
	if handle, isNamed := written.Map()[entry.FieldHandle]; isNamed {
		checkHandle(d, holder.ID, handle)
	}
	return &entry.SetFields{Fields: written, Holder: holder.ID}
}

type RecordRequest struct {
	Asked
	Action  string          `json:"action"`
	Range   string          `json:"range"`
	Holding bool            `json:"holding,omitempty"`
	At      string          `json:"at,omitempty"`
	Fields  []drafter.Field `json:"fields,omitempty"`
}

var recordActions = map[string]entry.Code{"create": entry.CodeCreateRecord, "edit": entry.CodeEditRecord, "delete": entry.CodeDeleteRecord}

func record(d *drafter.Drafter, r RecordRequest) entry.Op {
	action, known := recordActions[r.Action]
	switch {
	case !known:
		d.Fail(fmt.Errorf("%.40q is not create, edit or delete", r.Action))
	case action == entry.CodeEditRecord && len(r.Fields) == 0:
		d.Fail(errNoFields)
	case action == entry.CodeDeleteRecord && len(r.Fields) > 0:
		d.Fail(errors.New("a deletion takes no fields"))
	}
	options := drafter.RecordOptions{At: r.At, Holding: r.Holding, Replace: action == entry.CodeCreateRecord && r.Answers.give(precheck.Replace)}
	name := entry.Name{Kind: entry.KindAssignment, Range: d.Numbers(r.Range)}
	written, at := d.Fields(fields.Numbers, r.Fields, r.Answers.published()), name.Range
	if r.Holding {
		name.Kind = entry.KindHolding
	}
	if r.At != "" {
		at = d.Numbers(r.At)
	}
	if !d.Ready() {
		return nil
	}
	pieces, err := piecesOf(d.Ctx, d.Client, name, at)
	d.Fail(err)
	switch {
	case action == entry.CodeEditRecord && len(pieces) == 0:
		d.Fail(errors.New("this record has been deleted since this form was opened"))
	case action == entry.CodeEditRecord:
		for _, piece := range pieces {
			r.checkShown(d, written, piece.Fields)
		}
	case action == entry.CodeCreateRecord && r.Holding && !options.Replace && len(pieces) == 1 && pieces[0].Range == at && onlyAdds(written, pieces[0].Fields):
		// A holding's own record also keeps its routes and the registry's facts, which nobody who describes it means to end.
		action = entry.CodeEditRecord
	}
	return d.Record(action, name.Range, written, options)
}

// onlyAdds reports whether some fields are written, and none over another value.
func onlyAdds(written entry.Fields, present map[string]string) bool {
	for name, value := range written.All() {
		if was := present[name]; was != "" && was != value {
			return false
		}
	}
	return len(written) > 0
}

// piecesOf returns the pieces that a record has among some numbers.
func piecesOf(ctx context.Context, c *client.Client, name entry.Name, at number.Range) ([]state.Record, error) {
	pieces, err := c.Records(ctx, at)
	return slices.DeleteFunc(pieces, func(p state.Record) bool { return p.Name != name }), err
}

type RouteRequest struct {
	Asked
	Prefix    string `json:"prefix"`
	Origin    string `json:"origin"`
	MaxLength string `json:"maxLength,omitempty"`
	Remove    bool   `json:"remove,omitempty"`
}

func route(d *drafter.Drafter, r RouteRequest) entry.Op {
	routing, maxLength := d.Routing(""), int(count(d, "a prefix length", strings.TrimPrefix(r.MaxLength, "/"), 8, 0))
	if r.Remove {
		return routing.Write(routing.Remove(r.Prefix, r.Origin, maxLength))
	}
	return routing.Write(routing.Add(r.Prefix, r.Origin, maxLength))
}

type SaleRequest struct {
	Asked
	Range    string   `json:"range"`
	To       string   `json:"to"`
	Evidence [][]byte `json:"evidence,omitempty"`
	Days     string   `json:"days,omitempty"`
}

func sale(d *drafter.Drafter, r SaleRequest) entry.Op {
	terms := drafter.Terms{
		To: r.To, Keep: r.Answers.give(precheck.KeepAssignments), Drop: r.Answers.give(precheck.DropAssignments),
		Days: uint16(count(d, "a number of days", r.Days, 16, drafter.DefaultDays)),
	}
	if terms.Keep && terms.Drop {
		d.Fail(errors.New("the assignments cannot both pass on and be deleted"))
	}
	numbers := d.Numbers(r.Range)
	op := d.Transfer(d.HolderOf(numbers, ""), terms, numbers.String())
	if op.Range = numbers; d.Ready() {
		pieces, err := d.Client.Records(d.Ctx, numbers)
		d.Fail(err)
		for _, piece := range pieces {
			d.Fail(rules.CheckEdge(&op, piece.Name, piece.Extent()))
		}
	}
	for _, content := range r.Evidence {
		op.Evidence = append(op.Evidence, d.Attach(entry.NewDocument(content)))
	}
	return &op
}

type WithdrawalRequest struct {
	Asked
	Draft string `json:"draft"`
}

// saleWith returns the change on the desk that has this ID, or nil.
func (d *Desk) saleWith(id entry.ID) *entry.Change {
	found := d.first(func(name string) bool { return strings.HasPrefix(name, id.String()+"-") })
	if found == nil {
		return nil
	}
	found.mu.Lock()
	defer found.mu.Unlock()
	return found.changes[0].Change
}

func (d *Desk) withdrawal(dr *drafter.Drafter, r WithdrawalRequest) entry.Op {
	found, err := d.find(r.Draft)
	if dr.Fail(err); err != nil {
		return nil
	}
	found.mu.Lock()
	defer found.mu.Unlock()
	if len(found.changes) != 1 {
		dr.Fail(errors.New("only a single sale can be withdrawn here"))
		return nil
	}
	sale := found.changes[0]
	if !dr.CanWithdraw(sale, "this draft") {
		return nil
	}
	party := dr.SigningParty(sale.Parties(), errors.New("this key has the transfer role for neither party"))
	return &entry.Withdraw{Holder: party, Transfer: sale.ID()}
}
