package answers

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/printable"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/state"
)

// Print writes all that a saved answer has, and what a lookup would have asked for beside it.
func Print(w io.Writer, a *state.Answer) {
	printAnswer(w, a)
	if a.Query.Kind == state.QueryHolder && a.Holder != nil {
		fmt.Fprintf(w, "The numbers that it holds are left out: they are the answer to %s.\n", state.Query{Kind: state.QueryHoldings, Holder: a.Holder.ID})
	}
}

func printAnswer(w io.Writer, a *state.Answer) {
	if a.Holding != nil {
		printHolding(w, *a.Holding)
	}
	if a.Holder != nil {
		printHolder(w, a.Holder, a.Query.Kind == state.QueryHolder)
	}
	for _, key := range a.Removed {
		fmt.Fprintf(w, "removed  %s\n", key)
	}
	for _, holding := range a.Holdings {
		printHolding(w, holding)
	}
	for _, record := range a.Records {
		printRecord(w, a, record)
	}
	for _, head := range a.Sets {
		printSetHead(w, head)
	}
	if a.Set != nil {
		printSet(w, a.Set, a.Next == nil && a.Query.After == "")
	}
	for _, id := range a.Ambiguous {
		fmt.Fprintf(w, "holder   %s shares that handle; look it up by this id\n", id)
	}
	if a.Meta != nil {
		fmt.Fprintf(w, "rules    version %d\ncontext  %s\ntrustees %d of %v\n",
			a.Meta.RulesVersion, a.Meta.Context, a.Meta.Trustees.Threshold, a.Meta.Trustees.Keys)
	}
	if a.Next != nil {
		fmt.Fprintf(w, "There is more: add --all, or look up %q\n", a.Next)
	} else if absent := Absence(a); absent != "" {
		fmt.Fprintln(w, printable.Text(absent))
	}
}

// PrintRouted writes an answer. For numbers it shows what counts of the routing fields in their place.
func PrintRouted(w io.Writer, a *state.Answer, routing []routes.Data) {
	shown := *a
	if a.Query.Kind == state.QueryNumbers {
		shown.Records = inforce.Describing(a.Records)
	}
	printAnswer(w, &shown)
	for _, d := range routing {
		fmt.Fprintln(w, strings.Join(d.Lines(), "\n"))
	}
}

// printRecord marks the routing fields that a record keeps after they have ended.
func printRecord(w io.Writer, a *state.Answer, record state.Record) {
	fmt.Fprintf(w, "record   %s  (%s)\n", Title(record), Origin(record.Origin))
	holder, numbers := entry.HolderID{1}, record.Name.Range // any member, if the answer names none
	if a.Holding != nil {
		holder = a.Holding.Holder
	}
	var mark string
	switch {
	case record.Name.Kind != entry.KindHolding:
	case !inforce.MayCount(record, holder):
		mark = "ENDED, and not in force"
	case len(record.Pieces(numbers)) > 1 && (a.Holding == nil || !a.Holding.Range.Contains(numbers)):
		mark = fmt.Sprintf("NOT SHOWN to be in force, so look up %s", numbers)
	}
	plain, marked := maps.Clone(record.Fields), map[string]string{}
	for name, value := range record.Fields {
		if mark != "" && routes.IsField(name) {
			marked[mark+": "+name] = value
			delete(plain, name)
		}
	}
	printFields(w, plain)
	printFields(w, marked)
}

func printSetHead(w io.Writer, head state.SetHead) {
	fmt.Fprintf(w, "as-set   %s  of size %d  (%s)\n", printable.Text(head.Name), head.Size, Origin(head.Origin))
}

// printSet lists members only if it has all the lists, since any other may remove them.
func printSet(w io.Writer, set *state.Set, whole bool) {
	if printSetHead(w, set.SetHead); !whole {
		return
	}
	members, err := set.Members()
	for some := range slices.Chunk(members, 8) {
		fmt.Fprintf(w, "  members: %s\n", strings.Join(some, " "))
	}
	if err != nil {
		fmt.Fprintf(w, "NOT IN FORCE: %v\n", err)
	}
}

func printHolding(w io.Writer, h state.Holding) {
	fmt.Fprintf(w, "holding  %s  held by %s  (%s)\n", h.Range, printable.Text(h.Handle), Origin(h.Origin))
	for _, document := range h.Evidence {
		fmt.Fprintf(w, "  evidence: document %s of entry %d\n", document.Hash.Short(), document.Index)
	}
}

func printHolder(w io.Writer, h *state.Holder, whole bool) {
	fmt.Fprintf(w, "holder   %s  %s  (%s)\n", printable.Text(h.Handle), h.ID, Origin(h.Origin))
	if h.CustodyUnconfirmed {
		fmt.Fprintln(w, "custodial: if the registry has a custodian, which this answer does not show")
	} else if h.Custodial {
		fmt.Fprintln(w, "custodial: the registry's custodian signs for this holder, which has not claimed it")
	}
	fields := maps.Clone(h.Fields)
	delete(fields, entry.FieldHandle)
	printFields(w, fields)
	if !whole {
		return
	}
	fmt.Fprintf(w, "signing  %d for a transfer, %d to manage contacts; trustees as last resort: %t\n",
		h.TransferThreshold, h.ManageThreshold, h.LastResort)
	for _, contact := range h.Contacts {
		fmt.Fprintf(w, "contact  %s  %s  (%s)\n", contact.Key, contact.Roles.Within(contact.Range), Origin(contact.Origin))
		if !contact.Details.Hash.IsZero() {
			fmt.Fprintf(w, "  private details: document %s of entry %d\n", contact.Details.Hash.Short(), contact.Details.Index)
		}
	}
}

func printFields(w io.Writer, fields map[string]string) {
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		for line := range strings.SplitSeq(fields[name], "\n") {
			fmt.Fprintf(w, "  %s: %s\n", printable.Text(name), printable.Text(line))
		}
	}
}
