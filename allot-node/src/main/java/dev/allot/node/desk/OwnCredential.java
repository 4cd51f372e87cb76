package dev.allot.node.desk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.allot.api.ApiError;
import dev.allot.env.Address;
import dev.allot.env.Credential;
import dev.allot.filestore.FileCall;
import dev.allot.log.Log;
import dev.allot.node.http.Tokens;
import dev.allot.node.log.Failures;
import dev.allot.node.tls.Certificates;
import dev.allot.node.tls.Identity;
import dev.allot.node.tls.PeerTls;
import dev.allot.node.tls.Pem;
import dev.allot.node.tls.RefusedWorkerException;
import dev.allot.node.tls.WorkerGrant;
import dev.allot.peer.Peer;
import dev.allot.view.JoinTerms;
import dev.allot.view.View;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The keyring of a worker that joined by token. It keeps the key and the certificate in the data
 * folder, and renews them. The machine's own clock plays no part in that.
 */
public final class OwnCredential implements PeerTls.Keyring, FileCall.Line, AutoCloseable {
  public static final String FILE = "credential.pem";
  private static final int MOST_FILE_BYTES = 64 << 10;
  private static final long LOOK_MS = 100;
  private static final long RENEW_BEFORE_MS = WorkerAuthority.LIFETIME.toMillis() / 3;

  private static final long FIRST_PAUSE_MS = 200;
  private static final long LONGEST_PAUSE_MS = 15_000;

  /** The pool will not have this worker, and starting it again would not mend that. */
  public static final class Refused extends IOException {
    private static final long serialVersionUID = 1;

    Refused(String message) {
      super(message);
    }
  }

  private record Held(Identity identity, WorkerGrant grant) {}

