# `--env` passed on the start script's own values (clients-17)

**Found by.** A model tester of the clients.

**How it showed.** `build=42 allot submit --env build` gave the task the path of allot's build.

**Cause.** The start scripts set shell variables with plain names, which changes them if the caller has exported them.

**Fix.** The installed script's variables have a prefix, and a checkout's script does its work in a subshell. `local` would not do, as a local
variable inherits the export.

**Test.** `LocalPoolTest.theStartScriptLeavesTheCallersVariablesAlone`, for the installed script.
