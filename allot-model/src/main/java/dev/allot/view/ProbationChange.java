package dev.allot.view;

import java.util.List;
import dev.allot.env.PeerId;

/** Puts stable members at this stage. A late copy costs them a moment's work, and nothing else. */
public record ProbationChange(List<PeerId> members, Member.Probation stage) implements Amendment {}
