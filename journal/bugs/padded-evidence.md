# Padded evidence

An archive stored a period's evidence as its source sent it. The list names the votes, but nothing names the certificates, so a lying authority could add any true ones, any number of times, up to 256 MB.
It is asked first in about one period of nine, and the archive keeps that for good. A test with three needless certificates showed that they were kept.

Refusing such evidence would need a rule for what honest authorities send, and they may prove one upload by several certificates. So the archive drops each upload that no vote names or that an earlier certificate carries, and then checks what is left.
Padding thus costs no signature checks either. Votes of a merge version that the archive can't run can't be read, so there it only drops repeats.

On a running network, `audit merge` repeated every period from what was kept, across a hand-over, a voiding and two merge versions.
