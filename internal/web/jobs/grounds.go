package jobs

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/drafter"
)

// A form, and then a review, can stay on a screen for hours. The leader refuses to overwrite what a signer had not
// seen, but it takes one key for one person, who knows what that key wrote. So the page checks for its other tabs.

// checkShown fails if a field that is written has, in any of present, a value that the form did not show.
func (a Asked) checkShown(d *drafter.Drafter, written entry.Fields, present ...map[string]string) {
	for name, value := range written.All() {
		for _, fields := range present {
			if now := fields[name]; now != a.shown(name) && now != value {
				d.Fail(fmt.Errorf("the field %s has changed since this form was opened, and is now %.500q: copy what you typed, and open the form again", name, now))
			}
		}
	}
}

func (a Asked) shown(name string) string {
	if i := slices.IndexFunc(a.Shown, func(f drafter.Field) bool { return f.Name == name }); i >= 0 {
		return a.Shown[i].Value
	}
	return ""
}

// checkForm fails if the form that gave a draft would not give it now, or not without a question.
func (of *draft) checkForm(ctx context.Context) error {
	if of.redraft == nil {
		return nil
	}
	again, err := of.redraft(ctx)
	switch {
	case err != nil && isFailure(err):
		return err
	case err != nil:
		return fmt.Errorf("the registry has changed since this was drafted, so go back to its form. %s", reworded{err}.Error())
	case again.Op.Code() != of.changes[0].Op.Code():
		return errors.New("the registry has changed since this was drafted, so go back to its form")
	}
	return nil
}

// checkUnmoved fails unless a draft that was never sent still does what its review showed.
func (d *Desk) checkUnmoved(ctx context.Context, of *draft) error {
	if of.shown == nil || of.wasSent() {
		return nil
	}
	if err := of.checkForm(ctx); err != nil {
		return err
	}
	now, err := d.describe(ctx, of, nil)
	if err == nil && !reflect.DeepEqual(now.Effects, of.shown) {
		return errors.New("nothing was sent, since the registry has changed what this would do: read it again")
	}
	return err
}

// checkNoneAwaited fails if a draft that was never sent would write over a change which is still on its way, and so was in no form or review.
// Taking a key or a role away waits for nothing, since the key may be stolen.
func (d *Desk) checkNoneAwaited(ctx context.Context, of *draft) error {
	if of.wasSent() || !slices.ContainsFunc(of.changes, func(change *client.Change) bool { return !restrains(change.Op) }) {
		return nil
	}
	earlier, err := d.client.Awaited(ctx, of.request, of.changes...)
	if earlier != nil {
		return fmt.Errorf("nothing was sent, since this browser has sent another change to the same thing, whose outcome is unknown: %s. Settle that one first", earlier.Op)
	}
	return err
}

func restrains(op entry.Op) bool {
	role, ofRole := op.(*entry.SetRole)
	return ofRole && !role.Grant || op.Code() == entry.CodeRemoveContact || op.Code() == entry.CodeBindKeys
}
