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

// A reach is the sources from which the new epoch's nodes fetch for themselves, by URL or absolute path. The seed
// must carry whatever only other sources hold, such as an old replica's URL, a worker's disk or a later run's backup.
type reach []string

// readReach goes by the finished seed and the record, and not by the sources of this run.
func (r *recovery) readReach() (reach, error) { return r.readReachWith(true) }

// readDocumentReach leaves out the listed directories if the seed was delivered, since no replica need see them.
// Mirrors cosign the opening only with every entry, but may well lack an old document.
func (r *recovery) readDocumentReach() (reach, error) { return r.readReachWith(!r.wasDelivered()) }

func (r *recovery) readReachWith(directories bool) (reach, error) {
	dir, err := filepath.Abs(r.Dir)
	if err != nil {
		return nil, err
	}
	seed, own := filepath.Join(dir, workdir.SeedDir), filepath.Join(dir, workdir.CopyDir)
	listed, err := archive.ReadCopies(seed)
	dropped := r.readAt(r.dismissed)
	// Any other node that the seed lists is about to be shut down, and gets no signed request for a document.
	listed = slices.DeleteFunc(listed, func(location string) bool {
		if archive.IsURL(location) {
			return !slices.Contains(dropped, location)
		}
		return location == own || !directories
	})
	return slices.Concat([]string{seed}, listed, r.newMirrors()), err
}

func (in reach) has(location string) bool {
	if path, err := filepath.Abs(location); err == nil && !archive.IsURL(location) {
		location = path
	}
	return slices.Contains(in, location)
}

func (in reach) lacks(location string) bool { return !in.has(location) }

// newMirrors returns the URLs at which the new epoch's mirrors are read.
func (r *recovery) newMirrors() []string {
	return r.readAt(r.atNewAddresses(r.Verified.Chain).Current().Config.Mirrors.Members)
}

// droppedMirrors returns those of the closed epoch's other mirrors.
func (r *recovery) droppedMirrors() []string {
	stays := func(old trust.Cosigner) bool {
		return slices.ContainsFunc(r.Verified.Chain.Current().Config.Mirrors.Members, func(m trust.Cosigner) bool { return m.Key == old.Key })
	}
	return r.readAt(slices.DeleteFunc(slices.Clone(r.Chain.Epoch(r.Record.Epoch-1).Config.Mirrors.Members), stays))
}

func (r *recovery) allMirrors() []string { return append(r.newMirrors(), r.droppedMirrors()...) }

// earlierMirrors returns the URLs of those that were dropped before the closed epoch, and still run. Most are
// gone, as they should be, so only one that takes the new record counts. Without that it would give no document.
func (r *recovery) earlierMirrors(ctx context.Context) []string {
	var dropped []trust.Cosigner
	for m := range archive.RetiredMirrors(r.Chain.UpTo(r.Record.Epoch - 1)) {
		if m.URL != "" && !slices.Contains(r.Sources.SkipMirrors, m.Name) {
			dropped = append(dropped, m)
		}
	}
	return r.readAt(cosigners.Tell(ctx, r.Client, r.Verified.Chain, cosigners.Dropped(r.Verified.Chain, dropped)))
}

func (r *recovery) readAt(mirrors []trust.Cosigner) (urls []string) {
	for _, m := range mirrors {
		if m.URL != "" && !slices.Contains(r.Sources.SkipMirrors, m.Name) {
			urls = append(urls, m.URL)
		}
	}
	return urls
}
