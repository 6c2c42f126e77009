package verifying

import (
	"fmt"
	"io"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/printable"
	"meridian.example/cadastre/internal/incident/certified"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/verdict"
)

func checkNotice(known certified.History, file []byte) (Report, error) {
	n, err := notice.Verify(known.Chain, file)
	if err != nil {
		return Report{}, err
	}
	value := struct {
		Valid bool   `json:"valid"`
		Kind  string `json:"kind"`
		*notice.Notice
	}{true, "notice", n}
	return Report{Kind: "notice", Value: value, Print: func(w io.Writer) { printNotice(w, n) }, Parts: Parts{Notice: n}}, nil
}

func printNotice(w io.Writer, n *notice.Notice) {
	fmt.Fprintf(w, "A valid notice of the recovery that opened epoch %d of %s.\nIt is for holder %s", n.Epoch, n.Registry, n.Holder)
	if n.Exists {
		fmt.Fprintf(w, ", %q.\n", n.Handle)
	} else {
		fmt.Fprintln(w, ", which does NOT EXIST in the recovered registry.")
	}
	PrintFindings(w, n)
	printUndone(w, n)
	fmt.Fprintln(w, "\nProven: each entry shown is in the recovered log, and the trustees signed its verdict and the state of these keys.")
	if n.Complete {
		fmt.Fprintln(w, "The list is complete: this recovery set aside no other change that names this holder.")
	}
	printable.List(w, "Not proven:", n.NotProven)
}

// PrintFindings prints what a recovery means for a holder, but for the list of undone changes.
func PrintFindings(w io.Writer, n *notice.Notice) {
	for _, key := range n.LostKeys {
		fmt.Fprintf(w, "LOST KEY: the trustees ruled %s stolen, and it is no longer a contact.\n", key)
	}
	if n.Keyless {
		fmt.Fprintln(w, "At the recovery, this holder had too few keys to manage itself. Unless cadastre lookup now shows a new one, ask the registry for an order that gives it one.")
	}
	printGivenUp(w, n)
	printNoticeSummary(w, n)
	for _, routing := range n.Routing {
		for _, line := range routing.Withdrawn {
			fmt.Fprintln(w, "WITHDRAWN:", line)
		}
		for _, line := range routing.Restored {
			fmt.Fprintf(w, "RESTORED to %.64q: %s\n", routing.Holder, line)
		}
		for _, line := range routing.NotRestored() {
			fmt.Fprintln(w, "NOT RESTORED:", line)
		}
	}
	for _, o := range n.Overwritten {
		fmt.Fprintf(w, "NOT RESTORED: part of %s, which entry %d overwrote. Find it with cadastre history %s, and sign the set again.\n", o.Set, o.By, o.Numbers)
	}
	for _, set := range n.Incomplete {
		fmt.Fprintf(w, "NOT RESTORED: %s lacks a page, and is in no filter until you replace it.\n", set.Set)
		if !set.Draft.IsZero() {
			fmt.Fprintf(w, "  TO SIGN, with all its members: the file that ends in .%s.change, whose change is %s\n", set.Draft.Short(), set.Draft)
		}
	}
	printWiped(w, n)
}

func printWiped(w io.Writer, n *notice.Notice) {
	for _, wiped := range n.Wiped {
		if wiped.Role == 0 {
			fmt.Fprintf(w, "NOT RESTORED: the details that entry %d gave contact %s, which was added again after entry %d hid them. Give them with cadastre contact details.\n", wiped.Given, wiped.Key, wiped.Hidden)
			continue
		}
		fmt.Fprintf(w, "NOT RESTORED: the %s role that entry %d gave contact %s, which was added again after entry %d hid it.\n", wiped.Role, wiped.Given, wiped.Key, wiped.Hidden)
		fmt.Fprintf(w, "  TO SIGN, if the key should have that role: the file that ends in .%s.change, whose change is %s\n", wiped.Draft.Short(), wiped.Draft)
	}
	for _, c := range n.Regained {
		fmt.Fprintf(w, "ROLES ARE BACK: contact %s now has %s, with whatever entry %d had taken before you wrote it again. Take any that it should not have with cadastre contact revoke.\n", c.Key, c.Roles, c.Hidden)
	}
}

