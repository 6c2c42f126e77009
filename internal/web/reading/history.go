package reading

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/incident/dating/snapshots"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/verifying"
	"meridian.example/cadastre/internal/registry/answers"
	"meridian.example/cadastre/internal/registry/headline"
	"meridian.example/cadastre/internal/web/bridge"
)

type HistoryRequest struct {
	Subject string `json:"subject"`
	Before  string `json:"before,omitempty"`
}

type History struct {
	Title    string    `json:"title"`
	Entries  []Entry   `json:"entries"`
	Next     string    `json:"next,omitempty"`
	Proof    Proof     `json:"proof"`
	Warnings []Warning `json:"warnings"`
}

type Entry struct {
	Index    uint64   `json:"index,string"`
	ID       entry.ID `json:"id,omitzero"`
	Op       string   `json:"op"`
	Headline string   `json:"headline,omitempty"`
	Says     string   `json:"says"`
	Signers  []Signer `json:"signers,omitempty"`
	When     string   `json:"when,omitempty"`
	Level    string   `json:"level"`
	Notes    []string `json:"notes,omitempty"`
}

// The levels of an Entry.
const (
	plain     = "plain"
	attention = "attention"
	alarm     = "alarm"
	undone    = "undone"
)

func (r *Reader) history(ctx context.Context, request HistoryRequest) (History, error) {
	c := r.client
	epoch, before, err := parseBefore(request.Before)
	if err != nil {
		return History{}, bridge.BadInput(err)
	}
	subject, err := c.Subject(ctx, strings.TrimSpace(request.Subject))
	if err == nil {
		err = answers.CheckIsHolder(ctx, c, subject)
	}
	if err != nil {
		if errors.Is(err, answers.ErrNoSuchID) { // whose advice is for an auditor
			err = fmt.Errorf("%w %s", answers.ErrNoSuchID, subject.Holder)
		}
		return History{}, blameInput(err)
	}
	h, err := c.History(ctx, subject, before, history.DefaultLimit)
	if err != nil {
		return History{}, err
	}
	if epoch != 0 && history.RecoveredBetween(c.Chain(), epoch, h.Checkpoint.Epoch) {
		return History{}, errors.New("the registry was recovered while this history was read, so its first entries may no longer stand: open it again")
	}
	return r.showHistory(ctx, h)
}

// blameInput marks an error that neither the registry nor the network caused, as that a name is nobody's.
func blameInput(err error) error {
	if bridge.KindOf(err) == bridge.Failed {
		return bridge.BadInput(err)
	}
	return err
}

// parseBefore reads a History's Next, which also has the epoch of the pages so far.
func parseBefore(text string) (epoch, before uint64, err error) {
	if text == "" {
		return 0, history.Newest, nil
	}
	epochText, beforeText, _ := strings.Cut(text, ":")
	epoch, epochErr := strconv.ParseUint(epochText, 10, 64)
	before, beforeErr := strconv.ParseUint(beforeText, 10, 64)
	if epochErr != nil || beforeErr != nil || before == 0 {
		return 0, 0, fmt.Errorf("%.40q is not a place in a history: open the history again", text)
	}
	return epoch, before, nil
}

func (r *Reader) showHistory(ctx context.Context, h *history.History) (History, error) {
	c := r.client
	shown := History{Title: h.Subject.String(), Entries: []Entry{}}
	shown.Proof, shown.Warnings = proofOf(c, c.Head()) // which is the history's, or extends it
	proof := &shown.Proof
	proof.Proven = append([]string{"Each entry shown is in the log."}, proof.Proven...)
	proof.NotProven = append(append(proof.NotProven, h.NotProven...), namesAreOfToday)
	if err := answers.AddCauses(ctx, c.NewTracer(), h); err != nil {
		proof.NotProven = append(proof.NotProven, sentence(err.Error()))
	}
	dates := snapshots.NewReader()
	defer dates.Close()
	answers.AddDates(ctx, dates, c, h)

	var holders []entry.HolderID
	if !h.Subject.Range.Valid() {
		holders = append(holders, h.Subject.Holder)
	}
	for _, item := range h.Items {
		holders = append(holders, partiesOf(item)...)
	}
	called, err := nameAll(ctx, c, holders)
	if err != nil {
		return shown, err
	}
	if !h.Subject.Range.Valid() {
		shown.Title = called.in(h.Subject.Holder.Short(), holders[:1])
	}
	for _, item := range h.Items {
		shown.Entries = append(shown.Entries, entryOfItem(item, called))
	}
	if h.Next > 0 {
		shown.Next = fmt.Sprintf("%d:%d", h.Checkpoint.Epoch, h.Next)
	}
	if raised, err := c.AnyAlarm(ctx); err != nil {
		shown.Warnings = append(shown.Warnings, followerAlarm(answers.UndescribedAlarm(err).Error()))
	} else if raised != nil {
		shown.Warnings = append(shown.Warnings, followerAlarm(api.AlarmWarning(raised.Index)))
	}
	return shown, ctx.Err()
}

func partiesOf(item history.Item) (parties []entry.HolderID) {
	if item.Change != nil {
		return item.Change.Parties()
	}
	for _, imported := range item.Imports {
		parties = append(parties, imported.Holder)
	}
	return parties
}

func entryOfItem(item history.Item, called names) Entry {
	e := Entry{
		Index: item.Index, ID: item.ID, Op: item.Op, Says: called.in(item.Says, partiesOf(item)),
		Signers: called.signers(item.Signers, partiesOf(item)), When: explain.During(item.Logged), Level: plain,
	}
	if item.Change != nil {
		e.Headline = called.in(headline.Of(item.Change.Op), partiesOf(item))
	}
	for _, note := range append(verifying.Marks(item), verifying.Remarks(item)...) {
		e.Notes = append(e.Notes, called.in(sentence(note), partiesOf(item)))
	}
	switch {
	case item.Standing == history.SetAside || item.Standing == history.Partly || item.Standing == history.LeftOut || item.Standing == history.GivenUp:
		e.Level = undone
	case !item.Imported && len(item.Signers) == 0:
		e.Level = alarm
	case item.Standing == history.Unknown || item.Order || len(item.Stolen) > 0:
		e.Level = attention
	}
	return e
}
