package dev.allot.scheduler;

import dev.allot.api.Since;
import dev.allot.env.PeerId;

/** How long a worker has lately taken to answer, or to launch a command. It is only a hint. */
@Since(7)
public record StartDelay(PeerId worker, int ms) {}
