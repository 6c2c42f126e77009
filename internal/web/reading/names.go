package reading

import (
	"cmp"
	"context"
	"strings"
	"unicode"
	"unicode/utf8"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/headline"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

type Party struct {
	ID     string `json:"id"`
	Handle string `json:"handle"`
	Name   string `json:"name"`
	Query  string `json:"query"`
}

func partyOf(h *state.Holder) Party {
	p := partyWith(h.ID, h.Handle)
	p.Name = cmp.Or(rpsl.Name(cmp.Or(h.Fields["org-name"], h.Fields["name"])), p.Name)
	return p
}

// partyWith asks by the id, since a handle can move.
func partyWith(id entry.HolderID, handle string) Party {
	return Party{ID: id.String(), Handle: handle, Name: cmp.Or(handle, id.Short()), Query: "holder:" + id.String()}
}

// names are what some holders and their keys are called now.
type names struct {
	handles map[entry.HolderID]string
	keys    map[sig.PublicKey]string
}

const namesAreOfToday = "That each holder had its handle, or its contacts, at the time. The names shown are today's."

func nameAll(ctx context.Context, c *client.Client, holders []entry.HolderID) (names, error) {
	n := names{map[entry.HolderID]string{}, map[sig.PublicKey]string{}}
	asked := map[entry.HolderID]bool{}
	var queries []state.Query
	for _, id := range holders {
		if !asked[id] {
			asked[id], queries = true, append(queries, state.Query{Kind: state.QueryHolder, Holder: id})
		}
	}
	found, err := c.LookupMany(ctx, queries)
	for _, a := range found {
		if h := a.Holder; h != nil {
			n.add(h)
		}
	}
	for _, trustee := range c.Chain().Current().Config.Trustees {
		n.keys[trustee.Key] = "the trustee " + trustee.Name
	}
	return n, err
}

func (n names) add(h *state.Holder) {
	n.handles[h.ID] = h.Handle
	handle := headline.Name(h.ID, h.Handle)
	for _, contact := range h.Contacts {
		// Anyone can list another's key, and the custodian's is in thousands of holders.
		const many = " and of others"
		switch known := n.keys[contact.Key]; {
		case known == "":
			n.keys[contact.Key] = "a contact of " + handle
		case strings.Count(known, " and of ") < 2:
			n.keys[contact.Key] = known + " and of " + handle
		case !strings.HasSuffix(known, many):
			n.keys[contact.Key] = known + many
		}
	}
}

// in puts names for the ids of a change's parties in its description.
func (n names) in(text string, parties []entry.HolderID) string {
	return headline.WithNames(text, parties, func(id entry.HolderID) string { return n.handles[id] })
}

type Signer struct {
	Key  string `json:"key"`
	Name string `json:"name,omitempty"`
}

func (n names) signers(keys []sig.PublicKey) (all []Signer) {
	for _, key := range keys {
		all = append(all, Signer{key.String(), n.keys[key]})
	}
	return all
}

// sentence gives a clause its capital and its full stop.
func sentence(clause string) string {
	first, size := utf8.DecodeRuneInString(clause)
	return strings.TrimSuffix(string(unicode.ToUpper(first))+clause[size:], ".") + "."
}
