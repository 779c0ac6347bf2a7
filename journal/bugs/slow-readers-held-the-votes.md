# Slow readers held the votes

## The problem

An authority sent each period's votes from memory, and refused further periods while readers held 256 MiB of recent ones or 128 MiB of older ones.
At 50,000 relays a period has about 6 MB, so strangers who read 43 periods slowly filled the room. An archive then got 503 until the votes expired. This was found by reading, and never seen on a network.

## Options

| Option | Verdict |
|---|---|
| A room for each age, which was the first fix | It only moved the size at which the room fills |
| Take the room from the slowest reader, as old texts do | An honest archive on a thin link is the slowest reader |
| Map the file | It needs `unsafe`, and a failing disk would end the authority with a signal |
| **Send from the file, in checked blocks** | Chosen. Texts were already sent so. Both limits and the refusal are gone |

What stays in memory is a digest for each 4 KiB, or 8 MiB for a full folder. Each file is read and hashed once, where it was for each request that found no other reader.

## A wrong first draft

It shared a text only while somebody read it, as before. A spent file is closed by the archive's thread, which may sleep for a period, so twenty requests a second would have used up the open files. A text now lives as long as its file.
