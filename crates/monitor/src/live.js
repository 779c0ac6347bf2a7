// Keeps the health page current. Reloading it would erase what is being typed.
"use strict";

const main = document.querySelector("main");
const pauseMs = 1000 * Number(document.body.dataset.refreshSeconds);

// Changes only what differs, so that the rest keeps its selection, its focus and its place in a table that scrolls.
function update(old, fresh) {
  if (old.isEqualNode(fresh)) return;
  if (old.nodeType !== Node.ELEMENT_NODE || old.nodeName !== fresh.nodeName || old.id !== fresh.id) {
    return old.replaceWith(fresh);
  }
  if (old.nodeName === "DETAILS") fresh.open = old.open;
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  const [before, after] = [[...old.childNodes], [...fresh.childNodes]];
  before.forEach((part, index) => (index < after.length ? update(part, after[index]) : part.remove()));
  old.append(...after.slice(before.length));
}

async function refresh() {
  let isLost = false;
  try {
    const reply = await fetch(location.href, { signal: AbortSignal.timeout(Math.max(pauseMs, 10000)) });
    const page = new DOMParser().parseFromString(await reply.text(), "text/html");
    update(main, page.querySelector("main"));
    update(document.querySelector("#seen"), page.querySelector("#seen"));
  } catch {
    isLost = true;
  }
  document.querySelector("#lost").hidden = !isLost;
  main.classList.toggle("lost", isLost);
  setTimeout(refresh, pauseMs);
}

setTimeout(refresh, pauseMs);
