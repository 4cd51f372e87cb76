# Running tasks as the person who sent them

**Problem.** A lane's own identity keeps teams apart with no set-up, but people work in their own folders. In a trial, 33 of 33 compiles with `--cwd .` failed with "Permission denied".
A folder of mode 3777 helped gcc, but git, ccache and Snakemake still refused.

## On a shared pool: the token says who

The admin gives a token an account, the peer that takes a task in writes it into the task, and the worker's peer must allow it. A client never names an account, and a forged field is refused.
`--allow-account @GROUP` exists so that a new colleague needs no restart of every peer.

Such a task gets the person's real `HOME` where it exists on the peer, as under Slurm. Lanes' accounts keep the scratch folder as `HOME`, as released.

Accounts are looked up again after 10 s, or at once when `/etc/passwd` or `/etc/group` changes, and the last answer serves while a directory returns errors.
An account that a peer lacks fails the task. Calling it the peer's fault would send the task elsewhere, but would also set each peer aside in turn, so the backlog of one person who has left could stop every lane.
The price is that a directory which is down, and which the C library reports as "no such account", fails that person's tasks.
For the same reason an unknown name in `--allow-account` no longer keeps a peer from starting. One in `--task-user` does, with an exit status that systemd retries.

## On a local pool that root started

There `submit --cwd . -- make` must work with no set-up, and the folder is root's.

| option | verdict |
| --- | --- |
| All of the admin's tasks run as root | Simple, but lanes would no longer be apart on the pool where people first try that. |
| The lane's identity, with the right to ignore modes | git refuses a repository of another owner. |
| The folder mounted with its owner mapped to the lane | It needs Linux 5.12 and a file system that can, and helps nothing outside the folder, such as a cache. |
| The folder's owner | An archive that root unpacks keeps its maker's numbers, and that user cannot pass `/root`. |
| **Root, only where the lane's identity could not write the working folder or reach the program** | Built. |

Such a task keeps three capabilities, those over files. Without them root cannot write in that unpacked archive, and they add no danger, as root's number alone can write `/etc`.
The pool's secrets are still covered, but that guards against accidents only: the admin token of such a pool is as good as root. A team's token never gets this, nor does a pool that `allot peer` started.

`HOME` stays the scratch folder there, since a script may rely on that and empty it. But then ccache never hit, and git had no author. `XDG_CACHE_HOME`, `XDG_CONFIG_HOME` and `GIT_CONFIG_GLOBAL` now lead to the person's own.

## Saying so

When allot's own `chdir`, `open` or `exec` is refused, the reason names the account and the way out. When the command is refused, only its standard error tells.
The reason then says that the account may be the cause, if the last 4 KiB have the English words of the C library, git or tar for it.

Run by hand on a local pool, as root and as an ordinary user: make, a git commit, and Snakemake 7 both inside a task and sending its own. As root, ccache also hit from a second lane.

## When lanes can share a number

These details held when the manual was shortened for 0.9.0.

3. The peer's `--task-user LANE=NAME`, which covers a lane and its children, or `--task-user NAME`, which covers the rest. Tasks under the second form share their files, and have a umask of 022.

4. The lane's own identity. To give it a name on a host without `nss-systemd`, the task's `/etc` is a folder of links to the host's files.

New tasks follow a change to an account's groups within 10 s. An account of `--task-user` that the host loses is used as it last was. Everyone with a token for a lane can read and cancel all its tasks, so give people separate lanes if that matters.

It is named `allot-N`, and its user and group number is 2,100,000,000 + N on every peer. The pool draws N at random when it makes the lane, and never gives it out again. The chance that a lane shares it with one of another pool, or with one that a restore has forgotten, is 1 in 22 million for each pair.

Use real accounts instead in these cases:

- Two pools share storage, and their peers run in containers with only 65,536 user numbers. The numbers then lie from 30,000 to 59,999, and the chance is 1 in 30,000.
- Two pools share storage, and have lanes from 0.5.0 or earlier, or have made over 30,000 lanes. Those lanes are numbered in order.
- Tasks use `tar --format=ustar`, or a file server such as Lustre that refuses unknown numbers.
