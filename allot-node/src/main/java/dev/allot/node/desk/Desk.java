package dev.allot.node.desk;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.FileSet;
import dev.allot.env.Credential;
import dev.allot.filestore.CopyHolder;
import dev.allot.filestore.FileCall;
import dev.allot.filestore.FileDesk;
import dev.allot.log.Log;
import dev.allot.node.tls.PeerTls;
import dev.allot.node.tls.Pem;
import dev.allot.node.tls.RefusedWorkerException;
import dev.allot.view.Member;
import dev.allot.view.View;
import io.netty.channel.Channel;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * A stable peer's answers to {@link DeskCall}s. Anybody can connect, so a caller with no valid
 * certificate gets one small call. Each connection has a virtual thread.
 */
public final class Desk {
  private static final int SMALL_BYTES = 16 << 10;
  private static final int MOST_BYTES = FileSet.MAX_STORED_BYTES + SMALL_BYTES;
  private static final int MOST_STRANGERS = 1_000;

  /** Each may hold a few copies of a piece in the heap. */
  private static final int FILE_TURNS = Math.clamp(Runtime.getRuntime().maxMemory() >> 26, 2, 64);

  /** One worker must not take all the turns by sending slowly. */
  private static final int TURNS_OF_A_WORKER = Math.min(DeskClient.CALLS_AT_ONCE, FILE_TURNS / 2);

  private static final Duration OF_STRANGER = Duration.ofSeconds(5);
  private static final Duration OF_TRANSFER = Duration.ofSeconds(60);

  /** A worker that has vanished must not keep its turns. */
  private static final Duration LONGEST_STALL = Duration.ofSeconds(5);

  static final Duration IDLE = Duration.ofSeconds(30);

  private final WorkerAuthority authority;
  private final Runnable refreshView;
  private final @Nullable FileDesk files;
  private final CopyHolder copies;
  private final Log log;
  private final Semaphore strangers = new Semaphore(MOST_STRANGERS);
  private final Semaphore fileTurns = new Semaphore(FILE_TURNS, true);

  /** Second copies must not wait behind calls that hang in the store. */
  private final Semaphore holdTurns = new Semaphore(FILE_TURNS, true);

  private final LoadingCache<Long, Semaphore> turnsByDisk =
      CacheBuilder.newBuilder()
          .weakValues()
          .build(CacheLoader.from(() -> new Semaphore(TURNS_OF_A_WORKER, true)));
  private final Map<DeskLine, Long> disksByLine = new ConcurrentHashMap<>();
  private @Nullable View view;

  /** {@code refreshView} waits for the pool's latest view, or throws {@link ApiException}. */
  public Desk(
      WorkerAuthority authority,
      Runnable refreshView,
      @Nullable FileDesk files,
      CopyHolder copies,
      Log log) {
    this.copies = copies;
    this.authority = authority;
    this.refreshView = refreshView;
    this.files = files;
    this.log = log;
  }

  /** Call it on the loop. It hangs up on the workers that the view has stopped trusting. */
  @SuppressWarnings("ReferenceEquality")
  public void follow(View next) {
    View last = view;
    view = next;
    if (last != null && last != next) {
      disksByLine.forEach(
          (line, disk) -> {
            if (trusts(last, disk) && !trusts(next, disk)) {
              line.close();
            }
          });
    }
  }

  private static boolean trusts(View view, long disk) {
    Member worker = view.roster().onDisk(disk);
    return worker != null && worker.sound();
  }

  /** Call it on the channel's thread. */
  public void serve(Channel channel) {
    var line = new DeskLine(channel, LONGEST_STALL);
    channel.pipeline().addLast(line);
    try {
      X509Certificate caller = PeerTls.certificateOf(channel);
      Thread.ofVirtual().name("desk").start(() -> serve(line, caller));
    } catch (CertificateException _) {
      line.close();
    }
  }

