// Runs in each tab before the page does, and answers the tests' questions. Each function returns "" once its condition holds, and else why not.

globalThis.driver = (() => {
  let drawn = location.hash;
  addEventListener("hashchange", () => (drawn = location.hash));
  const replaceState = history.replaceState.bind(history);
  history.replaceState = (state, unused, url) => (replaceState(state, unused, url), url && (drawn = location.hash));
  addEventListener("securitypolicyviolation", (event) => console.error(`${event.violatedDirective} blocked ${event.blockedURI}`));

  const tidy = (text) => text.replace(/\s+/g, " ").trim();
  const nameOf = (control) => tidy(control.ariaLabel ?? (control.labels?.[0] ?? control).textContent);
  const busy = () => {
    if (drawn !== location.hash || !document.querySelector("h1")) return "the screen is not drawn yet";
    return document.querySelector("[aria-busy]") ? "the page is busy" : "";
  };
  // What was last said to a screen reader is left out.
  const shows = (text) => [...document.querySelectorAll("header, main, footer")].some((part) => tidy(part.innerText).includes(tidy(text)));
  // A name that ends in * stands for all that begin so.
  const matches = (name, wanted) => (wanted.endsWith("*") ? name.startsWith(wanted.slice(0, -1)) : name === wanted);

  return {
    // A busy machine can outlast the page's limit on a read. Unless the test waits for just that, it asks again, as a person would.
    patiently(complaint) {
      const late = [...document.querySelectorAll("#screen .notice[role=alert]")].find((notice) => notice.innerText.includes("no answer in time"));
      if (complaint && late && !busy()) {
        const again = late.nextElementSibling;
        if (again?.textContent === "Try again") again.click();
        else late.closest("form")?.requestSubmit();
      }
      return complaint;
    },
    idle: busy,
    sees: (text) => busy() || (shows(text) ? "" : "it is not shown"),
    showsMeanwhile: (text) => (shows(text) ? "" : "it is not shown"),
    lacks: (text) => busy() || (shows(text) ? "it is shown" : ""),
    focused: (text) => (tidy(document.activeElement.innerText).startsWith(text) ? "" : `the focus is on ${document.activeElement.tagName}`),
    focus(selector, name) {
      if (busy()) return busy();
      const found = [...document.querySelectorAll(selector)].filter((c) => c.checkVisibility() && c.tabIndex >= 0 && matches(nameOf(c), name));
      if (found.length !== 1) return `${found.length} controls have that name`;
      found[0].focus();
      found[0].select?.();
      return document.activeElement === found[0] ? "" : "it takes no focus";
    },
    async faults() {
      const { violations } = await axe.run({ preload: false, resultTypes: ["violations"] });
      const faults = violations.flatMap(({ help, nodes }) => nodes.map(({ html, failureSummary }) => `${help}: ${html}: ${failureSummary}`));
      const { scrollWidth, clientWidth } = document.documentElement;
      if (scrollWidth > clientWidth) faults.push(`it is ${scrollWidth} pixels wide, on a display of ${clientWidth}`);
      if (document.querySelector("main :is(img, script, iframe, b)")) faults.push("some text became markup");
      if (/[\u202a-\u202e\u2066-\u2069]/.test(document.body.innerText)) faults.push("some text can turn its neighbours round");
      return faults;
    },
  };
})();
