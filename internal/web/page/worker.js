// Runs the Go client, which then takes the messages of bridge.js. See internal/web/wasm.

import "./wasm_exec.js";
import { openFileSystem } from "./storage.js";

const scope = /** @type {any} */ (globalThis);

/** @param {string} why */
const stop = (why) => scope.postMessage({ stopped: why });

/**
 * Connects to the replicas that a trust file names last, which spares the first lookup a round trip, or three with TLS. No reply is used.
 * @param {string} trust
 */
function connectAhead(trust) {
  const lines = trust.match(/(^replica \S+\n)+/gm)?.at(-1) ?? "";
  for (const url of lines.match(/https?:\S+/g) ?? []) {
    fetch(url.replace(/\/$/, "") + "/healthz", { redirect: "manual" })
      .then((reply) => reply.text())
      .catch(() => {});
  }
}

scope.onmessage = async (/** @type {MessageEvent} */ { data: { program, ...site } }) => {
  if (!program) return connectAhead(site.trust);
  try {
    Object.assign(scope.fs, await openFileSystem(() => stop("The browser has closed or cleared this page’s storage. Reload the page.")));
  } catch (error) {
    return stop(
      `This browser gives the page no storage, which it needs to notice a registry that goes back (${error}). Allow this site to store data.`,
    );
  }
  try {
    scope.site = site;
    const go = new scope.Go();
    await go.run(await WebAssembly.instantiate(program, go.importObject));
    stop("The page's program has ended. Reload the page.");
  } catch (error) {
    stop(`The page's program has failed (${error}). Reload the page.`);
  }
};
