// Every screen but the lookup, by its address.

import { about } from "./about.js";
import { changes } from "./changes.js";
import { contact } from "./contact.js";
import { history } from "./history.js";
import { join } from "./join.js";
import { key } from "./key.js";
import { mine } from "./mine.js";
import { numbers } from "./numbers.js";
import { record } from "./record.js";
import { review } from "./review.js";
import { sale } from "./sale.js";
import { sign } from "./sign.js";
import { verify } from "./verify.js";

/** @import { Screen } from "../ui/links.js" */

/** @type {Map<string, [screen: Screen, under: string]>} Each screen, with the item of the menu that it belongs to. */
export const screens = new Map([
  ["history", [history, "lookup"]],
  ["verify", [verify, "verify"]],
  ["about", [about, "about"]],
  ["key", [key, "key"]],
  ["mine", [mine, "mine"]],
  ["join", [join, "mine"]],
  ["numbers", [numbers, "mine"]],
  ["record", [record, "mine"]],
  ["contact", [contact, "mine"]],
  ["changes", [changes, "changes"]],
  ["sale", [sale, "sale"]],
  ["sign", [sign, "sign"]],
  ["review", [review, "sign"]],
]);
