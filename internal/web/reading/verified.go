package reading

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/incident/certified"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/verifying"
	"meridian.example/cadastre/internal/registry/answers"
	"meridian.example/cadastre/internal/registry/headline"
	"meridian.example/cadastre/internal/web/bridge"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// A verification lays out the report on one genuine file, and says whether what it shows still stands.
type verification struct {
	Verified
	ctx      context.Context
	client   *client.Client
	known    certified.History
	isOnline bool
}

// The outcomes, with undone.
const valid, undecided = "valid", "undecided"

func (v *verification) show(report verifying.Report) Verified {
	v.Kind, v.Outcome = report.Kind, valid
	if verifying.IsUndone(report.Doubt) {
		v.Outcome = undone
	} else if report.Doubt != nil {
		v.doubt(sentence(report.Doubt.Error()))
	}
	switch p := report.Parts; {
	case report.Kind == "fork":
		var text strings.Builder
		report.Print(&text)
		return Verified{Kind: report.Kind, Outcome: "fork", Title: "This proves that the registry has forked", Says: "Send it to the trustees.", Text: text.String()}
	case p.Receipt != nil:
		v.showReceipt(p.Receipt, p.Fate)
	case p.Notice != nil:
		v.showNotice(p.Notice)
		v.doubtIfRecoveredSince(p.Notice.Epoch, "ask for that one's notice")
	case p.History != nil:
		v.Says, v.Entries = fmt.Sprintf("It is a history of %s.", p.History.Subject), v.entries(p.History.Items...)
		v.Proven = []string{fmt.Sprintf("Each entry shown was in the log at checkpoint %s.", p.History.Checkpoint)}
		v.NotProven = append(v.NotProven, p.History.NotProven...)
		v.doubtIfRecoveredSince(p.History.Checkpoint.Epoch, "open the history again")
	}
	return v.titled()
}

func (v *verification) showCertificate(report verifying.Report, record *trust.Record) Verified {
	v.Kind, v.Outcome, v.Says = report.Kind, valid, "It is the trustees' account of a recovery."
	v.Proven, v.NotProven = report.Parts.Proven, report.Parts.NotProven
	if len(record.Vouches) > 0 {
		v.NotProven = append(v.NotProven, "Its lines that begin with #vouches. They are notes for the trustees, which the certificate does not sign, and on which nothing above rests.")
	}
	v.doubtIfRecoveredSince(record.Epoch, "that one's certificate supersedes this one")
	return v.titled()
}

func (v *verification) showFence(order *trust.Fence) (Verified, error) {
	chain := v.known.Chain
	now := chain.Current().Number
	if order.Epoch == 0 || order.Epoch > now {
		return Verified{}, fmt.Errorf("it is a fence of epoch %d, and no replica has shown an epoch after %d", order.Epoch, now)
	}
	if err := chain.Epoch(order.Epoch).CheckFence(order); err != nil {
		return Verified{}, err
	}
	v.Kind, v.Outcome = "fence", valid
	v.Says = fmt.Sprintf("It is the trustees' order to stop the writes of epoch %d, giving the reason %.200q.", order.Epoch, order.Reason)
	if now > order.Epoch {
		v.Says += fmt.Sprintf(" That is over: the registry is now in epoch %d.", now)
	}
	v.Proven, v.NotProven = []string{"A quorum of that epoch's trustees signed it."}, []string{"That it was sent to the witnesses."}
	return v.titled(), nil
}

func (v *verification) titled() Verified {
	v.Title = fmt.Sprintf("This %s is genuine", v.Kind) + map[string]string{undone: ", but a recovery undid what it shows", undecided: ", but what it shows may not stand"}[v.Outcome]
	v.NotProven = bridge.RewordEach(v.NotProven)
	return v.Verified
}

func (v *verification) doubt(why string) {
	if v.Outcome == valid {
		v.Outcome, v.NotProven = undecided, slices.Insert(v.NotProven, 0, why)
	}
}

const unasked = "That no later recovery has undone it, since no replica gave a proven answer."

func (v *verification) doubtIfRecoveredSince(epoch uint64, remedy string) {
	chain := v.known.Chain
	if now := chain.Current().Number; history.RecoveredBetween(chain, epoch, now) {
		v.doubt(fmt.Sprintf("That it still stands after the recovery that opened epoch %d: %s.", history.LatestRecovery(chain, now).Epoch, remedy))
	} else if !v.isOnline {
		v.doubt(unasked)
	}
}

