"""Tests of the `lanternway` command as a stranger meets it: processes, files, exit codes and HTTP."""
