# An agent beside Tor

Release 0.2 told operators to make Tor's keys readable by the user `lanternway`. That works until Tor next starts: it resets `keys/` to 0700,
and writes each new key as 0600. The agent then warned once, kept the last onion key, and went on answering probes. So the relay stayed `Running`
with a key that Tor would discard. Our test had used copies of Tor's files, and so never saw Tor touch them.

## Who reads the keys

| Option | Why not, or why |
|---|---|
| A group, or an access list | Tor's `chmod` clears the group's bits, and with them an access list's mask |
| `CAP_DAC_READ_SEARCH` | It reads every file on the host, an authority's keys included |
| systemd's `LoadCredential`, and a path unit that restarts the agent | Three units, and a restart for each rotation |
| Run as Tor's user (e757837) | Chosen. The agent already holds the identity key, and the unit makes the file system read-only and hides Tor's control socket |

Only the last was built. It is a template, `lanternway-relay@USER`, since nothing in it is particular to Tor.

## When the key can't be read

Exiting would have been simplest, but an agent with no supervisor would then stay down after a passing fault. So it stops answering probes after 3 s,
which takes the relay out of use, and answers again when it can read the file. The same kind of fault had a second form: a replaced identity key
was never noticed. That one does exit, since everything that the agent holds belongs to the old key.

## A retired key

An agent that started from an empty folder treated 410 as any other refusal, and asked all nine four times a period for ever. Making it exit was not enough, because the
unit restarts it each second, and every refusal has exit code 1. So it leaves a file, `retired`, which the unit asserts to be absent and which the agent reads
before it uploads.

## The trial

The package was installed beside Debian's Tor 0.4.9.11 under systemd 252, in a container with only a loopback interface and with `DisableNetwork 1`. Tor opens no port
then, so a bare listener stood in for its port. A rotation was forced by backdating `LastRotatedOnionKey`.

| Step | As Tor's user | As `lanternway`, with the keys made readable |
|---|---|---|
| Tor restarts | `Running`, same key | |
| Tor restarts and rotates its key | The new key was listed in the next period | An error in each period, and no `Running` from 7 s after the first |
| The key is retired from elsewhere | One exit, and the unit stayed stopped | |

I had doubted that systemd tests assertions on an automatic restart. It does.
