// Package fetch asks several copies for one thing, when any of them may be dead, slow or lying.
//
//   - [InTurn] and [AtOnce] ask the copies a question, and yield the answers as they come (turns.go).
//   - [OneWay] does so for a long transfer, which keeps the link for as long as no other copy is quicker (one_way.go).
//   - [Download] takes long runs of bytes from one copy at a time, so that none crosses the link
//     twice, and [Route.Queue] keeps just enough of those under way to fill the link (download.go, queue.go).
//   - Slow is not dead. All replies cross the reader's own link, and on a narrow one each is slow though no
//     source is. So a [Link] measures what arrives (link.go), and the limits on requests go by that (limit.go).
//     Each caller picks a [Patience] by what it can turn to instead (patience.go).
//   - Unread is not absent (reply.go).
package fetch
