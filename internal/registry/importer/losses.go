package importer

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// Whatever the files say and the registry will not say again goes through loader.count, and
// stops the run until the operator accepts it. A later dump is read by the same code as the first.

// The losses that an operator can accept.
const (
	LossAbuseContacts     = "abuse-contacts"
	LossBadCharacters     = "bad-characters"
	LossBadValues         = "bad-values"
	LossDeleted           = "deleted-objects"
	LossDoubtfulText      = "doubtful-text"
	LossIncomplete        = "incomplete-dump"
	LossInvalidRoutes     = "invalid-routes"
	LossLongFields        = "long-fields"
	LossOrphans           = "orphans"
	LossOtherHolder       = "other-holder"
	LossOtherSource       = "other-source"
	LossPersonalLines     = "personal-lines"
	LossRouting           = "routing"
	LossRoutingAttributes = "routing-attributes"
	LossUnmarkedEnd       = "unmarked-end"
	// LossOtherClasses accepts the loss of every class that the registry does not keep. A class's name accepts that of one.
	LossOtherClasses = "other-classes"

	// lossOmitted is that of the fields which --omit names, and so needs no other consent.
	lossOmitted = "omitted"
)

// losses says how to avoid each loss.
var losses = map[string]string{
	LossAbuseContacts:     "add the dump that has the role and irt objects",
	LossBadCharacters:     "correct it, give the file's character set with --charset",
	LossBadValues:         "correct it, leave it out with --omit FIELD",
	LossDeleted:           "remove it from the dump",
	LossDoubtfulText:      "correct it, give --charset utf-8,NAME if whole lines are in UTF-8",
	LossIncomplete:        "download the dump again",
	LossInvalidRoutes:     "remove its rpki-ov-state if the route is right",
	LossLongFields:        "shorten it, leave it out with --omit FIELD",
	LossOrphans:           "correct it, add its row",
	LossOtherClasses:      "keep them in another system",
	LossOtherHolder:       "take both files from the same day",
	LossOtherSource:       "give --own-source NAME if the holders did register the objects of that source",
	LossPersonalLines:     "keep such lines with --publish FIELD",
	LossRouting:           "correct it",
	LossRoutingAttributes: "keep them in another system",
	LossUnmarkedEnd:       `compare its checksum with the producer's and add the line "# EOF"`,
}

func lossNames() string { return strings.Join(slices.Sorted(maps.Keys(losses)), ", ") }

// A Loss counts the things of one kind that the registry does not keep as the files have them.
type Loss struct {
	// Name is the value of --accept-loss that accepts it, or "omitted" for a field that --omit names.
	Name string `json:"loss"`
	// What is the class, attribute or source, for a loss that is counted by those.
	What     string `json:"what,omitempty"`
	Count    int    `json:"count"`
	First    Place  `json:"first"`
	Accepted bool   `json:"accepted"`
	// why is the finding for the first.
	why string
}

type lossKey struct{ name, what string }

// count counts something that is not kept. It is for what may be too frequent to list.
func (l *loader) count(name, what string, at Place) *Loss {
	key := lossKey{name, what}
	if l.lost[key] == nil {
		l.lost[key] = &Loss{Name: name, What: what, First: at, Accepted: l.options.accepts(name, what)}
	}
	l.lost[key].Count++
	return l.lost[key]
}

// lose counts something that is not kept, and lists it as a finding.
func (l *loader) lose(name string, at Place, kind, format string, args ...any) {
	l.loseOf(name, "", at, kind, format, args...)
}

func (l *loader) loseOf(name, what string, at Place, kind, format string, args ...any) {
	found := Finding{Place: at, Kind: kind, Message: fmt.Sprintf(format, args...), Loss: name}
	l.report.Findings = append(l.report.Findings, found)
	if loss := l.count(name, what, at); loss.Count == 1 {
		loss.why = found.Message
	}
}

func (o Options) accepts(name, what string) bool {
	has := func(name string) bool { return slices.Contains(o.AcceptLoss, name) }
	return name == lossOmitted || has(name) || name == LossOtherClasses && has(what) || name == LossRouting && has(LossOtherClasses)
}

// checkLosses fills in the report's losses, and adds a conflict for each name that the operator has yet to accept.
func (l *loader) checkLosses() {
	open := map[string][]Loss{}
	for _, key := range slices.SortedFunc(maps.Keys(l.lost), func(a, b lossKey) int { return cmp.Or(cmp.Compare(a.name, b.name), cmp.Compare(a.what, b.what)) }) {
		loss := *l.lost[key]
		l.report.Lost = append(l.report.Lost, loss)
		if !loss.Accepted {
			open[loss.Name] = append(open[loss.Name], loss)
		}
		switch loss.Name {
		case LossOtherClasses:
			l.report.NotImported[loss.What] = loss.Count
		case LossPersonalLines:
			l.report.Withheld[loss.What] = loss.Count
		}
	}
	for _, name := range slices.Sorted(maps.Keys(open)) {
		l.report.add(open[name][0].First, Conflict, "%s", l.askAbout(name, open[name]))
	}
}

// askAbout says what would be lost under one name, and how to avoid or accept that.
func (l *loader) askAbout(name string, all []Loss) string {
	var total int
	var whats, counts []string
	for _, loss := range all {
		total, whats, counts = total+loss.Count, append(whats, loss.What), append(counts, fmt.Sprint(loss.Count, " ", loss.What))
	}
	list := strings.Join(counts, ", ")
	why := all[0].why
	switch name {
	case LossOtherClasses:
		kept := ""
		if l.contactsRead > 0 {
			kept = ", but for the abuse mailboxes that other objects name"
		}
		return fmt.Sprintf("the registry does not keep some classes, so %s object(s) would be lost%s; %s, and pass --accept-loss %s", list, kept, losses[name], strings.Join(whats, ","))
	case LossRoutingAttributes:
		return fmt.Sprintf("of routes, domains and sets the registry keeps only what routers and name servers use, so these would be lost: %s; %s, and pass --accept-loss %s", list, losses[name], name)
	case LossOtherSource:
		why = "routes, domains or sets have a source that no imported row or network has, so their holders may never have seen them, and they would be left out: " + list
	case LossDeleted:
		why = "a class that begins with *xx marks an object that the old database has deleted, and it would be left out"
	}
	return fmt.Sprintf("%s; %s, or pass --accept-loss %s (findings of this kind: %d)", why, losses[name], name, total)
}

// PrintLosses writes a line for each name of a loss.
func PrintLosses(w io.Writer, lost []Loss) {
	for len(lost) > 0 {
		name, total := lost[0].Name, 0
		var counts []string
		for ; len(lost) > 0 && lost[0].Name == name; lost = lost[1:] {
			if total += lost[0].Count; lost[0].What != "" {
				counts = append(counts, fmt.Sprintf("%s (%d)", lost[0].What, lost[0].Count))
			}
		}
		fmt.Fprintf(w, "Loss %s: %s\n", name, cmp.Or(strings.Join(counts, ", "), fmt.Sprint(total)))
	}
}
