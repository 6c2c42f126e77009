# Keys, drafts and signatures in the page

A member needed a Unix shell to sign anything, and so most would have stayed under the custodian's key. The page had to sign with every guard of the command line.
Those guards lay among flags and files in `internal/cli/member`: the choice for a sale's assignments, consent to publish a field, the merge that spares what a forgery hid, the note before sending.

## One set of guards

| Option | Judged |
|---|---|
| Run the commands themselves in the browser, on a pretended file system | Not built. The page would have to parse their text, and could not show a draft between its checks and its signature. |
| Write the page's jobs on package `client` | Not built. Each later fix of a guard would be needed twice. |
| Move the logic into `registry/drafter` and `registry/sending` | Chosen. The commands' tests passed with only a type's name changed. |

The obstacle was the words. A guard says "add --replace", which means nothing in a page. `precheck.Stop` keeps the reason, the command line's advice and the consents that lift it apart.
A command prints what it did before, and the page turns the consents into buttons. A consent to publish names its fields, so it does not cover one that is typed after the question.

`change show` told of missing signatures only for transfers and the registrar, since a command learns the rest by submitting. The page must know whether to submit or to offer a link.
So a review now also works out thresholds, ranges, the routing threshold and the registrar's quorum, with the rules' own functions. The leader still has the last word.

## A signature covers what was read

The script never holds a draft's bytes. It holds a name for them in Go's memory, and `sign` refuses a draft that has had no review.

That was not enough. The same bytes can destroy more an hour later, as when the seller adds an assignment, and a page stays open far longer than a prompt.
So `sign` reviews again, and signs only if the result is what was shown. That costs one more review for each signature.

Names replace ids word by word, outside quotes. Replacing the first occurrence would have let a field that quotes the holder's id be shown with other text than is signed.
Characters that draw nothing, or reorder text, are spelt out. Go's `%q` leaves some of those alone, such as U+3164.

A draft that adds a key to a custodial holder opens only as one whole claim, by `custody`'s checks, so a transfer cannot ride on it. In any other bundle every change is shown, and the title says if one moves numbers.
The page refuses trustees' keys, since whoever serves it could take one.

## Links

For a sale with two signatures, in a registry with 5 witnesses:

| A link holds | Characters |
|---|---|
| The file as the command line writes it | 8,645 |
| That, deflated | 3,340 |
| The file without its proofs and blanks (chosen) | 643 |
| That, deflated | 540 |

The proofs serve only a signer who is offline, and grow with the witnesses. A page proves all afresh, and puts them back when it saves a file. Without them, compression saves a sixth, and would let a short link hold a huge draft.
A draft with documents gets no link, since browsers keep and synchronise their histories.

The page opens bundles of up to 50 changes and 256 KiB. Reading a bundle checks each new key on the curve, so size is tested first. The heaviest that we made, with 1,850 signatures, took 0.1 s natively. It was not timed in a browser.

## Keys

A passkey's PRF output goes through HKDF to an Ed25519 seed: [the specification](../docs/spec/signatures.md) has it. The registry's identity is left out. A signature already covers its registry, and a passkey is bound to the page's host.
That binding is the danger: if the page moves to another host, the key is gone. So a passkey's key can be saved as a key file.

No secret stays in Go between calls. A protected file therefore costs its bcrypt for each signature.

| The page's program | Gzipped |
|---|---|
| Without these jobs | 5.30 MB |
| With them, but only plain key files | 5.76 MB |
| With OpenSSH's protected files too (chosen) | 5.89 MB |

## Unknown outcomes

A change is noted in the client's memory before it is sent, under a hash of the request, as a command's is. The same form then gives the same change.
A command notes only the IDs of a claim or a bundle, since the user has the file. A page that is reloaded has none, so it notes those changes whole, and puts a claim's back together.

We first gave each listing of unsettled changes new names. The page lists them after every call, so a screen reader would have heard the banner each time, and the desk would have filled. They now keep their names.
