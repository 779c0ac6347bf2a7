// A reload that failed would replace the page with the browser's error, and end the reloading.
"use strict";

const pauseMs = 1000 * Number(document.currentScript.dataset.refreshS);

// What hasn't changed stays, and so keeps its selection. A new headline begins its own countdown.
function update(old, fresh) {
  [...fresh.children].forEach((part, index) => {
    const before = old.children[index];
    if (part.id === "headline" || !part.isEqualNode(before)) before.replaceWith(part);
  });
}

setInterval(async () => {
  const reply = await fetch(location.href, { signal: AbortSignal.timeout(pauseMs) });
  const page = new DOMParser().parseFromString(await reply.text(), "text/html");
  // A proxy may answer for a dead cache. The old page then says by itself that it is out of date.
  if (!page.querySelector("#headline")) return;
  if (page.body.children.length === document.body.children.length) update(document.body, page.body);
  else document.body.replaceWith(page.body);
}, pauseMs);
