package dev.allot.replication.term;

import dev.allot.env.Address;
import dev.allot.env.Context;
import dev.allot.env.PeerId;
import dev.allot.replication.ReplicationMessage;
import dev.allot.replication.ShardMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Gathers a turn's messages into one parcel for each peer, in the order of posting. */
public final class Outbox {
  /** A parcel that has grown past this leaves early, to stay under the network's limit. */
  private static final int PARCEL_BYTES = 4 << 20;

  private final Context context;
  private final Map<PeerId, Parcel> parcels = new LinkedHashMap<>();
  private final Runnable flush = this::flush;

  private static final class Parcel {
    final Address address;
    final List<ShardMessage> messages = new ArrayList<>();
    long bytes;

    Parcel(Address address) {
      this.address = address;
    }
  }

  public Outbox(Context context) {
    this.context = context;
  }

  public void post(PeerId to, Address address, ShardMessage message, int bytes) {
    Parcel parcel = parcels.get(to);
    if (parcel == null) {
      if (parcels.isEmpty()) {
        context.loop().atEndOfTurn(flush);
      }
      parcel = new Parcel(address);
      parcels.put(to, parcel);
    }
    parcel.messages.add(message);
    parcel.bytes += bytes;
    if (parcel.bytes > PARCEL_BYTES) {
      parcels.remove(to);
      send(to, parcel);
    }
  }

  private void flush() {
    parcels.forEach(this::send);
    parcels.clear();
  }

  private void send(PeerId to, Parcel parcel) {
    context.send(parcel.address, to, new ReplicationMessage.Parcel(parcel.messages));
  }
}
