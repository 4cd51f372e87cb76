package dev.allot.node.tls;

import java.security.cert.CertificateException;

/** The other end means to be a worker that joined by token, and is none now. */
public final class RefusedWorkerException extends CertificateException {
  private static final long serialVersionUID = 1;

  public RefusedWorkerException(String message) {
    super(message);
  }
}
