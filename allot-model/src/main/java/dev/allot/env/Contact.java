package dev.allot.env;

/** An incarnation, and a hint of where to dial it. Links go by the id. */
public record Contact(PeerId id, Address address) {}
