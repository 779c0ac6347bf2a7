# A new identity at an old URL locked new clients out

Found by a model that tested the operator's tools.

## How it showed

An authority was handed to a new identity at its old URL, and its old keys were destroyed. A client with the first network file, which reached no other server, got no list.

## Cause

The client seals its question to the file's key for that URL, and the newcomer can't open it. The newcomer's key is in the list, which the client doesn't have yet.

## What was tried, and why it was undone

A client that had no usable list, and nobody left to ask, sent such a server one plain `GET /v1/update/0`. The request named no period, no hint was followed, and nothing of the answer was believed but a signed list. The script then passed.

The wrong guess was that a plain request does no harm if it names no period. The promise is wider: a request is sealed whenever the key is known, and no reply makes it plain. The refusal isn't authenticated, so anybody on the path could forge it and get a plain request from a client of a sound server. The standing test `a_replaced_key_cuts_nobody_off_and_a_lost_one_only_new_clients` says so, and it failed.

Privacy wins over a wait. So the plain request was removed with its three tests, and the standing test is unchanged.

## Why a bare refusal can't keep both promises

One promise is that the first network file stays good through any number of hand-overs, while one of its servers answers. The other is that no reply makes a request plain. Take a client that has only the first file, and reaches only this URL, in two worlds:

1. The newcomer answers, and the old sealing key is gone.
2. The old authority is well, and somebody on the path answers in its place.

The newcomer holds no secret that the file names. All that it could show, such as the hand-over and the signed lists, is public. So somebody on the path can answer a sealed question just as the newcomer does, and the client can't tell the two apart by that answer. In the first world nobody can open what is sealed to the file's key, so a request is understood only if the client does without that key. A client that does so there does so in the second world too, on the word of the path.

## Fix

The argument overlooks that the newcomer has a secret which the file leads to: a quorum approved its identity for that URL. So its refusal now carries an [introduction](../../docs/formats/sealed.md#introductions), which is the
hand-overs and its signature on its sealing key. The path can replay that, and the client then seals to a key that the path lacks. No request is plain.

Three rules bound what a stolen key gains. An introduction lasts three periods. A client with a usable list ignores it. And the question under an introduced key names no period.

Sending the snapshot itself with the refusal would also have cured a founder's lost key. It was ruled out, since every client with a wrong key would draw a snapshot, and the path could make any client read one.

## What helps clients of release 0.3

`handover install` warns when it is run on the newcomer's own key folder, the network file has a sealing key for the newcomer's URL, and the folder holds that key neither as its own nor as a retired one. It names the step: copy the old `sealing.key` in as `sealing-retired-1.key`, and restart. The install comes before the old keys are destroyed. It can't refuse, since the old key may be lost already.

It knows only the network file that it is given, and not older ones that clients may still have.

## Test

`a_newcomer_at_an_old_url_is_told_to_keep_the_old_sealing_key` tests the warning. `a_client_without_a_usable_list_seals_to_the_key_that_a_newcomer_introduces` and
`an_introduction_needs_a_quorum_the_newcomers_key_its_own_url_and_a_recent_date` test the client, and `new_identity_at_the_same_address.py` plays it on real processes.

## Cost

Such a client needs one more connection. Whoever is on the path and has a signing key of a past or present holder of that URL can pose as it to a client with no usable list, and so can [the member of a withdrawn hand-over](a-withdrawn-member-could-introduce-its-key.md). If a founder or a fallback loses its
sealing key, a new client still needs another of the file's servers, or a newer file.