  private final Path file;
  private final DeskClient desks;
  private final Log log;
  private final ScheduledExecutorService renewer =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("credential", true));
  private final AtomicBoolean wanted = new AtomicBoolean();
  private final RandomGenerator jitter = new SplittableRandom();
  private volatile Held held;
  private volatile long dateMs;

  // This is for the loop.
  private @Nullable List<String> wrappedKeys;

  // These are for the renewer.
  private long pauseMs = FIRST_PAUSE_MS;
  private long triedAtMs = nowMs() - LONGEST_PAUSE_MS;
  private long waitMs;

  /**
   * With no credential of that token in the folder, it waits until a stable peer has given one.
   * Only the last credential can adopt the runs that its process has left, so a new token waits for
   * a start without any.
   */
  public OwnCredential(
      Path data, Path tokenFile, Path caFile, boolean hasRuns, DeskClient desks, Log log)
      throws IOException {
    this.file = data.resolve(FILE);
    this.desks = desks;
    this.log = log;
    Held kept = load();
    // The token may be deleted once it has served.
    String token =
        kept != null && !Files.exists(tokenFile) ? null : read("--join-token", tokenFile).strip();
    if (kept != null
        && (token == null
            || kept.grant().credential().serial() == JoinTerms.serialOf(Tokens.hash(token)))) {
      held = kept;
    } else if (kept != null && hasRuns) {
      log.say(
          "--join-token is new, but this worker keeps its last one for the tasks that it has taken over; to change it, run `allot stop` for it and start it again");
      held = kept;
    } else {
      held = enrol(requireNonNull(token), authoritiesIn(caFile));
      save(held);
    }
  }

  public WorkerGrant grant() {
    return held.grant();
  }

  private @Nullable Held load() throws IOException {
    try {
      Identity identity = Pem.identities(Files.readString(file)).getFirst();
      return new Held(identity, WorkerGrant.claimedIn(identity.certificate()));
    } catch (NoSuchFileException _) {
      return null;
    } catch (GeneralSecurityException | IllegalArgumentException | CharacterCodingException _) {
      log.say(file + " is damaged, so this worker joins anew");
      return null;
    }
  }

  private void save(Held next) throws IOException {
    Path draft = file.resolveSibling(FILE + ".new");
    Files.deleteIfExists(draft);
    Files.createFile(
        draft, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(
        draft,
        Pem.of(next.identity().key()) + Pem.of(next.identity().certificate()),
        StandardOpenOption.SYNC);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel folder = FileChannel.open(file.resolveSibling("."))) {
      folder.force(true);
    }
  }

  private static String read(String option, Path path) throws Refused {
    try (InputStream in = Files.newInputStream(path)) {
      return new String(in.readNBytes(MOST_FILE_BYTES), UTF_8);
    } catch (IOException e) {
      throw new Refused(option + ": cannot read " + path + ": " + Failures.reason(e));
    }
  }

  private static List<PublicKey> authoritiesIn(Path caFile) throws Refused {
    String text = read("--ca", caFile);
    try {
      return Pem.certificates(text).stream().map(X509Certificate::getPublicKey).toList();
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new Refused(
          "--ca: " + caFile + " is not a certificate; `allot cert` prints the pool's");
    }
  }

  private Held enrol(String token, List<PublicKey> authorities) throws IOException {
    if (!token.matches("allot_[0-9a-f]{1,256}")) {
      throw new Refused(
          "--join-token: that file holds no token; `allot token create NAME --worker` prints one");
    }
    Identity applicant = Certificates.newApplicant();
    var call = new DeskCall.Enrol(token, applicant.certificate().getPublicKey().getEncoded());
    for (long pause = FIRST_PAUSE_MS / 4; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MS / 3)) {
      Address peer = desks.nextPeer();
      String cause;
      try {
        DeskCall.Verdict verdict =
            desks
                .callOnce(peer, applicant, far -> authorities.contains(far.getPublicKey()), call)
                .verdict();
        if (verdict.certificate() != null) {
          X509Certificate certificate = Pem.certificates(verdict.certificate()).getFirst();
          return new Held(
              new Identity(applicant.key(), certificate), WorkerGrant.claimedIn(certificate));
        }
        cause = requireNonNull(verdict.refusal()).message();
        if (verdict.refusal().code() == ApiError.Code.UNAUTHORIZED) {
          throw new Refused("--join-token: " + cause);
        }
      } catch (Refused e) {
        throw e;
      } catch (GeneralSecurityException _) {
        cause =
            "its key is not in --ca, or it is no stable peer; `allot cert` prints the pool's certificate";
      } catch (IOException e) {
        cause = Failures.reason(e);
      }
      log.sayRarely(
          "enrol",
          "this worker has no certificate yet, and keeps trying. At " + peer + ": " + cause);
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(pause + jitter.nextLong(pause)));
    }
  }

  /** Renews from now on. The action is told the cause if the pool has revoked this worker. */
  public void keepRenewed(Consumer<String> onRevoked) {
    var _ =
        renewer.scheduleWithFixedDelay(
            () -> review(onRevoked), LOOK_MS, LOOK_MS, TimeUnit.MILLISECONDS);
  }

  /** Call it often on the loop. */
  public void follow(Peer peer) {
    View view = peer.view();
    if (view == null || !peer.ready()) {
      return;
    }
    dateMs = peer.dateMs();
    desks.follow(view, peer.id());
    List<String> keys = view.poolConfig().wrappedKeysOrNone();
    if (wrappedKeys != null && !wrappedKeys.equals(keys)) {
      wanted.set(true);
    }
    wrappedKeys = keys;
  }

  private void review(Consumer<String> onRevoked) {
    long leftMs = held.identity().certificate().getNotAfter().toInstant().toEpochMilli() - dateMs;
    // One that lasts too long was made while the pool's date was wrong.
    boolean due =
        dateMs != 0
            && (leftMs < RENEW_BEFORE_MS || leftMs > 2 * WorkerAuthority.LIFETIME.toMillis());
    if (!due && !wanted.get()) {
      pauseMs = nowMs() - triedAtMs > LONGEST_PAUSE_MS ? FIRST_PAUSE_MS : pauseMs;
      return;
    }
    if (nowMs() - triedAtMs < waitMs) {
      return;
    }
    boolean asked = wanted.getAndSet(false);
    try {
      renew();
    } catch (Refused e) {
      renewer.shutdown();
      onRevoked.accept(String.valueOf(e.getMessage()));
    } catch (IOException | GeneralSecurityException | RuntimeException e) {
      wanted.compareAndSet(false, asked);
      log.sayRarely("renew", "cannot renew this worker's certificate now: " + Failures.reason(e));
    }
    triedAtMs = nowMs();
    waitMs = pauseMs / 2 + jitter.nextLong(pauseMs);
    pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS);
  }

  /**
   * It asks any peer, as the pool key may be new. It sends no secret, and only its own authority
   * can sign a certificate for a key that it has just made.
   */
  private void renew() throws IOException, GeneralSecurityException {
    Held last = held;
    KeyPair keys = Certificates.newKeys();
    DeskClient.Heard heard =
        desks.callOnce(
            desks.nextPeer(),
            last.identity(),
            _ -> true,
            new DeskCall.Renew(keys.getPublic().getEncoded()));
    ApiError refusal = heard.verdict().refusal();
    if (refusal != null) {
      throw refusal.code() == ApiError.Code.UNAUTHORIZED
              && poolKeys().contains(Identity.fingerprintOf(heard.peer()))
          ? new Refused(refusal.message())
          : new IOException(refusal.message());
    }
    X509Certificate certificate =
        Pem.certificates(requireNonNull(heard.verdict().certificate())).getFirst();
    WorkerGrant grant = WorkerGrant.signedBy(last.grant().authority(), certificate);
    if (!certificate.getPublicKey().equals(keys.getPublic())
        || !grant.credential().equals(last.grant().credential())) {
      throw new CertificateException("it was sent another's certificate");
    }
    held = new Held(new Identity(keys.getPrivate(), certificate), grant);
    save(held);
  }

  @Override
  public FileCall.Result call(FileCall call) throws IOException {
    return desks.useFiles(this, call);
  }

  @Override
  public Identity own() {
    return held.identity();
  }

  @Override
  public List<String> poolKeys() {
    return held.grant().poolKeys();
  }

  /** A worker that starts again calls its old address, to see that no copy of it runs there. */
  @Override
  public Credential vouchFor(X509Certificate certificate) throws CertificateException {
    Credential other = WorkerGrant.signedBy(grant().authority(), certificate).credential();
    if (!other.equals(grant().credential())) {
      throw new RefusedWorkerException(
          "it is another worker, and workers do not talk to each other");
    }
    return other;
  }

  @Override
  public void sawStranger() {
    wanted.set(true);
  }

  private static long nowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public void close() {
    renewer.shutdownNow();
  }
}
