package dev.allot.node.http;

/** Who may make a call. Each level includes those before it. */
public enum Access {
  ANYONE,
  /** The holder of the admin token. */
  ADMIN,
  /** The holder of the pool key. */
  OPERATOR
}
