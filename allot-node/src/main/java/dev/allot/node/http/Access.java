package dev.allot.node.http;

/** Who may make a call. Each level may also make the calls of those before it. */
public enum Access {
  ANYONE,
  /** The holder of a team's token, who sees only that team's lanes. */
  TEAM,
  /** The holder of the admin token. */
  ADMIN,
  /** The holder of the pool key. */
  OPERATOR
}
