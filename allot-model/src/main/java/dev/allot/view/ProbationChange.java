package dev.allot.view;

import dev.allot.env.PeerId;
import java.util.List;

/** Puts stable members at this stage. A late copy costs them a moment's work, and nothing else. */
public record ProbationChange(List<PeerId> members, Member.Probation stage) implements Amendment {}
