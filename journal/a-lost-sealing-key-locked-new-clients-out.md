# A new identity at an old URL locked new clients out

Found by a model that tested the operator's tools. It is still open: the operator is warned in time, but once the old key is gone no client can mend it in today's protocol.

## How it showed

An authority was handed to a new identity at its old URL, and its old keys were destroyed. A client with the first network file, which reached no other server, got no list.

## Cause

The client seals its question to the file's key for that URL, and the newcomer can't open it. The newcomer's key is in the list, which the client doesn't have yet.

## What was tried, and why it was undone

A client that had no usable list, and nobody left to ask, sent such a server one plain `GET /v1/update/0`. The request named no period, no hint was followed, and nothing of the answer was believed but a signed list. The script then passed.

The wrong guess was that a plain request does no harm if it names no period. The promise is wider: a request is sealed whenever the key is known, and no reply makes it plain. The refusal isn't authenticated, so anybody on the path could forge it and get a plain request from a client of a sound server. The standing test `a_replaced_key_cuts_nobody_off_and_a_lost_one_only_new_clients` says so, and it failed.

Privacy wins over a wait. So the plain request was removed with its three tests, and the standing test is unchanged.

## Why both promises can't hold

One promise is that the first network file stays good through any number of hand-overs, while one of its servers answers. The other is that no reply makes a request plain. Take a client that has only the first file, and reaches only this URL, in two worlds:

1. The newcomer answers, and the old sealing key is gone.
2. The old authority is well, and somebody on the path answers in its place.

The newcomer holds no secret that the file names. All that it can show, such as the hand-over and the signed lists, is public. So somebody on the path can answer a sealed question just as the newcomer does, and the client can't tell the two apart by that answer. In the first world nobody can open what is sealed to the file's key, so a request is understood only if the client does without that key. A client that does so there does so in the second world too, on the word of the path.

This argument covers a refusal that proves nothing, which is the only kind that the protocol has. It doesn't rule out another protocol, in which a server that can't open a question replies with a quorum's signed word on its new key, and the client seals to that. That was not tried. It needs a new reply, and a rule against the replay of an old word for a key that has since been stolen.

## What prevents it

`handover install` warns when it is run on the newcomer's own key folder, the network file has a sealing key for the newcomer's URL, and the folder holds that key neither as its own nor as a retired one. It names the step: copy the old `sealing.key` in as `sealing-retired-1.key`, and restart. The install comes before the old keys are destroyed. It can't refuse, since the old key may be lost already.

It knows only the network file that it is given, and not older ones that clients may still have.

## Test

`a_newcomer_at_an_old_url_is_told_to_keep_the_old_sealing_key` tests the warning. `new_identity_at_the_same_address.py` shows the open fault, and its control keeps the old key.

## Cost

If the key is lost, a new client with the old file needs another of that file's servers, or a newer file. One list from any of them gives it the new key.
