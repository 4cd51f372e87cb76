# Limits of isolation that stay

Ids: K40, K42, K43, K47, K50, N30, N32, N33, N35 to N39, N41 and a part of N42. The models that built 0.5.0 listed the first five, and a model that read the manual of 0.7.0 the rest. We asked of each, by reading, whether one team can read or harm another on root peers with default settings. The manual states each.

| Id | What | Why it is a limit |
| --- | --- | --- |
| K40 | Under an ordinary user's peer, lanes share an account, and a task can edit `~/.profile`. | Such a peer has one user number to give, and the kernel judges files by that. Its tasks are meant to work in that user's folders. The manual's first lines send teams that do not trust each other to root peers. For secrets that are replaced, see [that bug](rotated-secret-uncovered.md). |
| K42 | Under Landlock, a task sees other tasks' command lines, and shares `/dev/shm` and System V IPC. | This one does reach root peers, in a container that forbids namespaces. Landlock can only allow paths that exist, and a task needs `/proc/PID` for children that are yet to come, so it gets all of `/proc` or none. `hidepid` needs the mount that such a host refuses. Variables, input and scripts stay private, and modes guard shared memory between lanes' identities. |
| K43 | A secret with an innocent name is shown to the lane's readers. | No other team can read it. Nothing tells such a secret from a setting, and those readers need the command in order to mend it. Every peer holds the pool key, so storage encrypted by that key would guard nothing from whoever can read a peer's disk. |
| K47 | An ordinary user's peer that starts with its quota of keys full leaves tasks its session keyring. | A process can leave a keyring only by making another. The peer keeps nothing there, and those lanes share the user's other keyrings anyway, as in K40. Root's quota is a million. |
| K50 | The admin token of root's `allot up` is as good as root. | It lets root's own tasks work in root's folders. No team's token gets that, tasks cannot read the token, and `allot peer` never does it. |
| K50 | The plain `allot cert` has no name constraints. | Only a holder of the pool key can use that, and only against someone who put it in a browser, which the help and the manual say not to do. The command knows no host names, and constraints cannot say "whatever this pool is called". Excluding public domains would refuse a pool at `pool.example.com`, and requiring `--domain` would refuse every client that calls a peer by its address. |
| N30 | A worker-only peer holds the pool key. | No task can read it, so it takes root on that machine. Peers prove themselves to each other by that one key, and every message from a peer is believed. A lesser key for workers would need an authority that issues it, and a rule for each message about who may send it. That is a new feature. |
| N32, X12 | Arguments, scripts and variables with innocent names lie unencrypted on peers and in backups. | No team can read them: the data folder is hidden from tasks, and only the admin gets a backup. This entry once held that encrypting any of them needs a key service, but [those that look like secrets now are](secrets-were-stored-in-clear.md). |
| N33 | A lane's readers see its tasks' arguments, and any of its senders can cancel its tasks or fix a job's digest. | The lane is the unit of trust, and nothing here crosses it. Rights for each person within a lane would be a new feature, and a lane for each person gives them today. See K43 for names. |
| N35 | A secret is readable under another name, or just after it is moved into place. | Both need a file whose mode lets everyone read it. The peer cannot know that a file is a secret before it has the secret's name. `allot keygen` writes mode 600, and the manual's steps for a new key set the umask. |
| N36 | An ordinary user's peer keeps lanes less apart, and a person's task can leave its cell by their `tmux` or `ssh`. | See K40. Named accounts are off by default, and such a task gains only what its sender has on that host anyway. |
| N37 | Landlock hides less. | See K42. |
| N38 | Tasks share the host's network, and some devices. A cell or fork server keeps state. | Cells and fork servers serve one lane. A network for each task needs addresses, routes and a way out, and fencing other devices needs their names. Both are new features. |
| N39 | The admin token of `allot up`, certificates, and user numbers of two pools | See K50. Two pools share no memory by which to avoid each other's numbers. |
| N41 | Refused calls have no audit entry. | Entries for refusals would let any reader push the real ones out. [The other gaps](calls-left-no-audit-entry.md) are mended. |
| N42 | A lane pays nothing for idle interpreters. | That breaks no promise. They are frozen, and hold only memory that no task claims. The lane that holds the most loses its own first. |
