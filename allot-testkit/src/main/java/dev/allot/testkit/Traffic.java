package dev.allot.testkit;

/** What one machine has sent, over all its processes. */
public final class Traffic {
  long messagesSent;
  long bytesSent;
  long linksOpened;

  public long messagesSent() {
    return messagesSent;
  }

  /** Zero unless messages pass through a codec: see {@link Fabric#encodeWith}. */
  public long bytesSent() {
    return bytesSent;
  }

  /** The links that it dialled. */
  public long linksOpened() {
    return linksOpened;
  }
}
