// Package stored moves a log's chunks as they are stored, with their hints, from
// directories and nodes to whoever proves them. It believes nothing, and decodes
// next to nothing. A source may hold any part of the log, or none.
//
// A [Fetcher] reads ahead (read_ahead.go) from the source that should be quickest
// (source.go), asks another if that one drags or lacks the chunk (search.go), and
// mixes the blocks of copies that are all damaged (fetcher.go). Hints come from
// whichever source has them (hints.go). [Handler] is the node's side (serve.go).
// Nodes that share a measured link are first read as one (joint_read.go, layouts.go).
package stored