  private void serve(DeskLine line, X509Certificate caller) {
    try (line) {
      Credential worker = holderOf(caller);
      if (worker == null) {
        serveOnce(line, caller);
        return;
      }
      disksByLine.put(line, worker.disk());
      boolean holds = false;
      while (true) {
        holds = serveNext(line, caller, worker, holds);
      }
    } catch (IOException _) {
      // The caller tries again.
    } catch (RuntimeException e) {
      log.sayRarely("desk", "dropped a worker's call: " + e);
    } finally {
      disksByLine.remove(line);
    }
  }

  private @Nullable Credential holderOf(X509Certificate caller) {
    try {
      return authority.vouchFor(caller);
    } catch (CertificateException _) {
      return null;
    }
  }

  private void serveOnce(DeskLine line, X509Certificate caller) throws IOException {
    if (strangers.tryAcquire()) {
      try {
        DeskCall call =
            line.read(line.readLength(SMALL_BYTES, OF_STRANGER), DeskCall.class, OF_STRANGER);
        line.write(answer(call, caller, null), OF_STRANGER);
      } finally {
        strangers.release();
      }
    }
  }

  /** Returns whether the line is one for second copies, which begins with a small one. */
  private boolean serveNext(DeskLine line, X509Certificate caller, Credential worker, boolean held)
      throws IOException {
    int length = line.readLength(MOST_BYTES, IDLE);
    DeskCall small = length > SMALL_BYTES ? null : line.read(length, DeskCall.class, OF_TRANSFER);
    if (small != null && !(small instanceof DeskCall.UseFiles use && use.takesTurn())) {
      line.write(answer(small, caller, worker), OF_TRANSFER);
      return held;
    }
    boolean holds = held || small instanceof DeskCall.UseFiles(FileCall.HoldOutput _);
    Semaphore own = turnsByDisk.getUnchecked(holds ? ~worker.disk() : worker.disk());
    Semaphore all = holds ? holdTurns : fileTurns;
    own.acquireUninterruptibly();
    all.acquireUninterruptibly();
    try {
      if (!line.channel.isActive()) {
        throw new IOException("it hung up");
      }
      DeskCall call = small != null ? small : line.read(length, DeskCall.class, OF_TRANSFER);
      line.write(answer(call, caller, worker), OF_TRANSFER);
      return holds;
    } finally {
      all.release();
      own.release();
    }
  }

  private DeskCall.Verdict answer(
      DeskCall call, X509Certificate caller, @Nullable Credential worker) {
    try {
      try {
        return grant(call, caller, worker);
      } catch (RefusedWorkerException _) {
        // A worker ends at a refusal, so that must rest on the latest view.
        refreshView.run();
        return grant(call, caller, worker);
      }
    } catch (ApiException e) {
      return new DeskCall.Verdict(e.error(), null, null);
    } catch (GeneralSecurityException e) {
      return new DeskCall.Verdict(
          new ApiError(ApiError.Code.UNAUTHORIZED, String.valueOf(e.getMessage())), null, null);
    }
  }

  private DeskCall.Verdict grant(DeskCall call, X509Certificate caller, @Nullable Credential known)
      throws GeneralSecurityException {
    return switch (call) {
      case DeskCall.Enrol(String token, byte[] key) ->
          new DeskCall.Verdict(null, Pem.of(authority.enrol(token, key)), null);
      case DeskCall.Renew(byte[] key) ->
          new DeskCall.Verdict(
              null, Pem.of(authority.issue(authority.vouchFor(caller), key)), null);
      case DeskCall.UseFiles(FileCall use) -> {
        // Its token may have been revoked since the handshake, or its pool key retired.
        boolean ofToken = known != null && !known.selfMade();
        Credential worker = ofToken ? requireNonNull(known) : authority.vouchFor(caller);
        if (ofToken) {
          var _ = authority.termsOf(worker);
        }
        if (authority.hasExpired(caller)) {
          throw new ApiException(ApiError.Code.UNAVAILABLE, "the worker's certificate has expired");
        }
        yield new DeskCall.Verdict(
            null,
            null,
            use instanceof FileCall.HoldOutput hold
                ? copies.serve(worker, hold)
                : files == null
                    ? FileCall.Result.failed(
                        FileCall.Hitch.AWAY, "a stable peer has no --file-store")
                    : files.serve(worker, use));
      }
    };
  }
}
