// The page of a Cadastre registry. Its script only draws: every proof, rule and wording of an effect is the Go client's, behind bridge.js.
//
//   shell/    what surrounds every screen
//   screens/  one file for each address
//   views/    draws the Go client's replies
//   member/   the open key, the chosen holder, and the way from a form to a signature
//   ui/       elements, and nothing of registries

import { watchForBanners } from "./shell/banners.js";
import { showIdentity } from "./shell/identity.js";
import { startRouter } from "./shell/router.js";
import { heading } from "./ui/blocks.js";
import { fill, part } from "./ui/dom.js";

// Another site could cover a review with its own words. A static host may send no header against that.
if (top === self) {
  startRouter();
  watchForBanners();
  void showIdentity();
} else {
  fill(part("screen"), heading("This page does not work inside another", "Open it in a tab of its own."));
}
