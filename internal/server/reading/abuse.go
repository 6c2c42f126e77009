package reading

// AbuseField is the field that says where to report abuse.
const AbuseField = "abuse-mailbox"

// AbuseContact returns the index of the object whose mailbox answers for objects[i]: its
// own, or else the nearest that contains it. The objects are as [Reading.Covering] gives
// them. With -1, only the holder's mailbox is left.
func (r *Reading) AbuseContact(objects []Object, i int) int {
	for j := i; j < len(objects); j++ {
		if objects[j].Fields[AbuseField] != "" && objects[j].Range.Contains(objects[i].Range) {
			return j
		}
		if r.Version == 1 { // which looked no further
			break
		}
	}
	return -1
}
