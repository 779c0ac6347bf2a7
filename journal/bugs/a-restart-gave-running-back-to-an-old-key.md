# A restart gave `Running` back to a replaced onion key

Found by a model that tested the agent on real processes.

A relay had [lost `Running` because its new onion key was refused](a-refused-onion-key-left-the-old-one-running.md). After a restart of the agent, two more lists sent clients to the old key, since the count of documents was only in memory.

The agent now also withholds its answers whenever the list has the old key without `Running`. That needs nothing stored. It still answers while it uploads.
An agent that is restarted every two documents or sooner, from before the relay loses `Running`, never finishes its count. That was left open, and storing the count was not attempted.

The test is `a_new_agent_does_not_give_running_back_to_a_replaced_onion_key`.

`it_answers_them_while_it_uploads_and_once_it_has_a_receipt` failed in 8 of 24 runs. Its retry was due within half a second of the end of a round's margin, so the clock's fraction of a second decided whether the agent added a random wait.
The retry is now a second later, with the same assertion, and 24 of 24 runs passed.

This rule and its tests have since given way to [a probe that names the listed key](a-silent-authority-keeps-an-old-key-running.md), which needs no count.
