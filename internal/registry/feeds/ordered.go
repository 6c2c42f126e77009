package feeds

import "github.com/tidwall/btree"

// An ordered is a B-tree. A field of that type would have every importer compile it again.
type ordered[T any] interface {
	Len() int
	Set(item T) (T, bool)
	Delete(item T) (T, bool)
	Scan(visit func(T) bool)
	Ascend(from T, visit func(T) bool)
	// fork shares the nodes until they are written.
	fork() ordered[T]
}

type tree[T any] struct{ *btree.BTreeG[T] }

func newOrdered[T any](less func(a, b T) bool) ordered[T] { return tree[T]{btree.NewBTreeG(less)} }

func (t tree[T]) fork() ordered[T] { return tree[T]{t.Copy()} }
