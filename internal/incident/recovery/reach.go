package recovery

import (
	"context"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
)

// newNodes says where the nodes of the new epoch are, and which sources they can read.
type newNodes struct {
	dir    directory
	view   *view
	opened *opened
	// delivers says that this run sends the seed to waiting replicas.
	delivers bool
	// dismissed are the dropped mirrors that have taken the record. No other gives the new nodes a document.
	dismissed []trust.Cosigner
	// haveStarted says that the replicas have had their time for that.
	haveStarted bool
}

// letStart yields to the replicas, unless an earlier check has.
func (n *newNodes) letStart(ctx context.Context) {
	if !n.haveStarted {
		yieldToReplicas(ctx, n.opened.record.Config.Replicas)
	}
	n.haveStarted = true
}

// chain ends with the new epoch, and has the addresses at which its nodes are called.
func (n *newNodes) chain() *trust.Chain {
	return n.view.atNewAddresses(n.opened.record, n.opened.verified.Chain)
}

// wasDelivered reports whether some replica may have a seed that does not follow this directory's.
func (n *newNodes) wasDelivered() bool { return n.delivers || n.dir.has(seedSent) }

// A reach is the sources from which the new epoch's nodes fetch for themselves, by URL or absolute path. The seed
// must carry whatever only other sources hold, such as an old replica's URL, a worker's disk or a later run's backup.
type reach []string

func (in reach) has(location string) bool {
	if path, err := filepath.Abs(location); err == nil && !archive.IsURL(location) {
		location = path
	}
	return slices.Contains(in, location)
}

func (in reach) lacks(location string) bool { return !in.has(location) }

// readReach goes by the finished seed and the record, and not by the sources of this run.
func (n *newNodes) readReach() (reach, error) { return n.readReachWith(true) }

// readDocumentReach leaves out the listed directories if the seed was delivered, since no replica need see them.
// Mirrors cosign the opening only with every entry, but may well lack an old document.
// It does so too after a declined order, whose documents the mirrors may have deleted.
func (n *newNodes) readDocumentReach() (reach, error) {
	return n.readReachWith(!n.wasDelivered() && !n.dir.has(declinedFile))
}

func (n *newNodes) readReachWith(directories bool) (reach, error) {
	dir, err := filepath.Abs(string(n.dir))
	if err != nil {
		return nil, err
	}
	seed, own := filepath.Join(dir, workdir.SeedDir), filepath.Join(dir, workdir.CopyDir)
	listed, err := archive.ReadCopies(seed)
	dropped := n.readAt(n.dismissed)
	// Any other node that the seed lists is about to be shut down, and gets no signed request for a document.
	listed = slices.DeleteFunc(listed, func(location string) bool {
		if archive.IsURL(location) {
			return !slices.Contains(dropped, location)
		}
		return location == own || !directories
	})
	return slices.Concat([]string{seed}, listed, n.newMirrors()), err
}

// newMirrors returns the URLs at which the new epoch's mirrors are read.
func (n *newNodes) newMirrors() []string {
	return n.readAt(n.chain().Current().Config.Mirrors.Members)
}

// droppedMirrors returns those of the closed epoch's other mirrors.
func (n *newNodes) droppedMirrors() []string {
	stays := func(old trust.Cosigner) bool {
		return slices.ContainsFunc(n.opened.verified.Chain.Current().Config.Mirrors.Members, func(m trust.Cosigner) bool { return m.Key == old.Key })
	}
	return n.readAt(slices.DeleteFunc(slices.Clone(n.view.chain.Epoch(n.opened.record.Epoch-1).Config.Mirrors.Members), stays))
}

func (n *newNodes) allMirrors() []string { return append(n.newMirrors(), n.droppedMirrors()...) }

// earlierMirrors returns the URLs of those that were dropped before the closed epoch, and still run. Most are
// gone, as they should be, so only one that takes the new record counts. Without that it would give no document.
func (n *newNodes) earlierMirrors(ctx context.Context) []string {
	var dropped []trust.Cosigner
	for m := range archive.RetiredMirrors(n.view.chain.UpTo(n.opened.record.Epoch - 1)) {
		if m.URL != "" && !slices.Contains(n.view.sources.SkipMirrors, m.Name) {
			dropped = append(dropped, m)
		}
	}
	return n.readAt(cosigners.Tell(ctx, n.view.client, n.opened.verified.Chain, cosigners.Dropped(n.opened.verified.Chain, dropped)))
}

func (n *newNodes) readAt(mirrors []trust.Cosigner) (urls []string) {
	for _, m := range mirrors {
		if m.URL != "" && !slices.Contains(n.view.sources.SkipMirrors, m.Name) {
			urls = append(urls, m.URL)
		}
	}
	return urls
}
