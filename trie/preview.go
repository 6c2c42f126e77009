package trie

import "iter"

// A Preview shows a tree while it is being built, so that it can be sent meanwhile.
type Preview struct {
	parts []previewPart
	// built is closed once tree is set, or the build has failed.
	built chan struct{}
	tree  Tree
}

// A previewPart is a range of keys. Its runs are set before assembled is closed.
type previewPart struct {
	runs      []run
	err       error
	assembled chan struct{}
}

func newPreview(parts int) *Preview {
	p := &Preview{parts: make([]previewPart, parts), built: make(chan struct{})}
	for i := range p.parts {
		p.parts[i].assembled = make(chan struct{})
	}
	return p
}

// Parts yields trees of ascending ranges of keys, each as soon as it is made. Unless the
// build fails, they have all of the keys between them.
func (p *Preview) Parts() iter.Seq[Tree] {
	return func(yield func(Tree) bool) {
		for i := range p.parts {
			part := &p.parts[i]
			<-part.assembled
			for _, r := range part.runs {
				if !yield(Tree{r.root}) {
					return
				}
			}
		}
	}
}

// Tree waits for the build to end. The tree is empty if it failed.
func (p *Preview) Tree() Tree {
	<-p.built
	return p.tree
}

// Under returns the tree of those of t's keys that start with prefix.
func (t Tree) Under(prefix Key) Tree {
	n := t.root
	for n != nil && int(n.bits) < prefix.Bits {
		n = n.open().child(prefix.bit(int(n.bits)))
	}
	if n == nil || !n.key().HasPrefix(prefix) {
		return Tree{}
	}
	return Tree{n.open()}
}
