package dev.allot.spec;

import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.allot.api.TaskRequest;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Tells a resent task from another one under its key. Digests are stored, so a field that is added
 * must add nothing while it has its default.
 */
public final class TaskDigest {
  private final Hasher hasher = Hashing.murmur3_128().newHasher();

  private TaskDigest() {}

  /**
   * Who reads the output, {@code followed}, is no part of it, nor is its position in its job. Nor
   * are {@code hold} and its begin time, which a resend may state anew, nor its {@link ImagePin},
   * nor who is told of its job.
   */
  public static long of(TaskSpec accepted) {
    TaskSpec task = ImagePin.without(accepted);
    TaskDigest digest = new TaskDigest();
    digest.putFieldsOfFormat1(task);
    digest.putLaterFields(task);
    return digest.hasher.hash().asLong();
  }

  private void putFieldsOfFormat1(TaskSpec task) {
    ProcessSpec process = task.process();
    hasher.putLong(requireNonNullElse(process.sleepMs(), -1L));
    hasher.putLong(requireNonNullElse(task.policy().timeLimitMs(), 0L));
    hasher.putInt(task.policy().priorityOrDefault());
    hasher.putInt(task.resources().slotsOrDefault());
    hasher.putInt(task.policy().retriesOrDefault());
    hasher.putBoolean(task.policy().runsAtMostOnce());
    putAll(process.command());
    putAll(task.resources().needs() == null ? null : new TreeSet<>(task.resources().needs()));
    if (process.env() != null) {
      new TreeMap<>(process.env()).forEach((name, value) -> put(name + "=" + value));
    }
    put(process.cwd());
    put(process.stdin());
    put(task.job().name());
  }

  private void putLaterFields(TaskSpec task) {
    ProcessSpec process = task.process();
    Resources resources = task.resources();
    putIfSet("script", process.script());
    putIfSet("stdout", process.stdout());
    putIfSet("stderr", process.stderr());
    putIfSet("stdin_base64", process.stdinBase64());
    putIfSet("memory_mb", resources.memoryMb());
    putUnless("suspend", resources.maySuspend(), true);
    putIfSet("near", resources.near());
    putUnless("exclusive", resources.takesWholePeer(), false);
    putIfSet("warn_signal", task.policy().warnSignal());
    putIfSet("warn_before_ms", task.policy().warnBeforeMs());
    putIfSet("warn_to", task.policy().warnTo());
    putUnless("requeueable", Boolean.TRUE.equals(task.policy().requeueable()), false);
    if (task.tags() != null) {
      new TreeMap<>(task.tags()).forEach((name, value) -> putIfSet("tags." + name, value));
    }
    putUnless("devices", resources.devicesOrDefault(), Map.of());
    putUnless("grace_ms", task.policy().graceMsOrDefault(), TaskRequest.DEFAULT_GRACE_MS);
    for (WaitKind kind : WaitKind.ALL) {
      new TreeSet<>(task.job().awaited(kind)).forEach(job -> putIfSet(kind.field, job));
    }
    putIfSet("max_running", task.job().maxRunning());
    putIfSet("fork_server", process.forkServer());
    if (process.files() != null) {
      process.files().words().forEach(this::put);
    }
    if (process.image() != null) {
      process.image().words().forEach(this::put);
    }
    putUnless("kill_leftovers", process.killsLeftovers(), false);
    putUnless("append", process.appends(), false);
    putUnless("preemptible", task.policy().asksToBePreemptible(), false);
    putIfSet("spare_ids", task.job().spareIds());
    putIfSet("hosts", resources.hosts() == null ? null : resources.hosts().describe());
    putUnless("survive_oom", task.policy().survivesOom(), false);
    putUnless("machines", resources.machinesOrDefault(), 1);
    putIfSet("singleton", task.job().singleton());
  }

  private void putAll(@Nullable Collection<String> texts) {
    hasher.putInt(texts == null ? 0 : texts.size());
    if (texts != null) {
      texts.forEach(this::put);
    }
  }

  private <T> void putUnless(String field, T value, T byDefault) {
    putIfSet(field, value.equals(byDefault) ? null : value);
  }

  private void putIfSet(String field, @Nullable Object value) {
    if (value != null) {
      put(field + "=" + value);
    }
  }

  private void put(@Nullable String text) {
    String chars = requireNonNullElse(text, "");
    // The same bytes as putUnencodedChars, which takes them one at a time.
    var bytes =
        ByteBuffer.allocate(Character.BYTES * chars.length()).order(ByteOrder.LITTLE_ENDIAN);
    bytes.asCharBuffer().put(chars.toCharArray());
    hasher.putInt(chars.length()).putBytes(bytes);
  }
}
