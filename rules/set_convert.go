package rules

// ConvertSets is the last step of the epoch at index that adopts version 7.
func ConvertSets(s Store, index uint64) {
	Prune(s, index)
}
