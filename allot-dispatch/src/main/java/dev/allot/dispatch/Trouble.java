package dev.allot.dispatch;

import dev.allot.env.PeerId;

/** Something wrong with a worker that an operator should see, as words to follow its name. */
public record Trouble(PeerId worker, String what) {}