func printUndone(w io.Writer, n *notice.Notice) {
	shown := UndoneToShow(n)
	for _, u := range shown {
		fmt.Fprintln(w)
		printItem(w, u.Item)
		for _, line := range AdviceOn(u) {
			fmt.Fprintf(w, "  %s\n", line)
		}
	}
	if left := len(n.Undone) - len(shown); left > 0 {
		fmt.Fprintf(w, "\n%s more of the same kinds are not shown. --json lists every one.\n", explain.Commas(left))
	}
}

// UndoneToShow returns those of a notice's changes that a person should read.
func UndoneToShow(n *notice.Notice) (shown []notice.Undone) {
	seen := map[kindUndone]int{}
	for _, u := range n.Undone {
		kind := kindOfUndone(n.Holder, u)
		if seen[kind]++; seen[kind] <= shownOfEachKind || len(u.Drafts) > 0 || u.Again || u.Own && u.Change.Op.Code() == entry.CodeTransfer || len(n.Undone) <= shownWhole {
			shown = append(shown, u)
		}
	}
	return shown
}

// AdviceOn says why a change was undone, and how to make it again.
func AdviceOn(u notice.Undone) []string {
	lines := []string{"why: " + whyUndone(u.Verdict)}
	for _, id := range u.Drafts {
		lines = append(lines, fmt.Sprintf("TO SIGN AGAIN: the file that ends in .%s.change, whose change is %s", id.Short(), id))
	}
	if len(u.Drafts) == 0 {
		lines = append(lines, howToRepeat(u))
	}
	return lines
}

func printGivenUp(w io.Writer, n *notice.Notice) {
	for _, g := range n.GivenUp {
		for _, hole := range g.Entries {
			fmt.Fprintf(w, "GIVEN UP: the recovery of epoch %d went without entries %d to %d.\n", g.Epoch, hole.First, hole.End-1)
		}
		for _, branch := range g.Branches {
			fmt.Fprintf(w, "GIVEN UP: the recovery of epoch %d went without a branch of %d entries (root %s).\n", g.Epoch, branch.Size, branch.Root)
		}
	}
	if len(n.GivenUp) > 0 {
		fmt.Fprintln(w, "Any change of this holder's that was given up is undone, even if it has a receipt. Make it afresh.")
		fmt.Fprintln(w, "An erasure may be lost too, and its document served again: repeat your erasures.")
	}
	for _, m := range n.Moved {
		switch {
		case m.Holding == nil:
			fmt.Fprintf(w, "MOVED: after the recovery, nobody holds %s.\n", m.Range)
		case m.Holding.Holder == n.Holder:
			fmt.Fprintf(w, "MOVED: after the recovery, this holder has %s.\n", m.Range)
		default:
			fmt.Fprintf(w, "MOVED: after the recovery, this holder does NOT have %s. Holder %s, %q, has it.\n", m.Range, m.Holding.Holder, m.Holding.Handle)
		}
	}
}

func whyUndone(v *verdict.Verdict) string {
	if v.Class == verdict.Dependent {
		return "it relied on a change that is set aside, and without that, " + v.Class.Reason(v.Fault)
	}
	return v.Class.Reason(v.Fault) + v.Caveat()
}

func howToRepeat(u notice.Undone) string {
	switch set, _, _ := inforce.PageIn(u.Change.Op); {
	case u.Again:
		return fmt.Sprintf("If you made it, and no later change of yours has ended it: cadastre change again NOTICE %d", u.Index)
	case !u.Own:
		return "No key that is now this holder's signed it. If it was yours all the same, make it afresh."
	case set != "":
		return "It is a page of " + set + ", and is made again with its list."
	case u.Verdict.Class == verdict.Voided:
		return "This holder's key signed it, and the trustees' ruling undid it. It may be a thief's work: make it afresh only if you know that you want it."
	}
	return "This holder's key signed it. If you made it, and it is still right, make it afresh."
}
