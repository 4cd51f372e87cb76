# Tasks read a hidden path once the secret there was rotated

Ids: tasks-7, and part of K40. A model tester of running commands found it.

**How it showed.** A `--hide` link was pointed at a new file, and every later task read it. A hidden file was replaced with `mv`, and a running task read it. The pool key is hidden in the same way.

**Cause.** Links were followed once, at the peer's start. And the kernel drops a mount in every namespace when the host replaces the file under it.

**Fix.** Paths are listed as they were given, and followed at each launch. Earlier targets stay listed, if root or the peer made the links; anyone else could use that to hide `/usr` for good. For running tasks:

| option | verdict |
| --- | --- |
| Mount the cover again after a change | Built, every 200 ms. Alone it is no fix: a task that reads in a loop wins the race. |
| **Give the cell its own copy of the folder's names** | Built, as `Shield`. The host never replaces those, so there is no race. |
| Landlock within the namespaces | It can only allow, so a replaced `/etc/resolv.conf` would be unreadable for running tasks. |
| Refuse to hide a file that others may read | Peers that ran on 0.5.0 would not start. |

A shield freezes the folder's other names for the task's life, and takes no new ones. So it is used only for a secret whose mode does not guard it, in a small folder of root's that is not one of the system's top folders.
A key with mode 600 under a root peer needs neither. Landlock has [other gaps](landlock-rules-fixed-at-launch.md).

**Three bugs of the first version** were found by a model tester of the fixes (recheck-tasks-2, recheck-tasks-3 and recheck-tasks-4). A task that could write a hidden path's name made it a link to another team's folder, and so hid that from running tasks too. If the link went
between our two passes over the path, the target looked like root's choice and stayed hidden for good. Paths are now followed in one pass, and only through links of root, the peer or the target's owner. And a shield made each subfolder a mount, so `rename` between
them failed with EXDEV. It is now used only where tasks can write nothing below. `aTasksLinkAtAHiddenPathHidesNothingOfAnotherLanes` and `aFileCanBeRenamedBetweenFoldersBesideASecret` show these. By reading, a task that swaps a folder of its own for a link just before the cover is mounted could still misplace that cover in one cell.

**Left.** Elsewhere, such as in a user's home, a running task has up to 200 ms to read a replaced secret whose mode allows it. The same goes for a hidden folder that is renamed and made anew, and for a hidden path that did not exist. On a second look we found that no cover can close it. Where tasks must see a folder's new files, they can read the next secret under its temporary name, before the rename. Only its mode, or hiding the whole folder, prevents that.

**So the peer refuses that case** (`HidingRules`). It does not start with a hidden file that neither a mode, a hidden folder nor a shield keeps, nor with a hidden path that is missing outside a hidden folder. We had rejected a refusal because old peers would not start. But an operator who hid such a file was promised something that no kernel gives, and the message names two remedies that take one command each. We would have liked to refuse every file that its mode does not guard, and delete `Shield`. But mounted secrets of Kubernetes and Docker are readable by all by default, so shields stay.

The key of an ordinary user's peer is exempt, as no mode could satisfy the rule and every such `allot peer` would stop. The manual has its key changed in place. The rule is checked at the start, so an operator who later replaces a closed file by an open one is not caught. `HidingRulesTest` replaces the expected failure in `KnownGapsTest`, whose peer would now be refused.

A cell could also fail to start when a neighbour's secret folder vanished during the last of its three tries, which `CommandTest` met once beside other test runs. A failure now gets three more tries while the plan keeps changing. No test shows that.

**Cost.** A `realpath` of each hidden path at each launch, and five times a second while commands run.

**Tests.** In `IsolationTest`: `aLinkStaysHiddenWhereverItLeadsAndSoDoesWhatItLedTo`, `aTaskThatPriesWithoutPauseMissesEveryRotation` and `aSecretThatIsReplacedInAFolderThatTasksMayWriteIsHiddenAgain`.