func (v *verification) showReceipt(p *receipt.Proven, fate certified.Fate) {
	at := fmt.Sprintf("checkpoint %s, which %d witnesses and %d mirrors cosigned at %s", p.Checkpoint, p.Witnesses, p.Mirrors, p.Cosigned.UTC().Format(time.RFC3339))
	if p.Answer != nil {
		var text strings.Builder
		fmt.Fprint(&text, verifying.DescribeFate(v.known, fate, true), "\n")
		answers.Print(&text, p.Answer)
		v.Kind, v.Says, v.Text = "answer", fmt.Sprintf("It is what the registry answered about %s.", p.Query), text.String()
		v.Proven = []string{"This was the whole answer at " + at + "."}
		v.NotProven = append(v.NotProven, "That it is still the answer, or that every change behind it was authorized.")
		if p.Answer.Query.Kind == state.QueryHolder && p.Answer.Holder != nil {
			v.NotProven = append(v.NotProven, "Which numbers it holds. Those are another answer, which this file leaves out.")
		}
		v.doubtIfRecoveredSince(p.Checkpoint.Epoch, "look it up again")
		return
	}
	v.Says, v.Proven = fmt.Sprintf("It is for entry %d of the log.", p.Index), []string{"The entry is in " + at + "."}
	if p.Change == nil {
		v.Says += " That entry is no change."
		return
	}
	item := history.Item{Index: p.Index, ID: p.ID, Op: p.Change.Op.Code().String(), Says: p.Says, Signers: p.Signers, Change: p.Change, Standing: fate.Standing, Verdict: fate.Verdict}
	switch isJudged := v.known.Recovery != nil && fate.Standing != history.Unaudited; {
	case p.LaterRecovery != 0 && !isJudged:
		item = v.judged(item, p.LaterRecovery)
	case !v.isOnline:
		v.doubt(unasked)
	}
	v.Entries = v.entries(item)
	v.NotProven = append(v.NotProven, "That those keys had the authority. Only an audit shows that.")
}

// judged asks the registry for its proof of what the latest recovery made of a change.
func (v *verification) judged(item history.Item, recovery uint64) history.Item {
	item.Standing = history.Unknown
	if parties := item.Change.Parties(); v.isOnline && len(parties) > 0 {
		h, err := v.client.History(v.ctx, history.Subject{Holder: parties[0]}, item.Index+1, 1)
		if err == nil && len(h.Items) > 0 && h.Items[0].Index == item.Index && h.Items[0].ID == item.ID {
			item = h.Items[0]
		}
	}
	if (certified.Fate{Standing: item.Standing}).Undone() {
		v.Outcome = undone
	} else if item.Standing != history.Kept {
		v.doubt(fmt.Sprintf("That the recovery which opened epoch %d let it stand. No replica showed that, so give that recovery's certificate too.", recovery))
	}
	return item
}

func (v *verification) showNotice(n *notice.Notice) {
	v.Says = fmt.Sprintf("It tells %s what the recovery that opened epoch %d undid.", headline.Name(n.Holder, n.Handle), n.Epoch)
	if !n.Exists {
		v.Says += " That holder does not exist in the recovered registry."
	}
	var findings strings.Builder
	verifying.PrintFindings(&findings, n)
	v.Text = bridge.Reword(findings.String())
	shown := verifying.UndoneToShow(n)
	var items []history.Item
	for _, u := range shown {
		items = append(items, u.Item)
	}
	v.Entries = v.entries(items...)
	for i, u := range shown {
		for _, line := range verifying.AdviceOn(u) {
			v.Entries[i].Notes = append(v.Entries[i].Notes, sentence(bridge.Reword(line)))
		}
	}
	if left := len(n.Undone) - len(shown); left > 0 {
		v.Says += fmt.Sprintf(" %s more changes of the same kinds are not shown.", explain.Commas(left))
	}
	v.Proven = []string{"Each entry shown is in the recovered log, and the trustees signed its verdict and the state of these keys."}
	if n.Complete {
		v.Proven = append(v.Proven, "The list is complete: this recovery set aside no other change that names this holder.")
	}
	v.NotProven = append(v.NotProven, n.NotProven...)
}

// entries has ids for any names that no replica gives.
func (v *verification) entries(items ...history.Item) (shown []Entry) {
	var called names
	if v.isOnline && len(items) > 0 {
		var holders []entry.HolderID
		for _, item := range items {
			holders = append(holders, partiesOf(item)...)
		}
		called, _ = nameAll(v.ctx, v.client, holders)
		v.NotProven = append(v.NotProven, namesAreOfToday)
	}
	for _, item := range items {
		shown = append(shown, entryOfItem(item, called))
	}
	return shown
}
