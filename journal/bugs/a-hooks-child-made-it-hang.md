# A hook's child made it seem to hang

The scanner waited for a hook's two pipes to close. A script that starts its router in the background, prints its count and exits leaves them open.
So each measurement took 30 s too long and then failed, and no file was ever written. `sleep 100 & echo bytes=1250000` showed it.

The scanner now looks twice a second whether the hook has exited, and then ends its process group. It doesn't reap the hook first, since the group's id could then pass to another process.
To take the first line as the answer would be simpler, but would accept a hook that prints two counts.
