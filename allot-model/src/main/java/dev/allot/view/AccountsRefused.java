package dev.allot.view;

import dev.allot.env.PeerId;
import java.util.List;

/** A member's word on its {@link Member#refusedAccounts}. It mends a late copy by asking again. */
public record AccountsRefused(PeerId member, List<String> accounts) implements Amendment {}
