# Servers learnt the site of a page that runs the client

**Found by** a model that reviewed the client in a browser.

**Cause.** A browser sends the origin of whoever makes a request.

**Fix.** A worker from a `data:` URL has no origin, and makes the requests to other sites. [A first attempt](what-servers-learn-of-a-clients-kind.md) failed on two points, and each now has a way round. Requests to the page's own server go directly, since it knows the site. If the page's policy forbids the worker, all go directly, with a warning in the console.

**Cost.** One more worker, and a message for each piece of a reply, whose time wasn't measured. A mirror that allows only certain origins no longer works from a page. It has run only in Chromium.

**Test.** "hides the page's site from a cache, and still gets the list under a policy that forbids that". It replaces one that pinned the leak.
