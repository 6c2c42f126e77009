package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"meridian.example/cadastre/trust"
)

// An attached run is told only which nodes were away when. What each stretch of time allows follows from
// that, and from the fences and epochs that the cosigners showed.

const (
	clockError = second      // between the timeline and the recorder
	returnTime = 15 * second // that a node may take to be of use again
	failTime   = 10 * second // within which some change must be saved, whoever has just failed
)

// A fault is one line of a timeline.
type fault struct {
	From, To int64
	Kind     string // down or cut; or quick, which is no fault, and asks for edits under 2 s
	Names    []string
}

// addAccounts adds what the one who ran the registry has to tell.
func (r *record) addAccounts(timeline, certificate string) {
	if base = attachedBase; timeline == "" {
		giveUp("the record of an attached run needs -timeline, which is empty if there was no fault")
	}
	for _, words := range linesOf(timeline) {
		words = append(words, "", "")[:max(3, len(words))]
		from, err1 := strconv.ParseFloat(words[0], 64)
		to, err2 := strconv.ParseFloat(words[1], 64)
		f := fault{int64(from * 1e9), int64(to * 1e9), words[2], words[3:]}
		if err1 != nil || err2 != nil || f.To < f.From || !slices.Contains([]string{"down", "cut", "quick"}, f.Kind) {
			giveUp("%s: %q is not FROM TO down|cut|quick NAME...", timeline, strings.Join(words, " "))
		}
		r.Attached.Timeline = append(r.Attached.Timeline, f)
		r.Faults[f.Kind]++
	}
	slices.SortFunc(r.Attached.Timeline, func(a, b fault) int { return cmp.Compare(a.From, b.From) })
	if certificate != "" {
		r.addCertificate(certificate)
	}
	chain, err := trust.Parse([]byte(r.Chain))
	must(err)
	for _, e := range chain.Epochs() {
		if e.Record.Kind == trust.Recovery && e.Record.Head.Size > r.Attached.Size && r.Quarantine[e.Number] == nil {
			giveUp("epoch %d is a recovery: give its -certificate", e.Number)
		}
	}
}

// struck reports whether a node may have been away at some time between start and end.
func (a *attachment) struck(name string, start, end int64) bool {
	return a != nil && slices.ContainsFunc(a.Timeline, func(f fault) bool {
		return f.From-clockError < end && start < f.To+clockError && slices.Contains(f.Names, name)
	})
}

// count returns how many of the nodes were surely of use at a time, and how many may have been.
func (a *attachment) count(names []string, t int64) (sure, maybe int) {
	for _, name := range names {
		if slices.Contains(a.Down, name) {
			continue
		}
		if !slices.Contains(a.Liars, name) && !a.struck(name, t-returnTime, t) {
			sure++
		}
		if !slices.ContainsFunc(a.Timeline, func(f fault) bool {
			return f.From+clockError < t && t < f.To-clockError && slices.Contains(f.Names, name)
		}) {
			maybe++
		}
	}
	return sure, maybe
}

// countRestarts says which process of a replica gave each answer.
func (c *checker) countRestarts() {
	if c.Attached == nil {
		return
	}
	for _, r := range c.Reads {
		if r.Process == 0 {
			continue
		}
		r.Process = 1
		for _, f := range c.Attached.Timeline {
			if f.Kind == "down" && f.From-clockError < r.End && slices.Contains(f.Names, r.Replica) {
				if r.Process++; r.Start < f.From+clockError {
					r.Process = 0
					break
				}
			}
		}
	}
}

// A life is an epoch's times, as the recorder saw them. What it never saw is at the end of time.
type life struct {
	*trust.Epoch
	replicas []string
	served   int64 // the first change was saved in it
	unfenced int64 // no cosigner was fenced before this
	fenced   int64 // from then on too few witnesses were left
	current  int64 // no cosigner was in the next epoch before this
	replaced int64 // a quorum of witnesses was
}

func membersOf(g trust.Group) (names []string) {
	for _, m := range g.Members {
		names = append(names, m.Name)
	}
	return names
}

// pollBefore is the start of the last poll that had ended by a time.
func (c *checker) pollBefore(t int64) int64 {
	if n, _ := slices.BinarySearchFunc(c.Polls, t, func(p *poll, t int64) int { return cmp.Compare(p.Seen, t) }); n >= 2 {
		return c.Polls[n-2].Seen
	}
	return c.Attached.Start
}

func (c *checker) lives() (lives []life) {
	const never = math.MaxInt64 / 2
	a := c.Attached
	for _, e := range c.chain.Epochs() {
		if next := c.chain.Epoch(e.Number + 1); next != nil && next.Record.Head.Size < a.Size {
			continue
		}
		one := life{e, a.New, never, never, never, never, never}
		if c.recoveredHead(c.At.Epoch) > c.recoveredHead(e.Number) && len(a.Old) > 0 {
			one.replicas = a.Old
		}
		for _, w := range c.Submits {
			if w.Outcome == "saved" && w.At.Epoch == e.Number && w.Index > e.Record.Head.Size {
				one.served = min(one.served, w.End)
			}
		}
		open := slices.DeleteFunc(membersOf(e.Config.Witnesses), func(name string) bool { return slices.Contains(a.Down, name) })
		moved := map[string]bool{}
		for _, s := range c.Stands {
			if s.Epoch < e.Number || s.Epoch == e.Number && !s.Fenced {
				continue
			}
			one.unfenced = min(one.unfenced, c.pollBefore(s.Seen))
			if open = slices.DeleteFunc(open, func(name string) bool { return name == s.Name }); len(open) < e.Config.Witnesses.Quorum {
				one.fenced = min(one.fenced, s.Seen)
			}
			if s.Epoch > e.Number {
				one.current = min(one.current, c.pollBefore(s.Seen))
				if _, role := e.Cosigner(s.Name); role == trust.Witness {
					moved[s.Name] = true
				}
				if len(moved)+len(a.Liars) >= e.Config.Witnesses.Quorum {
					one.replaced = min(one.replaced, s.Seen)
				}
			}
		}
		lives = append(lives, one)
	}
	return lives
}

