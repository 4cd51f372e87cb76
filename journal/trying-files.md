# Trying to break the file store

A tester who had written none of it checked docs/files.md on real peers: three or four stable ones and some workers, as root, with a folder for a store. They shared three cores of a machine whose load was about 100. Most cases were chosen by reading the code first.

## What held

- With a retention of 10 s, 50 users each sent their file again every 8 to 24 s, while each of four peers in turn was paused for 7 s. All 242 tasks got their input, and all their outputs were right.
- Names with spaces, newlines, escapes, both forms of `é` and 255 bytes came back as they went, through the command line and Python. So did empty folders, executable bits, and links that dangle or loop. Pipes were left out.
- A damaged piece was never served. A full quota and an input larger than the cache each failed with the cause.
- A worker was paused until its task ran elsewhere, and then woke. Only the second attempt's file was published. Both workers were then killed, and 6 MB of output came whole from the store.
- A token got no set or piece of a sibling lane, whether it named its own lane, that one or their parent.
- A program with a `shared_folder`, as 0.6.0 describes it, still works.

## What was found

| Found | Seen | Mend |
| --- | --- | --- |
| A pool deleted the files of a second pool on its store, whose lanes it took for dead ones. | A result's file was gone within 15 s, though its pool kept results for a week. | The store is away to any pool but its owner. |
| A file that was replaced while it was sent arrived as a mix of both versions. Each piece had a right digest. | 10 of 12 sends | Both clients compare its inode, size and time after hashing. |
| An `Executor` sent other code than the program had loaded, because it searched `sys.path` anew and never read a file twice. | Of 23 layouts, 6 gave another value than the program itself, and 9 failed. | It asks each loaded module where it came from, and follows reloads and changed data files. |
| A peer that had a module at the caller's path ran its own version. | One of those 6 | It runs the sent code under that path. |
| A peer with no store refused tasks with `may_collect`, which every call of an `Executor` has. | One that needed that peer failed after 200 attempts. | It runs them, and fails only those that make such a file. |
| After its cache was deleted, a peer ran no task with files. | Two tasks each waited until they were cancelled at 25 s. | It fetches again. |
| The cache counted equal files once, but copied them. | 185 MiB under a limit of 50, and 41 after the mend | It counts the copies. |
| Equal files of two sets were one file to `cp` and `tar`. | `cp a/0 b/0` failed. | Such sets are made one tree. |
| An emptied `usage` object failed a task that collects, and marked its peer as broken. | Once | It is ignored until the next count. |
| Tasks that only collect began on a worker with a wrong store, and then waited there. | 2 of 64 | A peer finds the store once before it starts one. |
| A task that had failed did not say why it had no files. | Twice | Its reason says so. |

Four more came from reading alone, and were not seen on real peers. The first three have unit tests that failed before their mends.

- A peer followed a link that took a folder's place between listing and reading. It now opens each name through its folder's descriptor.
- A peer remembered for up to a minute that a piece was stored, so sending a damaged file again could mend nothing.
- A half-written set, as a killed peer leaves, stopped its lane's expiry for as long as it was young.
- With a short retention, a sweep could delete collected files before their result was recorded.

## Choices

**Two pools.** The owner could instead stop expiring files while a guest is there. Then a rehearsal of a restore would silently fill the quotas of the real pool. Refusing the guest shows at once in its status, and costs a restored pool one step that it had to take anyway.

**A late result.** The first idea was to keep all that is newer than the lane's oldest running task. One long task would then keep a day of garbage in a pool that chose a short retention to have none. A small object that ties the set to its task costs one more write, and only such pools pay it.

**Which time.** A file's `ctime` would catch more changes than its `mtime`. But it moves whenever the cache links an input into another tree, so a task that collects its input could fail for no reason.

**Data files of packages.** Each submit now looks at every data file that was sent, which was not timed. One that changes all the time makes a new set, and so a new interpreter, for each call. That is slow, but the old way gave wrong values.

## What stays

A changed copy in a peer's cache reaches tasks, as hashing it for each would undo the cache. Modules in zip files, and data beside a lone module, do not travel, and fail loudly. By the code, a completely full store cannot expire anything, as a sweep must first write. docs/known-issues.md has these. S3 and peers that are not root were not tried here.
