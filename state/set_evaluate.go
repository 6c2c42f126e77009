package state

import (
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trie"
)

// setPageSize is the size of lists past which a page ends. It exceeds what
// a leader admits, so such a set is one proof at one checkpoint.
const setPageSize = 6 << 20

// The cursor of a page of heads or of lists is the rest of the last one's key.
const (
	setHeadCursor = setIDSize
	setListCursor = setListKeySize - setHeadKeySize
)

// scanAfter visits the rows under prefix that follow the query's cursor, or else those
// from start on. If take returns false for one, the page ends before that row.
func (e *evaluation) scanAfter(prefix, start trie.Key, isWanted func(trie.Key) bool, take func(trie.Key, []byte) bool) {
	last := e.q.After
	if last != "" {
		start = trie.Whole(append(append([]byte(nil), prefix.Bytes...), last...))
	}
	e.Scan(prefix, start, func(k trie.Key, value []byte) bool {
		cursor := string(k.Bytes[len(prefix.Bytes):])
		switch {
		case cursor == e.q.After:
		case !isWanted(k):
			return false
		case !take(k, value):
			e.more([]byte(last))
			return false
		}
		last = cursor
		return true
	})
}

func (e *evaluation) setHeads() {
	var prefix, first, last keyBuffer
	end := last.setsOf(spaceSetHead, uint32(e.q.Range.Last.Lo))
	isInRange := func(k trie.Key) bool { return k.Compare(end) < 0 || k.HasPrefix(end) }
	e.scanAfter(prefix.space(spaceSetHead), first.setsOf(spaceSetHead, uint32(e.q.Range.First.Lo)), isInRange, func(k trie.Key, value []byte) bool {
		if !e.fits(value, true) {
			return false
		}
		if e.out != nil {
			e.out.Sets = append(e.out.Sets, e.newSetHead(k, value))
		}
		return true
	})
}

func (e *evaluation) newSetHead(k trie.Key, value []byte) SetHead {
	id, head, err := decodeSetHead(k, value)
	e.decoded("the head of a set", err)
	if named, _ := rules.SetIDOf(head.Name); named != id {
		e.fail("the set %.40q lies in the place of another", head.Name)
	}
	return showSetHead(id, head)
}

func (e *evaluation) set() {
	var key keyBuffer
	id, _ := rules.SetIDOf(e.q.Set) // the query is checked
	value, found := e.Get(key.setHead(spaceSetHead, id))
	if !found {
		return
	}
	if e.out != nil {
		e.out.Set = &Set{SetHead: e.newSetHead(key.setHead(spaceSetHead, id), value)}
	}
	var size uint64
	e.scanAfter(key.setHead(spaceSetList, id), trie.Key{}, func(trie.Key) bool { return true }, func(k trie.Key, value []byte) bool {
		if size > setPageSize || e.items == e.q.Limit && e.items > 0 {
			return false
		}
		list, err := decodeSetList(k, value)
		e.decoded("a list of a set", err)
		e.items, size = e.items+1, size+list.Size()
		if e.out != nil {
			e.out.Set.Lists = append(e.out.Set.Lists, showSetList(list))
		}
		return true
	})
}
