# The page's screens, and how they are tested

**Problem.** A member needed a shell for everything. Whoever serves a page can steal a key, so the page must be small enough to read, and the same for all who build it. And a member who does not understand a list of changes will not notice a theft in it.

## Drawing

| Option | For | Against |
|---|---|---|
| A framework and a bundler | Less code for state | Served code that is not ours, and `make build` would need Node. Not tried. |
| Screens written in Go, through `syscall/js` | One language | The client runs in a worker, which has no document. Nothing would show before its download. Not tried. |
| **ES modules with JSDoc types, served as written** | What is read is what runs. `tsc --strict` checks them against the calls' types. | One request for each module, so the server lists them all as preloads |

A screen is a function from its address to elements, and is drawn afresh on each visit. Every string passes through one function, which makes a text node and spells out characters that are invisible or reorder text. Only `screens/review.js` calls `sign`.

## Headlines

The first screens showed the operations' own descriptions, on the guess that what `change show` prints would do. Looking at them said otherwise. A hijack read:

    create holding 10.9.0.0/24 for SAMPLE-9: route-as64666="max-length 24" (keeps any other field, from rules version 5 on)

Package `headline` now gives `Let AS64666 announce 10.9.0.0/24`, for histories, lists of changes and reviews alike. A summary can hide things, so the exact text stays beneath it, a headline quotes no signer's text, and it names a route only if the change does nothing else.

Looking also showed a custodian's key described as a contact of a hundred holders, an order for those holders that took a hundred lines, and an alarm that named a file inside the worker. No assertion had noticed any of them.

## Tests

They lie in `interop/browser`, since that module had chromedp already, and the product's module stays without it. They find each control by its accessible name and work it by keyboard, so a missing label fails them. At each screen axe-core runs twice: light at a desk's width, and dark at 360 pixels.

To see the checks fail, the page was given an inline style, pale text and a wide heading. Each was reported.

The first assertions waited for "Proven in your browser". That title changes when an answer is stale, which a slow machine can cause, so they wait for the count of cosigners instead.

Not tested: Firefox, Safari, a real authenticator, a real screen reader, or dragging a file onto the page.
