// Times, in UTC as operators compare them, and ages.

import { el } from "../ui/dom.js";

const dated = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "medium", timeZone: "UTC" });

/** @param {string} time in RFC 3339 */
export function moment(time) {
  const date = new Date(time);
  return el("time", { dateTime: time }, Number.isNaN(date.getTime()) ? time : `${dated.format(date)} UTC`);
}

/** @type {[unit: string, seconds: number][]} */
const units = [
  ["day", 86400],
  ["hour", 3600],
  ["minute", 60],
];

/** @param {number} seconds */
export function duration(seconds) {
  if (seconds < 1) return "under a second";
  const [unit, length] = units.find(([, length]) => seconds >= 2 * length) ?? ["second", 1];
  return new Intl.NumberFormat("en", { style: "unit", unit, unitDisplay: "long" }).format(Math.round(seconds / length));
}
