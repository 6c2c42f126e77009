// Says on every screen whose page this is.

import { call } from "../bridge.js";
import { p } from "../ui/blocks.js";
import { fill, part } from "../ui/dom.js";
import { link } from "../ui/links.js";

export async function showIdentity() {
  try {
    const { registry, origin, release } = await call("about", {});
    fill(part("registry"), registry);
    fill(
      part("footer"),
      p(
        `Served by ${origin}, with Cadastre ${release}. Whoever serves this page could steal a key that is used in it. `,
        link("About this page", "about"),
      ),
    );
  } catch {
    // The Go client did not start, and the banners say why.
  }
}
