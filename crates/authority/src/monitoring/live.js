// Keeps the health page current. Reloading it would erase what is being typed.
"use strict";

const main = document.querySelector("main");
const pauseMs = 1000 * Number(document.body.dataset.refreshSeconds);

function replace(old, fresh) {
  for (const details of old.querySelectorAll("details[id]")) {
    fresh.querySelector(`#${CSS.escape(details.id)}`)?.toggleAttribute("open", details.open);
  }
  // A part that is the same keeps its selection and its place in a table that scrolls.
  const next = [...fresh.children];
  if (next.length !== old.children.length) return old.replaceChildren(...next);
  [...old.children].forEach((part, index) => {
    if (!part.isEqualNode(next[index])) part.replaceWith(next[index]);
  });
}

async function refresh() {
  let isLost = false;
  try {
    const reply = await fetch(location.href, { signal: AbortSignal.timeout(Math.max(pauseMs, 10000)) });
    const page = new DOMParser().parseFromString(await reply.text(), "text/html");
    replace(main, page.querySelector("main"));
    document.querySelector("#seen").replaceWith(page.querySelector("#seen"));
  } catch {
    isLost = true;
  }
  document.querySelector("#lost").hidden = !isLost;
  main.classList.toggle("lost", isLost);
  setTimeout(refresh, pauseMs);
}

setTimeout(refresh, pauseMs);
