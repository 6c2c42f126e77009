// Whose page this is, and how the registry is.

import { call } from "../bridge.js";
import { badge, card, code, facts, folded, heading, hint, notice, p, table } from "../ui/blocks.js";
import { later } from "../ui/work.js";
import { proofView } from "../views/proof.js";
import { ownWarnings } from "../views/warnings.js";

/** @type {import("../ui/links.js").Screen} */
export const about = (_, left) => [
  heading("About this page", "It checks every answer in your browser, against the signatures of the registry’s trustees and witnesses."),
  later("Starting", identity),
  later("Asking the registry’s nodes", () => health(left)),
];

async function identity() {
  const { registry, registryId, epoch, release, build, origin, trustees } = await call("about", {});
  return card(
    "Whom you are trusting",
    p(
      "Whoever serves this page could alter it, to show you false answers or to steal a key that is used in it. If you would rather not trust them, serve it yourself with ",
      code("cadastre web"),
      ".",
    ),
    facts([
      ["Served by", code(origin)],
      ["Registry", `${registry}, in epoch ${epoch}`],
      ["Registry’s digest", code(registryId)],
      ["Trustees", trustees.join(", ")],
      ["Release", release],
      ["Page’s digest", code(build)],
    ]),
  );
}

/** @param {AbortSignal} signal */
async function health(signal) {
  const { proof, problem, nodes, warnings } = await call("status", {}, { signal });
  const rows = nodes.map(({ kind, name, up, state }) => [name, kind, [badge(up ? "good" : "danger", up ? "Up" : "Down"), " ", state]]);
  return card(
    "The registry now",
    await ownWarnings(warnings),
    problem && notice("warning", "The registry has a problem", p(problem)),
    proof && proofView(proof),
    rows.length > 0 && folded("Its nodes", hint("This is the replicas’ own word."), table(["Name", "Kind", "State"], rows)),
  );
}
