# An authority with no scanner was a lasting warning

We founded a network under production rules, and gave six of the nine authorities bandwidth files that were unrelated to the relays' claims.
`status` then warned that each of the other three "doesn't vote as most do on Guard for 14 of 27 relays". That was true, but the manual needs only five scanners, so nothing was wrong and the warning would never have ended.

`Fast` and `Guard` go by weight. They now raise no alert for a vote that has a scanner's weights where most don't, or the reverse. The table still shows the counts.

To ignore both flags altogether would hide a scanner that measures wrongly. To excuse each relay that a vote hasn't measured would hide a file that lacks half of them. Neither was built.
An authority whose file is old or unreadable has an alert of its own.