// allows is what must hold at a time from the epoch's first saved change until the next epoch.
func (l life) allows(a *attachment, t int64) (allows string, noReads bool) {
	witnesses, mirrors := l.Config.Witnesses, l.Config.Mirrors
	sureW, maybeW := a.count(membersOf(witnesses), t)
	sureM, maybeM := a.count(membersOf(mirrors), t)
	sureR, maybeR := a.count(l.replicas, t)
	majority := len(l.replicas)/2 + 1
	switch {
	case t > l.fenced:
		return fenced, sureR == 0
	case maybeW < witnesses.Quorum || maybeM < mirrors.Quorum || maybeR < majority:
		return noWrites, sureR == 0
	case t < l.unfenced && sureW >= witnesses.Quorum && sureM >= mirrors.Quorum && sureR >= majority:
		return writesGoOn, false
	}
	return readsGoOn, sureR == 0
}

func (c *checker) windowsOfTimeline() (windows []window) {
	a := c.Attached
	if a == nil {
		return nil
	}
	var edges []int64
	for _, f := range a.Timeline {
		if f.Kind == "quick" {
			windows = append(windows, window{Start: f.From, End: f.To, Allows: quickWrites, Name: "the timeline"})
		} else {
			edges = append(edges, f.From-clockError, f.From+clockError, f.To-clockError, f.To+clockError+returnTime)
		}
	}
	for _, l := range c.lives() {
		start, end := max(a.Start, l.served), min(a.End, l.current)
		cuts := slices.DeleteFunc(append(slices.Clone(edges), start, l.unfenced, l.fenced, end), func(t int64) bool { return t < start || t > end })
		slices.Sort(cuts)
		cuts = slices.Compact(cuts)
		var stretches []window
		for i := 1; i < len(cuts); i++ {
			w := window{Start: cuts[i-1], End: cuts[i], Name: fmt.Sprint("epoch ", l.Number)}
			w.Allows, w.NoReads = l.allows(a, w.Start+(w.End-w.Start)/2)
			if n := len(stretches) - 1; n >= 0 && stretches[n].Allows == w.Allows && stretches[n].NoReads == w.NoReads {
				stretches[n].End = w.End
			} else {
				stretches = append(stretches, w)
			}
		}
		for _, w := range stretches {
			if w.Allows == writesGoOn { // Some change must be saved in every part of it.
				for t := w.Start; t+failTime <= w.End; t += failTime / 2 {
					windows = append(windows, window{Start: t, End: t + failTime, Allows: resumes, Name: w.Name})
				}
				w.Allows, w.Name = readsGoOn, w.Name+" with its quorums"
			}
			windows = append(windows, w)
		}
		// The next epoch must take writes once a minute has passed with no fault that began or ended.
		calm := l.replaced
		for _, t := range slices.Sorted(slices.Values(edges)) {
			if t > calm && t < calm+int64(repairTime) {
				calm = t
			}
		}
		if calm += int64(repairTime); calm < a.End {
			windows = append(windows, window{Start: l.replaced, End: calm, Allows: resumes, Name: fmt.Sprint("after epoch ", l.Number)})
		}
	}
	return windows
}

// reportTimeline prints what was demanded when, and what the clients saw then.
func (c *checker) reportTimeline() {
	if c.Attached == nil {
		return
	}
	others := 0
	for index := range c.others {
		if index >= c.Attached.Size {
			others++
		}
	}
	fmt.Printf("attached at entry %d, from %s to %s; others logged %d changes since\n", c.Attached.Size, clock(c.Attached.Start), clock(c.Attached.End), others)
	var ends []int64
	for _, w := range c.Submits {
		if w.Outcome == "saved" && !w.Again && w.End >= c.Attached.Start && w.End <= c.Attached.End {
			ends = append(ends, w.End)
		}
	}
	slices.Sort(ends)
	for i := 1; i < len(ends); i++ {
		if gap := ends[i] - ends[i-1]; gap > 2*second {
			fmt.Printf("no change was saved for %.1f s from %s\n", float64(gap)/1e9, clock(ends[i-1]))
		}
	}
	progress := 0
	for _, w := range c.windowsOfTimeline() {
		if w.Allows == resumes {
			progress++
			continue
		}
		var took []int64
		for _, s := range c.Submits {
			if s.Outcome == "saved" && !s.Again && s.Start >= w.Start && s.Start < w.End {
				took = append(took, s.End-s.Start)
			}
		}
		fmt.Printf("%s to %s, %s: held to %q, reads demanded %v; %d saved, p50 %d ms, p99 %d ms, most %d ms\n", clock(w.Start), clock(w.End), w.Name, w.Allows, !w.NoReads,
			len(took), quantile(took, .5)/1e6, quantile(took, .99)/1e6, quantile(took, 1)/1e6)
	}
	fmt.Println(progress, "windows demanded a saved change")
}
