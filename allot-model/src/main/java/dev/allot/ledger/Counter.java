package dev.allot.ledger;

/** All that ever moved from one account to another. Only the holder of {@code from} raises it. */
public record Counter(Account from, Account to, long total) {}
