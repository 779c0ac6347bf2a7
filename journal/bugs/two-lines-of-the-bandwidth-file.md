# Two kinds of line in a bandwidth file were misread

A model found this. The fix comes from commit a8558542, and so does any figure below.

The reader ignored a line with `unmeasured=1`. Tor's specification lets an authority abstain there, but also says that it must use `bw` unless the line has `vote=0`, and Tor itself ignores the key. The reader now does as Tor does.

A line with only `node_id` was an error, though parsers should accept either identity. In Tor that is the digest of an RSA key, which no relay here has. Such a line is now good, and measures nobody.
A file of nothing else therefore raises the alert that it measures no relay. A `node_id` that is a relay's id here names that relay, so another scanner needs no annex.
