package exporter

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/klauspost/compress/gzip"

	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/registry/feeds"
)

// A Format is one way to write an export.
type Format struct {
	Name string
	// Write returns how many of Unit it wrote.
	Unit  string
	Write func(io.Writer, Past, View) (int, error)
}

// ParseFormat returns the format with this name, or the usual one if it is empty.
func ParseFormat(name string, differences bool) (Format, error) {
	name = strings.ToLower(name)
	switch {
	case name == "jsonl" || name == "" && differences:
		return Format{"jsonl", "differences", writeDifferences}, nil
	case differences:
		return Format{}, fmt.Errorf("the format %q cannot say that something was removed; differences come only as jsonl", name)
	case name == "rpsl":
		return Format{name, "objects", func(w io.Writer, _ Past, v View) (int, error) { return writeRPSL(w, v) }}, nil
	case name == "transfers":
		return Format{name, name, func(w io.Writer, _ Past, v View) (int, error) { return writeTransfers(w, v) }}, nil
	case name == "vrp":
		return Format{name, "routes", func(w io.Writer, _ Past, v View) (int, error) { return v.feed().WriteVRP(w) }}, nil
	case name == "slurm":
		return Format{name, "routes", func(w io.Writer, _ Past, v View) (int, error) { return v.feed().WriteSLURM(w) }}, nil
	case name == "zone":
		return Format{name, "delegations", func(w io.Writer, _ Past, v View) (int, error) { return v.feed().WriteZone(w, v.Zone) }}, nil
	case name == "delegated" || name == "delegated-extended" || name == "":
		return Format{"delegated", "rows", func(w io.Writer, _ Past, v View) (int, error) { return writeDelegated(w, v) }}, nil
	}
	return Format{}, fmt.Errorf("unknown format %.40q: use delegated, rpsl, jsonl or transfers, or for routes vrp, slurm or zone", name)
}

func (v View) feed() feeds.Feed {
	v.Feeds.Registry = v.Registry
	return feeds.Feed{Index: feeds.NewIndex(v.State), Source: feeds.Source{Checkpoint: v.Checkpoint, Cosigned: v.Time}, Options: v.Feeds}
}

// WriteFile replaces path whole or not at all, gzipped if it ends in .gz.
func (format Format) WriteFile(path string, past Past, v View) (items int, err error) {
	v.Feeds.Replaces = path
	err = outfile.Stream(path, 0o644, func(w io.Writer) error {
		if !strings.HasSuffix(path, ".gz") {
			items, err = format.Write(w, past, v)
			return err
		}
		zipped := gzip.NewWriter(w)
		items, err = format.Write(zipped, past, v)
		return errors.Join(err, zipped.Close())
	})
	if err != nil {
		return 0, fmt.Errorf("writing %s: %w", path, err)
	}
	return items, nil
}
