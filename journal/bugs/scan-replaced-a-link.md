# `scan` replaced a link

With an `--out` that was a link, `scan` put its file in the link's place. An authority that read the link's target got no measurements, and the scanner reported success.
With a pipe it waited for ever and said nothing.

It now finds its file as `fetch` does. It refuses anything but a plain file, since it must read its results back.
