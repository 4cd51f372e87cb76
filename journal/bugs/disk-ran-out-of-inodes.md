# Tasks failed when a disk ran out of inodes (kit-1, kit-2)

**Found by.** A model tester of the operator's tools.

**How it showed.** With no inodes left on any disk, 7 to 9 of 39 waiting tasks failed in half a minute, where they wait if the bytes run out (kit-1). A task that made empty files without end made another lane's task fail with `No space left on device`, charged and not run again (kit-2).

**Cause.** Room was measured in three ways. The store counted only bytes, so shards went on starting tasks. Launches and the scratch watch also counted each free inode as 64 KiB, so every launch was refused. But the watch counted a task's small file as 4 KiB, so it stopped the task late, and never found that it had taken half of the disk.

**Fix.** `FreeSpace` is the one measure, for the store too. It says whether inodes are the scarcer, and tasks are then weighed by their files, in the same unit. Counting every file as 64 KiB at all times would have failed tasks with many small files on disks that have room for them.

**Left.** Counting files takes time, so inodes can still run out for a moment. A neighbour that meets that goes to another peer at no charge. On a tmpfs even a hard link needs an inode, so a peer there cannot write its membership until one is free.

**Tests.** `FullDiskTest.theTaskWithTheMostFilesIsToBlameWhenInodesRunOut` and `SpaceTest.aDiskWithNoInodesLeftIsFull`. Both fail with the fix undone. The tester's two scripts held, once each.
