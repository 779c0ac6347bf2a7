# A late newcomer never found its peers

**Found by** a model that tested the operator's tools. After ten hand-overs the eleventh newcomer started while the fallback was down. It never got a document, and said that its key
had no seat.

**Cause, fix and tests.** Those of [a member that knew only the founders](a-member-that-knew-only-the-founders.md).
