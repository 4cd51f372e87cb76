package dev.allot.node.api;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import dev.allot.api.ApiException;
import dev.allot.api.FirstSender;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.codec.Codec;
import dev.allot.env.Sealer;
import dev.allot.spec.FileSpec;
import dev.allot.spec.ImageSpec;
import java.io.UncheckedIOException;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a failed task's passwords from the others who hold its lane's token, and still lets them
 * run it again. Its request is shown with those variables encrypted, and they are decrypted only
 * for a submission that would run the same program on the same input, under the same account. For
 * that it must keep its {@code first_sender}, which the gateway holds it to.
 */
final class Secrets {
  /** The first holds a job's index or line, by which people tell the failures apart. */
  private static final Set<String> NEVER_SECRET = Set.of("ALLOT_ITEM", "PWD");

  private static final Pattern SECRET_NAME =
      Pattern.compile("(?i)secret|pass|pw|token|key|cred|auth|cookie|private|dsn");

  /** One variable may set others, as SBATCH_EXPORT and JAVA_TOOL_OPTIONS do. */
  private static final Pattern SECRET_SETTING =
      Pattern.compile("(?:" + SECRET_NAME.pattern() + ")[\\w.-]{0,100}+=");

  private static final Pattern SECRET_VALUE =
      Pattern.compile("(?i)://[^/\\s:]*+:[^/@\\s]++@|PRIVATE KEY( BLOCK)?-----");
  private static final String PREFIX = "allot-sealed:";
  private static final Pattern SEALED = Pattern.compile(PREFIX + "([^:]+):([\\w-]+)");
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;

  private final Supplier<List<String>> poolSecrets;
  private final Sealer ofStored;

  /** The first secret seals, and any of them opens. */
  Secrets(Supplier<List<String>> poolSecrets, Sealer ofStored) {
    this.ofStored = ofStored;
    this.poolSecrets = poolSecrets;
  }

  /** Every peer gives the same text for a task, so its result reads the same each time. */
  Task seal(Task stored) {
    Task task = ofStored.openRequest(stored);
    TaskRequest request = task.request();
    if (request == null || request.env() == null) {
      return task;
    }
    Map<String, String> open = new TreeMap<>(request.env());
    Map<String, String> secret = new TreeMap<>(request.env());
    secret.entrySet().removeIf(variable -> !isSecret(variable.getKey(), variable.getValue()));
    if (secret.isEmpty()) {
      return task;
    }
    secret.keySet().forEach(name -> open.put(name, PREFIX));
    TaskRequest shown = request.toBuilder().firstSender(firstSenderOf(task, request)).build();
    byte[] key = keyFor(poolSecrets.get().getFirst(), task.id(), shown, open);
    secret.forEach(
        (name, value) -> open.put(name, PREFIX + task.id() + ":" + encrypt(key, name, value)));
    return task.withRequest(shown.toBuilder().env(open).build());
  }

  /** Results of data format 3 have only the token's name, and older ones nothing. */
  private static FirstSender firstSenderOf(Task task, TaskRequest request) {
    return requireNonNullElse(
        request.firstSender(),
        new FirstSender(requireNonNullElse(task.submitter(), ""), null, null));
  }

  /**
   * Throws {@link ApiException}, naming the task's place, if it is not the task that was sealed.
   */
  TaskRequest open(TaskRequest request, int place) {
    if (!isSealed(request)) {
      return request;
    }
    Map<String, String> shape = new TreeMap<>(requireNonNull(request.env()));
    shape.replaceAll((_, value) -> value.startsWith(PREFIX) ? PREFIX : value);
    for (String poolSecret : poolSecrets.get()) {
      try {
        return request.toBuilder().env(open(request, shape, poolSecret)).build();
      } catch (GeneralSecurityException | IllegalArgumentException | UncheckedIOException _) {
        // Another key may have sealed it. None has sealed a text that cannot be encoded.
      }
    }
    throw ApiException.invalid(
        "tasks["
            + place
            + "].env: a sealed value serves only the task that it came with, and this"
            + " one's first_sender, lane, command, input, files or variables differ, or the pool key"
            + " that sealed it has been retired; read the task again, or give the value itself");
  }

