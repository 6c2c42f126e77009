"use strict";
// Finds changes in the report. Members' words reach the page only through textContent.
const { texts, changes } = JSON.parse(document.getElementById("changes").textContent);
const form = document.getElementById("search");
const fields = ["words", "outcome", "op", "from", "to"];
const pageSize = 50;

// address reads one number, as { bits, value }, where bits tells the three families apart.
function address(text) {
  if (/^as\d+(\.\d+)?$/.test(text)) return { bits: 0, value: text.slice(2).split(".").map(BigInt).reduce((high, low) => (high << 16n) | low) };
  if (/^\d+(\.\d+){3}$/.test(text)) {
    const parts = text.split(".").map(BigInt);
    return parts.every((part) => part < 256n) ? { bits: 32, value: parts.reduce((sum, part) => (sum << 8n) | part) } : null;
  }
  if (!/^[0-9a-f:.]+$/.test(text) || !URL.canParse(`http://[${text}]`)) return null;
  const [left, right = []] = new URL(`http://[${text}]`).hostname.slice(1, -1).split("::").map((half) => (half ? half.split(":") : []));
  const groups = [...left, ...Array(8 - left.length - right.length).fill("0"), ...right];
  return { bits: 128, value: BigInt("0x" + groups.map((group) => group.padStart(4, "0")).join("")) };
}

// numbers reads a number, a prefix or a range, or returns null.
function numbers(text) {
  const [, start, end, length] = /^([^-/]+)(?:-([^-/]+)|\/(\d+))?$/.exec(text.toLowerCase()) ?? [];
  const isShort = length && /^\d+(\.\d+){0,2}$/.test(start);
  const first = start && address(isShort ? `${start}.0.0.0`.split(".", 4).join(".") : start);
  const last = end ? address(end) : first;
  if (!first || !last || first.bits !== last.bits || length > first.bits) return null;
  const spare = length ? (1n << BigInt(first.bits - length)) - 1n : 0n;
  return { bits: first.bits, first: first.value & ~spare, last: last.value | spare };
}

const cells = (c) => [c.index, texts[c.logged], c.says, texts[c.signers], texts[c.outcome]];

// test matches numbers by overlap, a key or a holder's id by its first 16 digits, and any other word as text.
// A change's numbers are its range, and the AS numbers that it names, such as a route's origin.
function test(word) {
  const sought = numbers(word);
  if (sought) {
    return (c) => {
      c.numbers ??= [c.range ?? "", ...(c.says.match(/\bAS\d+\b/gi) ?? [])].map(numbers).filter(Boolean);
      return c.numbers.some((n) => n.bits === sought.bits && n.first <= sought.last && sought.first <= n.last);
    };
  }
  const name = word.replace(/^(holder|key):/, "");
  const shown = /^[0-9a-f]{16,64}$/.test(name) ? name.slice(0, 16) : name;
  return (c) => (c.text ??= cells(c).join("\n").toLowerCase()).includes(shown) || c.parties?.some((id) => texts[id] === shown);
}

// split cuts a query at its blanks, but for those inside a range.
function split(query) {
  const joined = (text, first, last) => (numbers(`${first}-${last}`) ? `${first}-${last}` : text);
  return query.replace(/([^\s–-]+)\s*[–-]\s*([^\s–-]+)/g, joined).split(/\s+/).filter(Boolean);
}

function matching() {
  const [words, outcome, op, from, to] = fields.map((name) => form.elements[name].value);
  const tests = split(words.toLowerCase()).map(test);
  return changes.filter(
    (c) =>
      (!outcome || texts[c.outcome] === outcome) && (!op || texts[c.op] === op) &&
      (!from || c.index >= Number(from)) && (!to || c.index <= Number(to)) && tests.every((t) => t(c)),
  );
}

function show(most) {
  const found = matching();
  const rows = document.getElementById("found");
  rows.replaceChildren();
  for (const c of found.slice(0, most)) {
    const row = rows.insertRow();
    for (const text of cells(c)) row.insertCell().textContent = text;
  }
  form.elements.count.value = `${found.length.toLocaleString("en")} of ${changes.length.toLocaleString("en")} match, newest first.`;
  const more = document.getElementById("more");
  more.hidden = found.length <= most;
  more.onclick = () => show(4 * most);
}

for (const name of ["outcome", "op"]) {
  for (const text of [...new Set(changes.map((c) => texts[c[name]]))].sort()) form.elements[name].add(new Option(text));
}
for (const link of document.querySelectorAll("[data-search]")) {
  link.addEventListener("click", () => {
    form.reset();
    form.elements.words.value = link.dataset.search;
    show(pageSize);
  });
}
form.addEventListener("input", () => show(pageSize));
form.addEventListener("submit", (event) => event.preventDefault());
form.parentElement.hidden = false;
show(10);
