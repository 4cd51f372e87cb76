package dev.allot.node.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import dev.allot.node.tls.PeerTls;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * How two machines of one task know each other, though workers cannot check each other's
 * certificates. Each end proves that it has the member's ticket, by a MAC of both certificates, so
 * a proof is of no use to a relay. Nothing else is read or sent before that.
 */
public final class MemberDoor extends ByteToMessageDecoder {
  private static final int PROOF_BYTES = 32;
  private static final long PATIENCE_MS = 5_000;

  /**
   * Before it, the certificates are sorted. Two peers with the pool key show the same one, so a
   * relay then gets equal texts on both sides.
   */
  private static final int ORDERED_FROM_LEVEL = 8;

  private final Predicate<byte[]> accepts;
  private final Runnable onProven;
  private boolean proven;

  private MemberDoor(Predicate<byte[]> accepts, Runnable onProven) {
    this.accepts = accepts;
    this.onProven = onProven;
  }

  /** Lets the caller start one rank, in the member whose ticket it proves. */
  public static void serve(
      Channel channel, int level, Supplier<List<String>> tickets, ExecSession.Door door) {
    // The caller may have heard of a finished upgrade first. If it hears last, it dials again.
    List<Boolean> forms = level >= ORDERED_FROM_LEVEL ? List.of(true) : List.of(true, false);
    var found = new AtomicReference<Proofs>();
    await(
        channel,
        proof -> {
          tickets.get().stream()
              .flatMap(
                  ticket -> forms.stream().map(ordered -> new Proofs(ticket, ordered, channel)))
              .filter(each -> MessageDigest.isEqual(proof, each.by("first")))
              .forEach(found::set);
          return found.get() != null;
        },
        () -> {
          Proofs proofs = requireNonNull(found.get());
          var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(proofs.by("member")));
          ExecSession.serve(
              channel,
              (_, rank, listener) ->
                  rank == null ? null : door.enter(proofs.ticket(), rank, listener));
        });
  }

  /** It completes on the channel's thread, once the other end has proved the same ticket. */
  public static CompletableFuture<Channel> knock(Channel channel, int level, String ticket) {
    var proofs = new Proofs(ticket, level >= ORDERED_FROM_LEVEL, channel);
    var opened = new CompletableFuture<Channel>();
    channel
        .closeFuture()
        .addListener(
            _ -> opened.completeExceptionally(new IOException("it has no part of this task")));
    channel
        .eventLoop()
        .execute(
            () -> {
              await(
                  channel,
                  proof -> MessageDigest.isEqual(proof, proofs.by("member")),
                  () -> opened.complete(channel));
              var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(proofs.by("first")));
              channel.config().setAutoRead(true);
            });
    return opened;
  }

  private static void await(Channel channel, Predicate<byte[]> accepts, Runnable onProven) {
    var door = new MemberDoor(accepts, onProven);
    channel.pipeline().addLast(door);
    var _ =
        channel
            .eventLoop()
            .schedule(
                () -> {
                  if (!door.proven) {
                    var _ = channel.close();
                  }
                },
                PATIENCE_MS,
                TimeUnit.MILLISECONDS);
  }

  private record Proofs(String ticket, boolean ordered, Channel channel) {
    byte[] by(String role) {
      try {
        List<String> ends = PeerTls.endsOf(channel);
        String text =
            ordered
                ? "ordered " + String.join(" ", ends)
                : String.join(" ", ends.stream().sorted().toList());
        return Hashing.hmacSha256(ticket.getBytes(UTF_8))
            .hashString(role + " " + text, UTF_8)
            .asBytes();
      } catch (CertificateException _) {
        // It has closed.
        return new byte[0];
      }
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> none) {
    if (bytes.readableBytes() < PROOF_BYTES) {
      return;
    }
    proven =
        context.channel().isActive()
            && accepts.test(ByteBufUtil.getBytes(bytes.readSlice(PROOF_BYTES)));
    if (proven) {
      onProven.run();
      context.pipeline().remove(this);
    } else {
      bytes.skipBytes(bytes.readableBytes());
      var _ = context.close();
    }
  }
}
