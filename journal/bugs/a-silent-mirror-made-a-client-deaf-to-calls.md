# A silent mirror made a client deaf to calls

A tester, a model, found that an app which names a silent mirror got a late list seconds after the others.

Watches were read only between downloads, and while the servers were being asked. A download that waited for a mirror did neither, and one that followed a call gave the mirror its head start first.

A download now listens for calls whenever it isn't asking the servers, and a call puts them first. The test is `a_call_is_heard_and_followed_while_a_mirror_is_silent`.
