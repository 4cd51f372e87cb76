package dev.allot.client;

import dev.allot.api.FileUsage;
import dev.allot.files.Depot;
import dev.allot.files.FileSets;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A lane's files, through any peer. Each call moves one piece, so a failure costs no more than
 * that.
 */
record RemoteDepot(Failover failover, String lane) implements Depot {
  private static final String SETS = "/v1/files/sets/";
  private static final String PIECES = "/v1/files/pieces/";

  /** For a slow store or a slow line. A dead peer is noticed much sooner. */
  private static final Duration HOLD = Duration.ofMinutes(5);

  @Override
  public List<String> putSet(String digest, byte[] json) {
    return send("PUT", SETS + digest, json)
        .body()
        .path("missing")
        .valueStream()
        .map(piece -> piece.asText())
        .toList();
  }

  @Override
  public void putPiece(String digest, byte[] bytes) {
    var _ = send("PUT", PIECES + digest, bytes);
  }

  @Override
  public byte[] set(String digest) throws IOException {
    return get(SETS, digest);
  }

  @Override
  public byte[] piece(String digest) throws IOException {
    return get(PIECES, digest);
  }

  FileUsage usage() {
    return send("GET", "/v1/files", null).as(FileUsage.class);
  }

  private byte[] get(String kind, String digest) throws IOException {
    PeerReply reply = send("GET", kind + digest, null);
    if (reply.bytes() == null || !FileSets.digest(reply.bytes()).equals(digest)) {
      throw new IOException("a file was damaged on its way from " + reply.peer());
    }
    return reply.bytes();
  }

  private PeerReply send(String method, String path, byte @Nullable [] body) {
    return failover.send(new Call(method, path, body, HOLD, true).with("lane", lane));
  }
}
