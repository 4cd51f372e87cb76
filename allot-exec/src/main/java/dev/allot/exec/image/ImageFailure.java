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
              + "|toomanyrequests|[Tt]oo [Mm]any [Rr]equests|[Ss]tatus[^/]{0,25} (5\\d\\d|408|429)\\b"
              + "|transport connection broken|unmarshaling JSON at"
              // A registry at work answers its ping, so any other status is a gateway's.
              + "|pinging container registry.*[Ss]tatus"
              // A registry's own 404 has a code, such as "manifest unknown".
              + "|StatusCode: 404|error parsing HTTP 404");

  private static final Pattern NO_BLOB = Pattern.compile("blob.*[Ss]tatus[^/]{0,25} 404\\b");

  private final boolean mayPass;

  ImageFailure(String cause) {
    this(cause, false);
  }

  private ImageFailure(String cause, boolean mayPass) {
    super(cause, null, false, false);
    this.mayPass = mayPass;
  }

  static ImageFailure outage(String cause) {
    return new ImageFailure(cause, true);
  }

  /** The same words mean damage when they come from work on local files. */
  static ImageFailure ofRegistry(String cause) {
    return new ImageFailure(cause, OUTAGE.matcher(cause).find());
  }

  /** Of a blob, skopeo does not say whether the 404 was the registry's or a gateway's. */
  boolean isInDoubt() {
    return NO_BLOB.matcher(String.valueOf(getMessage())).find();
  }

  /** Whether the registry is down or busy, so that a later try may do better. */
  public boolean mayPass() {
    return mayPass;
  }
}
