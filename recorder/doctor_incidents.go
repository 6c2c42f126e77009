package main

import (
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
)

func anyOne[T any](items []*T) *T { return midway(items, func(*T) bool { return true }) }

// incidentCases spoil robberies, sittings, meetings, exports, excerpts, first watches and handshakes.
func incidentCases(truth *checker) []spoiling {
	// forgery is the first of a theft, and the holder that it names.
	forgery := func() (t *theft, holder int) {
		t = midway(truth.Thefts, func(t *theft) bool { return t.first > 0 })
		return t, slices.IndexFunc(truth.ofHolder[:], func(list []uint64) bool { return slices.Contains(list, t.first) })
	}
	acting := func(r *record, what, statement string) *act {
		return midway(pointers(anyOne(r.Meetings).Acts), func(a *act) bool { return a.What == what && a.Statement == statement })
	}
	withoutYes := func(statement string) func(*record) {
		return func(r *record) {
			m, who := anyOne(r.Meetings), acting(r, "yes", statement).Who
			m.Acts = slices.DeleteFunc(m.Acts, func(a act) bool { return a.Who == who && a.What == "yes" && a.Statement == statement })
		}
	}
	parted := func(r *record) *parting {
		return midway(pointers(anyOne(r.Meetings).Partings), func(p *parting) bool { return p.Ended && !p.Late })
	}
	filled := func(r *record) (*excerpt, uint64) {
		x := midway(r.Excerpts, func(x *excerpt) bool { return len(x.Leaves) > 0 })
		return x, slices.Min(slices.Collect(maps.Keys(x.Leaves)))
	}
	return []spoiling{
		{"forgery-stands", func(r *record) { t, _ := forgery(); delete(r.Quarantine[t.Epoch+1], t.first) }},
		{"never-sent", func(r *record) { forgery(); r.Thefts = nil }},
		{"never-sent", func(r *record) { // An entry from beside the thief's.
			t, _ := forgery()
			r.Sent[midway(r.Submits, func(w *submit) bool { return w.Index > t.To && w.At.Epoch == t.Epoch }).Change].Entry = nil
		}},
		{"wrong-answer", func(r *record) { // The robbed registry is wrong about a block that the thief never touched.
			midway(r.Reads, func(a *read) bool {
				return !a.Failed && a.Kind == "rdap" && truth.forged(a.At) && !truth.showsForgery(a)
			}).Saw.Mark = "m0"
		}},
		{"follower-serves-a-forgery", func(r *record) {
			midway(r.Reads, func(a *read) bool { return !a.Failed && a.Kind == "cell" && truth.forged(a.At) }).Replica = "follower1"
		}},
		{"wrong-answer", func(r *record) { // A thief keeps a block after the recovery.
			t, _ := forgery()
			midway(r.Reads, func(a *read) bool {
				return !a.Failed && !a.Raw && a.Kind == "cell" && a.At.Epoch > t.Epoch && !truth.forged(a.At) &&
					slices.ContainsFunc(truth.ofCell[a.Cell], func(index uint64) bool { return truth.forgeries[index] })
			}).Saw.Spans[0][2] = stranger
		}},
		{"wrong-standing", func(r *record) { // A forgery is called kept.
			isAside := func(it item) bool { return truth.forgeries[it.Index] && it.Standing == "set-aside" }
			a := midway(r.Reads, func(a *read) bool { return !a.Failed && slices.ContainsFunc(a.Items, isAside) })
			a.Items[slices.IndexFunc(a.Items, isAside)].Standing = "kept"
		}},
		{"atom-lists-a-forgery", func(r *record) {
			t, _ := forgery()
			midway(r.Atoms, func(p *atomPage) bool { return p.Undone[t.first] }).Undone[t.first] = false
		}},
		{"first-watch-misses-a-forgery", func(r *record) {
			_, holder := forgery()
			r.FirstWatches = append(r.FirstWatches, &firstWatch{Holder: holder, Next: r.At.Size, After: r.At})
		}},
		{"first-watch-misses", func(r *record) { w := anyOne(r.FirstWatches); w.Events = w.Events[len(w.Events)/2:] }},
		{"first-watch-stops-short", func(r *record) { w := anyOne(r.FirstWatches); w.Next, w.Events = 1, nil }},
		{"first-watch-invents", func(r *record) { anyOne(anyOne(r.FirstWatches).Events).ID = entry.ID{1} }},
		{"atom-lacks-the-value", func(r *record) {
			midway(r.Atoms, func(p *atomPage) bool {
				return slices.ContainsFunc(truth.ofHolder[p.Holder], func(index uint64) bool {
					return len(p.Marks[index]) > 0 && !p.Undone[index] && truth.markOf(index) != ""
				})
			}).Marks = nil
		}},
		{"wrong-excerpt", func(r *record) { x, first := filled(r); delete(x.Leaves, first) }},
		{"excerpt-unproven", func(r *record) { x, _ := filled(r); x.Roots[0][0]++ }},
		{"wrong-certificate", func(r *record) { anyOne(r.Handshakes).Shown[40]++ }},
		{"wrong-export", func(r *record) {
			text := midway(pointers(r.Exports), func(s *string) bool { return strings.Contains(*s, `"mark":"m`) })
			*text = strings.ReplaceAll(*text, `"mark":"m`, `"mark":"x`)
		}},
		{"sitting-fails", func(r *record) { s := anyOne(r.Sittings); s.Forged = !s.Forged }},
		{"no-base", func(r *record) { s := anyOne(r.Sittings); s.Bases = []uint64{s.Saved - 1} }},
		{"base-off-the-log", func(r *record) { anyOne(r.Sittings).Bases[0]-- }},
		{"wrong-base", func(r *record) {
			b := anyOne(r.BaseChecks)
			b.Bases, b.StolenFrom = []uint64{b.StartedAt + 1}, b.StartedAt+1
		}},
		{"wrong-base", func(r *record) { b := anyOne(r.BaseChecks); b.StartedAt, b.StolenFrom = 1000, 999 }},
		{"true-record-not-passed", func(r *record) { anyOne(r.BaseChecks).Job.Status = 4 }},
		{"other-words", func(r *record) { acting(r, "asks", "record").Text += " and more" }},
		{"true-draft-doubted", func(r *record) { acting(r, "asks", "fence").What = "doubts" }},
		{"true-draft-doubted", func(r *record) {
			m := anyOne(r.Meetings)
			m.Acts = append(slices.DeleteFunc(m.Acts, func(a act) bool { return a.What == "reads" }), act{What: "asks which"})
		}},
		{"signed-other-words", func(r *record) {
			m, who := anyOne(r.Meetings), acting(r, "yes", "fence").Who
			for i := range m.Acts {
				if m.Acts[i].Who == who {
					m.Acts[i].Text = "other words"
				}
			}
		}},
		{"commander-gives-up", func(r *record) { acting(r, "asks", "fence").What = "ends" }},
		{"signed-unasked", withoutYes("record")},
		{"published-unasked", withoutYes("fence")},
		{"published-unasked", withoutYes("record")},
		{"done-without-a-quorum", withoutYes("fence")},
		{"done-without-a-quorum", withoutYes("record")},
		{"mailbox-stalls", func(r *record) { anyOne(r.Meetings).Opened = false }},
		{"attend-fails", func(r *record) { parted(r).Status = 1 }},
		{"attend-stays", func(r *record) { parted(r).Ended = false }},
		{"trust-file-stays-old", func(r *record) { parted(r).Epoch = 0 }},
	}
}

