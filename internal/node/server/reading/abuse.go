package reading

import "slices"

// AbuseField is the field that says where to report abuse.
const AbuseField = "abuse-mailbox"

// AbuseContact returns the index of the object whose mailbox answers for objects[i]: its
// own, or else the nearest that contains it. The objects are as [Reading.Covering] gives
// them. With -1, only the holder's mailbox is left.
func AbuseContact(objects []Object, i int) int {
	for j := i; j < len(objects); j++ {
		if Mailbox(objects[j].Fields) != "" && objects[j].Range.Contains(objects[i].Range) {
			return j
		}
	}
	return -1
}

// MailboxOf returns the abuse mailbox that answers for an object from any list:
// its own, that of the nearest object around it, or its holder's.
func (r *Reading) MailboxOf(o Object) string {
	if own := Mailbox(o.Fields); own != "" {
		return own
	}
	around, a := r.covering(o.Range)
	// What comes before o itself is more specific, and has the same range.
	around = around[max(0, slices.IndexFunc(around, func(c Object) bool { return c.Name == o.Name })):]
	for _, c := range around {
		if mailbox := Mailbox(c.Fields); mailbox != "" {
			return mailbox
		}
	}
	if a.Holder == nil {
		return ""
	}
	return Mailbox(a.Holder.Fields)
}

// SetMailbox leaves o only what a brief answer shows: the mailbox that answers for it, and its source.
func (o *Object) SetMailbox(mailbox string) {
	o.Fields = map[string]string{AbuseField: mailbox, "source": o.Fields["source"]}
}
