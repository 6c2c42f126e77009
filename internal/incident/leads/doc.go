// Package leads follows a thief through what still stands. It starts from the forgeries and the ruling
// so far, and finds the holders that gained, the valid transfers to them, the keys that signed those,
// and whom to ask about each.
//
// A lead is never a verdict. A stolen key signs like its owner, and an honest member can deal with a thief.
//
// # Leads
//
//   - `named`: was given with `--holder`
//   - `gained`: gained by a forged, voided or irregular change
//   - `shares-key`: has a key that a fallen change planted on another
//   - `enrolled`: was enrolled with a key that is ruled stolen or signed a forgery
//   - `upstream`: passed numbers on towards a suspect, through any number of holders
//   - `suspect-key`: got numbers with such a key's signature
//   - `downstream`: got numbers that came from a suspect, through any number of holders
//   - `dealt`: was party to a change that fell with a theft
//
// The first four are suspects, for whom all purchases are listed. For `suspect-key` those with that signature are,
// and for the rest those since the intrusion began.
//
// The questions go to the seller in each of those transfers, unless it has confirmed the sale. A suspect is asked
// only about its sales to other suspects, and is marked in the list. Asking may warn the thief, but a forged gift
// makes an honest member a suspect too.
//
// The intrusion is taken to begin at the first forgery, irregular change or ruled entry, not counting a lone bad
// signature on which nothing relied. `--from INDEX` names another start. With no forgery at all, start from a
// member's dispute, or from `--holder`. A search follows 1,048,576 transfers, and then says where to go on.
package leads
