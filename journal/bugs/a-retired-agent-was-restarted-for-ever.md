# A retired agent would be restarted for ever

A model found it by reading systemd's source beside the units of release 0.6. Nobody has run it.

- **How it would show.** An agent that finds its key retired exits, and is started again every second.
- **Cause.** Newer releases of systemd skip `AssertPathExists` at an automatic restart.
- **Fix.** Both units also have an `ExecCondition`, which is run at every start.
- **Test.** Only `systemd-analyze verify`. No service manager ran the units.
- **Cost.** None.