  static boolean isSealed(TaskRequest request) {
    return request.env() != null
        && request.env().values().stream().anyMatch(value -> value.startsWith(PREFIX));
  }

  private static Map<String, String> open(
      TaskRequest request, Map<String, String> shape, String poolSecret)
      throws GeneralSecurityException {
    Map<String, String> env = new TreeMap<>(requireNonNull(request.env()));
    byte[] key = null;
    for (Map.Entry<String, String> variable : env.entrySet()) {
      if (variable.getValue().startsWith(PREFIX)) {
        Matcher sealed = SEALED.matcher(variable.getValue());
        checkArgument(sealed.matches());
        // One key for all, so that values from two tasks cannot be mixed.
        key = key != null ? key : keyFor(poolSecret, sealed.group(1), request, shape);
        variable.setValue(decrypt(key, variable.getKey(), sealed.group(2)));
      }
    }
    return env;
  }

  static boolean isSecret(String name, String value) {
    // Make copies the variables of its command line into this one.
    String names = name.equals("MAKEFLAGS") ? value : name;
    return !NEVER_SECRET.contains(name)
        && (SECRET_NAME.matcher(names).find()
            || SECRET_SETTING.matcher(value).find()
            || SECRET_VALUE.matcher(value).find());
  }

  /** A further component would keep values that earlier releases showed from opening. */
  private record SealedFor(String name, @Nullable String account, @Nullable String lane) {}

  /** It depends on all that decides what the process does, and not on limits or placement. */
  private static byte[] keyFor(
      String poolSecret, String taskId, TaskRequest task, Map<String, String> shape) {
    FirstSender first = task.firstSender();
    List<@Nullable Object> work =
        Lists.newArrayList(
            "allot sealed variables",
            taskId,
            first == null ? null : new SealedFor(first.name(), first.account(), first.lane()),
            task.lane(),
            task.command(),
            task.script(),
            task.cwd(),
            task.stdin(),
            task.stdinBase64(),
            task.stdout(),
            task.stderr(),
            shape);
    Stream.ofNullable(FileSpec.of(task)).forEach(files -> work.addAll(files.words()));
    Stream.ofNullable(ImageSpec.of(task)).forEach(image -> work.addAll(image.words()));
    return Hashing.hmacSha256(poolSecret.getBytes(UTF_8))
        .hashBytes(Codec.PLAIN.encode(work))
        .asBytes();
  }

  /** The nonce comes from the plain text, as an id may be used again in a pool founded anew. */
  static String encrypt(byte[] key, String name, String value) {
    byte[] digest = Hashing.hmacSha256(key).hashString(name + "=" + value, UTF_8).asBytes();
    byte[] nonce = Arrays.copyOf(digest, NONCE_BYTES);
    try {
      byte[] sealed = cipher(Cipher.ENCRYPT_MODE, key, nonce, name).doFinal(value.getBytes(UTF_8));
      return Base64.getUrlEncoder().withoutPadding().encodeToString(Bytes.concat(nonce, sealed));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  static String decrypt(byte[] key, String name, String text) throws GeneralSecurityException {
    byte[] bytes = Base64.getUrlDecoder().decode(text);
    checkArgument(bytes.length >= NONCE_BYTES + TAG_BITS / Byte.SIZE);
    Cipher cipher = cipher(Cipher.DECRYPT_MODE, key, Arrays.copyOf(bytes, NONCE_BYTES), name);
    return new String(cipher.doFinal(bytes, NONCE_BYTES, bytes.length - NONCE_BYTES), UTF_8);
  }

  private static Cipher cipher(int mode, byte[] key, byte[] nonce, String name)
      throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, new SecretKeySpec(key, "AES"), new GCMParameterSpec(TAG_BITS, nonce));
    cipher.updateAAD(name.getBytes(UTF_8));
    return cipher;
  }
}
