package dev.allot.exec.image;

import java.util.regex.Pattern;

/** An image cannot be had or used, through no fault of the peer. */
public final class ImageFailure extends Exception {
  private static final long serialVersionUID = 1;

  /** skopeo has one exit code for all failures, so only its words tell them apart. */
  private static final Pattern OUTAGE =
      Pattern.compile(
          "connection (refused|reset)|(i/o|handshake) timeout|made no progress|(:|unexpected) EOF"
              + "|no route to host|network is unreachable|server misbehaving|Temporary failure"
              + "|toomanyrequests|[Tt]oo [Mm]any [Rr]equests|[Ss]tatus[^/]{0,25} (5\\d\\d|429)\\b");

  ImageFailure(String cause) {
    super(cause, null, false, false);
  }

  /** Whether the registry is down or busy, so that a later try may do better. */
  public boolean mayPass() {
    return OUTAGE.matcher(String.valueOf(getMessage())).find();
  }
}
