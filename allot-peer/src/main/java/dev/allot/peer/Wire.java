package dev.allot.peer;

import dev.allot.codec.Codec;
import dev.allot.dispatch.DispatchMessage;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.replication.ReplicationMessage;
import dev.allot.routing.RoutingMessage;
import dev.allot.rpc.CallMessage;
import dev.allot.task.OwnerMessage;
import dev.allot.task.WorkerMessage;
import java.util.List;

/** Every family of messages that peers exchange. */
public final class Wire {
  /** Opens every link, and names the layout of the greeting. Messages change by levels instead. */
  public static final int VERSION = 6;

  public static final List<Class<?>> FAMILIES =
      List.of(
          MembershipMessage.class,
          ReplicationMessage.class,
          RoutingMessage.class,
          ClockMessage.class,
          CallMessage.class,
          DispatchMessage.class,
          OwnerMessage.class,
          WorkerMessage.class);

  /** Encodes an {@link dev.allot.env.Envelope}. */
  public static final Codec CODEC = new Codec(FAMILIES);

  private Wire() {}
}