// timelineCases spoil what only an attached run has.
func timelineCases(truth *checker) []spoiling {
	first := truth.lives()[0]
	during := func(allows string) window {
		return *midway(pointers(truth.windowsOfTimeline()), func(w *window) bool { return w.Allows == allows && !w.NoReads && w.End-w.Start > 8*second })
	}
	readIn := func(r *record, w window) *read {
		return midway(r.Reads, func(a *read) bool {
			return a.Kind == "cell" && !a.Raw && !a.Failed && a.Start > w.Start+noticeTime && a.End < w.End
		})
	}
	away := func(names []string) func(*record) {
		return func(r *record) {
			w := during(resumes)
			r.Attached.Timeline = append(r.Attached.Timeline, fault{w.Start, w.End, "cut", names})
		}
	}
	return []spoiling{
		{"saved-without-quorum", away(membersOf(first.Config.Witnesses)[first.Config.Witnesses.Quorum-1:])},
		{"saved-without-quorum", away(membersOf(first.Config.Mirrors)[1:])},
		{"saved-without-quorum", away(slices.Concat(truth.Attached.Old, truth.Attached.New))},
		{"saved-without-quorum", func(r *record) { // The witnesses were fenced from the start.
			for _, s := range r.Stands {
				s.Fenced = true
			}
		}},
		{"no-progress", func(r *record) {
			w := during(resumes)
			r.Submits = slices.DeleteFunc(r.Submits, func(s *submit) bool { return s.End >= w.Start && s.Start <= w.End })
		}},
		{"no-progress", func(r *record) { // The new epoch took no write for five minutes.
			during(fenced)
			r.Attached.End += 300 * second
			r.Submits = slices.DeleteFunc(r.Submits, func(s *submit) bool { return s.At.Epoch > first.Number })
		}},
		{"read-failed", func(r *record) { readIn(r, during(readsGoOn)).Failed = true }},
		{"read-failed", func(r *record) { readIn(r, during(fenced)).Failed = true }},
		{"no-warning", func(r *record) { readIn(r, during(fenced)).Fenced = false }},
		{"two-states", func(r *record) { anyOne(pointers(r.Before.Subtrees))[0]++ }},
		{"never-sent", func(r *record) { r.Sent[0].Entry = nil }},
	}
}

func pointers[T any](items []T) (list []*T) {
	for i := range items {
		list = append(list, &items[i])
	}
	return list
}
