# The agent began with the founders, whatever its folder held

**Found by** two models that tested the system, each in another form.

**How it showed.** After any hand-over, two silent authorities made `relay --once` exit with 1 though the upload was listed. After an outage of over three periods, `--retire` and `--leave` refused eight good receipts, and the next document showed the act.

**Cause.** The agent learned of hand-overs only from a usable list with its annex, and had none at its first upload. So every receipt was of a new committee. It then waited 15 s for the last silent authority before it fetched that committee's document. After an outage, the document that it asked for had never been made.

**Fix.** Before each upload the agent takes its client's trust, which comes from the newest list held, of any age (`Client::trust`, `Agent::trusting`). For an empty folder and for caches, the search also ends as soon as three authorities give a new committee's receipt.

**Tests.** `receipts_are_judged_by_the_folders_list_though_it_has_expired`, and `a_silent_authority_does_not_hold_up_a_new_committees_receipt`.

**What is left.** With an empty folder, each founder that is silent and comes early in the relay's order still costs 2 s. If no server gives any list either, receipts of a new committee can't be checked until the next document.
