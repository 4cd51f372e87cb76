package dev.allot.node.net;

import io.netty.channel.Channel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads from Linux how many of a socket's packets were lost. */
final class TcpCounts {
  /** Netty's own reading of {@code struct tcp_info} ends before the fields that are needed. */
  private static final RawUnixChannelOption TCP_INFO =
      new RawUnixChannelOption(
          "allot.TCP_INFO", /* level= */ 6, /* optname= */ 11, /* length= */ 220);

  // Offsets in that struct.
  private static final int TIMEOUTS_IN_A_ROW = 2;
  private static final int TOTAL_RETRANS = 100;
  private static final int DATA_SEGS_OUT = 156;
  private static final int DSACK_DUPS = 216;

  private static final int TIMEOUTS_OF_A_CUT = 2;

  interface Tally {
    void accept(int sent, int lost);
  }

  private int sent;
  private int lost;
  private boolean cut;

  /** Counts what has happened since the last call, unless the far end was silent. */
  void read(Channel socket, Tally into) {
    ByteBuffer info = socket.config().getOption(TCP_INFO).order(ByteOrder.nativeOrder());
    int sentNow = info.getInt(DATA_SEGS_OUT);
    // A late acknowledgement has a packet sent again too, but the far end then reports a duplicate.
    int lostNow = info.getInt(TOTAL_RETRANS) - info.getInt(DSACK_DUPS);
    boolean cutNow = info.get(TIMEOUTS_IN_A_ROW) >= TIMEOUTS_OF_A_CUT;
    if (!cut && !cutNow) {
      into.accept(sentNow - sent, Math.max(0, lostNow - lost));
    }
    sent = sentNow;
    lost = lostNow;
    cut = cutNow;
  }
}
