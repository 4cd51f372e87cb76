package dev.allot.env;

/** A message between two incarnations. Any other incarnation at the address drops it. */
public record Envelope(PeerId from, PeerId to, Message body) {}
