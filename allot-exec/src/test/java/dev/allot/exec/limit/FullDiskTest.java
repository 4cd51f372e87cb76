package dev.allot.exec.limit;

import static dev.allot.exec.TestRunner.onHost;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.allot.exec.host.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Who is blamed when a task finds no space on a disk of 200 MiB. The tasks are stand-ins. */
@Timeout(60)
class FullDiskTest {
  private static final int UID = 12_345;

  @TempDir Path disk;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Task task = new Task(0);
  private ScratchWatch watch;

  private record Task(ScratchWatch.Footprint scratch, CountDownLatch stopped)
      implements ScratchWatch.User {
    Task(long megabytes) {
      this(megabytes, 1);
    }

    Task(long megabytes, long files) {
      this(new ScratchWatch.Footprint(megabytes << 20, files, false), new CountDownLatch(1));
    }

    @Override
    public int slots() {
      return 1;
    }

    @Override
    public void exceeded(String reason) {
      stopped.countDown();
    }

    @Override
    public void crowdedOut() {}
  }

  @BeforeEach
  void mount() throws IOException {
    assumeTrue(onHost("mount -t tmpfs -o size=200m small $1", disk).isEmpty(), "it cannot mount");
    watch = new ScratchWatch(Folders.create(disk.resolve("cells"), "rwx------"), 20, timer);
  }

  @AfterEach
  void unmount() throws IOException {
    timer.shutdownNow();
    onHost("umount --lazy $1", disk);
  }

  @Test
  void anothersScratchIsToBlameThoughItIsWipedByThen() throws IOException {
    watch.add(task);
    watch.add(new Task(190));
    onHost("cat /dev/zero >$1/cells/a", disk);
    assertThat(watch.isFull()).isTrue();
    onHost("rm $1/cells/a", disk);

    assertThat(watch.othersFilledIt(task, UID, watch.isFull())).isTrue();
  }

  @Test
  void theTaskWithTheMostFilesIsToBlameWhenInodesRunOut() throws IOException {
    onHost("mount -o remount,nr_inodes=4000 $1", disk);
    Task large = new Task(19, 1);
    Task many = new Task(16, 3990);
    watch.add(large);
    watch.add(many);
    onHost("cd $1/cells; seq 4000 | xargs touch", disk);
    assertThat(watch.isFull()).isTrue();
    onHost("rm $1/cells/*", disk);

    assertThat(many.stopped().getCount()).isZero();
    assertThat(large.stopped().getCount()).isOne();
    assertThat(watch.othersFilledIt(large, UID, watch.isFull())).isTrue();
  }

  @Test
  void tasksThatWereStoppedOnADiskWithRoomAreNot() throws IOException, InterruptedException {
    watch.add(task);
    Task other = new Task(150);
    watch.add(other);
    other.stopped().await();
    watch.remove(other);
    Task next = new Task(30);
    watch.add(next);
    next.stopped().await();

    assertThat(watch.othersFilledIt(task, UID, watch.isFull())).isFalse();
  }

  @Test
  void aDiskThatShowsALittleRoomIsFullToo() throws IOException {
    watch.add(task);
    onHost("umask 22; head -c 199M /dev/zero >$1/filler", disk);

    assertThat(watch.othersFilledIt(task, UID, watch.isFull())).isTrue();
  }

  @Test
  void noTaskStartsOnADiskThatShowsALittleRoom() throws IOException {
    onHost("head -c 199M /dev/zero >$1/filler", disk);

    assertThatThrownBy(() -> watch.add(task)).hasMessageEndingWith("is full");
  }

  @Test
  void aTaskThatBeganWithNoRoomIsNotExcusedOnceItHasHadSome()
      throws IOException, InterruptedException {
    onHost("head -c 190M /dev/zero >$1/filler", disk);
    watch.add(task);
    onHost("rm $1/filler", disk);
    Task witness = new Task(30);
    watch.add(witness);
    witness.stopped().await();
    watch.remove(witness);
    // The look that stopped the first may have begun before the room came.
    witness = new Task(30);
    watch.add(witness);
    witness.stopped().await();
    watch.remove(witness);
    onHost("cat /dev/zero >$1/cells/own", disk);

    assertThat(watch.othersFilledIt(task, UID, watch.isFull())).isFalse();
  }

  @Test
  void anOldLogThatGainsALineIsNot() throws IOException, InterruptedException {
    onHost("umask 22; head -c 80M /dev/zero >$1/log", disk);
    assumeTrue(!onHost("stat -c %W $1/log", disk).equals("0"), "the disk keeps no births");
    Thread.sleep(100);
    watch.add(task);
    // The search leaves that folder out, as it does what lies deep in a large disk.
    onHost("echo >>$1/log; cat /dev/zero >$1/cells/unseen", disk);

    assertThat(watch.othersFilledIt(task, UID, watch.isFull())).isFalse();
  }
}
