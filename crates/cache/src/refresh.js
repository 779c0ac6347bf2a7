// A reload that failed would replace the page with the browser's error, and end the reloading.
"use strict";

const pauseMs = 1000 * Number(document.currentScript.dataset.refreshS);

setInterval(async () => {
  const reply = await fetch(location.href, { signal: AbortSignal.timeout(pauseMs) });
  const page = new DOMParser().parseFromString(await reply.text(), "text/html");
  // A proxy may answer for a dead cache. The old page then says by itself that it is out of date.
  if (page.querySelector("#headline")) document.body.replaceWith(page.body);
}, pauseMs);
