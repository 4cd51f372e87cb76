# A build that never changes

**The problem.** `./allot` must build when the sources changed, while peers from the last build run, while other copies
of itself start, and in a tree that was copied to a machine with no `.git` and no network.

**Options, only reasoned about.** Running from Maven's `target` folders lets a rebuild replace jars under a running peer,
and mixes quick builds with checked ones. Comparing file times calls a copied tree stale. Asking git needs `.git`.

**Chosen.** A build is made from a private copy of the sources, under a lock, and moved into a folder named by a checksum
of their contents. The first version took the name from the checkout before copying; an edit in between would have given
a build the wrong name for good, so the name now comes from the copy. A build has the layout of the installed archive,
so both start through the same script.

**The price** is a whole build after every edit: 6 s when the project was small and the machine idle, and 14 s later with
more code and a busy machine.

[Training the JVM](cold-peers.md) adds about 20 s. It is a step of its own after the build, so that the simulator, which
gains nothing from it, need not wait.

**Tried.** Six launchers at once made one build. A copy with no `.git` ran in a namespace with no network. With the
system's JDKs hidden, it installed one through micromamba and built in 28 s; with micromamba hidden too, it printed the
line to run. That line itself has not been run.
